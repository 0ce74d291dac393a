package frontend

import (
	"errors"
	"maps"

	"github.com/lirawell/stillpoint/internal/base"
)

// redirectOrder keeps a redirect from letting a command pass a failed write of its key. A client follows a
// redirect at once, and keeps the order only of commands that it sends to one node. So the command gets
// TRYAGAIN, unless that write was redirected to the same node. It belongs to the writer, because only that
// knows the replies of all earlier calls.
type redirectOrder struct {
	entries    map[uint64]failedReply
	pruneCount int
	// lastReadNumber is the highest of entries.
	lastReadNumber uint64
	// minReadNumber is at most the readNumber of every call that has not been answered.
	minReadNumber uint64
}

// failedReply describes the replies of the failed writes of one key or slot.
type failedReply struct {
	// lastReadNumber is as in failure.
	lastReadNumber uint64
	// target is the node to which all were redirected, or 0.
	target       base.NodeID
	refusesReads bool
}

// hashSlot returns the hash that stands for any key of slot.
func hashSlot(slot base.Slot) uint64 { return anyKeyHash + 1 + uint64(slot) }

// findRedirect returns the redirect in err, or nil.
func findRedirect(err error) *redirectError {
	redirect, _ := errors.AsType[*redirectError](err)
	return redirect
}

// recordReply records that failed is answered with err after readCount socket reads. It reports whether err is a
// redirect that must be replaced by a refusal.
func (o *redirectOrder) recordReply(failed *call, err error, readCount uint64) (isRedirectRefused bool) {
	reply, cause := failedReply{lastReadNumber: readCount, refusesReads: true}, err
	inherited, isInherited := errors.AsType[inheritedError](err)
	if isInherited {
		reply.lastReadNumber, reply.refusesReads = min(readCount, inherited.cause.lastReadNumber.Load()), inherited.cause.refusesReads
	} else if failed.failure != nil && failed.isWrite {
		cause, reply.refusesReads = failed.failure.err, failed.failure.refusesReads
	}
	// A TXN is routed by its id, so its redirect says nothing about its keys.
	isRoutedByKey := len(failed.transaction.Steps) == 0
	ownRedirect := findRedirect(err)
	redirect := ownRedirect
	if redirect == nil {
		redirect = findRedirect(cause) // EXECABORT follows the redirect of a queued command.
	}
	if redirect != nil {
		reply.target = redirect.leader.ID
		if earlier, isFound := o.findPassedWrite(failed, redirect, ownRedirect == nil); isFound && isRoutedByKey {
			// This refusal ends with its cause. Otherwise a busy key would never be redirected.
			reply.target, reply.lastReadNumber, isRedirectRefused = 0, earlier.lastReadNumber, ownRedirect != nil
		}
	}
	if failed.failure != nil {
		// In failedKeys this failure stands for the earlier ones too, so it must not end before them.
		failed.failure.lastReadNumber.Store(max(reply.lastReadNumber, o.lastReadNumber))
	}
	if failed.isWrite && (failed.failure != nil || isInherited) {
		for _, use := range failed.keyUses {
			o.addEntry(use.hash, reply, failed.readNumber)
		}
		reply.refusesReads = true // A queued read can belong to a MULTI that writes.
		for _, use := range failed.keyUses {
			if use.hasSlot {
				o.addEntry(hashSlot(use.slot), reply, failed.readNumber)
			}
		}
		if isRoutedByKey {
			o.addEntry(hashSlot(failed.slot), reply, failed.readNumber)
		}
	}
	return isRedirectRefused
}

// findPassedWrite returns the reply of a failed write that next would pass by following redirect.
func (o *redirectOrder) findPassedWrite(next *call, redirect *redirectError, usesWholeSlot bool) (earlier failedReply, isFound bool) {
	isPassed := func(hash uint64) bool {
		entry, exists := o.entries[hash]
		earlier = entry
		return exists && next.readNumber <= entry.lastReadNumber && entry.target != redirect.leader.ID && (next.isWrite || entry.refusesReads)
	}
	for _, use := range next.keyUses {
		if isPassed(use.hash) {
			return earlier, true
		}
		usesWholeSlot = usesWholeSlot || use.hash == untrackedKeysHash
	}
	isFound = len(next.keyUses) > 0 && isPassed(untrackedKeysHash) || usesWholeSlot && isPassed(hashSlot(redirect.slot))
	return earlier, isFound
}

// mergeEntries is like that of failedKeys.
func (o *redirectOrder) mergeEntries() {
	merged := redirectOrder{}
	for _, entry := range o.entries {
		if entry.lastReadNumber >= o.minReadNumber {
			merged.addEntry(untrackedKeysHash, entry, o.minReadNumber)
		}
	}
	*o = merged
}

// addEntry adds the reply of a call from the socket read with readNumber. No later call has a lower one.
func (o *redirectOrder) addEntry(hash uint64, added failedReply, readNumber uint64) {
	o.minReadNumber = readNumber
	if o.entries == nil {
		o.entries = map[uint64]failedReply{}
	}
	if len(o.entries) >= o.pruneCount {
		maps.DeleteFunc(o.entries, func(_ uint64, entry failedReply) bool { return entry.lastReadNumber < readNumber })
		o.pruneCount = max(o.pruneCount, minPruneCount, 2*len(o.entries))
	}
	if existing, exists := o.entries[hash]; exists && existing.lastReadNumber >= readNumber {
		added.lastReadNumber, added.refusesReads = max(added.lastReadNumber, existing.lastReadNumber), added.refusesReads || existing.refusesReads
		if existing.target != added.target {
			added.target = 0
		}
	}
	o.entries[hash], o.lastReadNumber = added, max(o.lastReadNumber, added.lastReadNumber)
}
