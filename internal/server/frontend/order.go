package frontend

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"sort"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// minPruneCount is the number of keys that an orderTracker holds before it removes finished ones.
	minPruneCount = 48
	// trackedKeyBytes is about the memory of one key in an orderTracker.
	trackedKeyBytes = 96
)

// Transaction ids and keys are separate namespaces, so they are hashed with different seeds.
var keySeed, transactionIDSeed = maphash.MakeSeed(), maphash.MakeSeed()

// keyAccess says how a call uses a key. Of several uses in one TXN, the highest counts.
type keyAccess uint8

const (
	accessRead      keyAccess = iota // a read that takes its values when it is submitted
	accessLog                        // a request that goes through the log of the key's shard
	accessIncrement                  // INCRBY in a TXN
	accessBound                      // IFGE or IFLE in a TXN
	accessExclusive                  // any other operation of a TXN, or its id
)

// canOverlap reports whether the services keep two calls in the order of their submission.
func (a keyAccess) canOverlap(other keyAccess) bool {
	return max(a, other) <= accessLog || min(a, other) >= accessIncrement && max(a, other) <= accessBound
}

// keyUse is one key of the call that is being ordered.
type keyUse struct {
	hash   uint64
	access keyAccess
	// slot is set only for a key of a TXN.
	hasSlot bool
	slot    base.Slot
	// operationIndex is the position of the key among the operations of a TXN.
	operationIndex int32
}

// keyRun holds the sequence numbers of the latest calls on one key, all of which can overlap. Each
// is submitted after the one before it, and the first after the previous run has finished.
type keyRun struct {
	earlier []uint64
	last    uint64
	// lastOrdered is the last call with accessLog or accessBound.
	lastOrdered    uint64
	access         keyAccess
	isLastDeferred bool
}

type unrecordedWrite struct{ hash, sequence uint64 }

// predecessor is an earlier TXN that a TXN must follow because of a key in slot.
type predecessor struct {
	sequence uint64
	slot     base.Slot
	// isCommutative is as in txn.Predecessor.
	isCommutative bool
}

// orderTracker makes the pipelined commands of one connection take effect on each key in request
// order, while commands on different keys run concurrently. A hash collision only adds ordering.
// It belongs to the reader, and a finished call costs it no work.
type orderTracker struct {
	runs       map[uint64]keyRun
	pruneCount int
	// unrecordedWrites have not been added to runs yet. While a connection sends only plain writes,
	// the log orders them, and appending here saves each the cache misses of the map.
	unrecordedWrites []unrecordedWrite
	// lastSequence is the last call that later ones may have to follow. lastBlockingSequence is the
	// last for which a plain write may have to wait: a TXN or a deferred call.
	lastSequence, lastBlockingSequence uint64
	// uses and dependencies describe the call that is being ordered.
	uses         []keyUse
	dependencies []dependency
}

func (t *orderTracker) getMemoryBytes() int {
	return max(t.pruneCount-minPruneCount, cap(t.uses)/4)*trackedKeyBytes + cap(t.unrecordedWrites)*int(unsafe.Sizeof(unrecordedWrite{}))
}

// orderCall returns what call, which is added to pipeline next, must wait for before its
// submission. It sends a read through the log if a write of its key is still in there, and lists
// the predecessors of a TXN. The result is valid until the next call of orderCall.
func (t *orderTracker) orderCall(call *call, pipeline *pipeline) []dependency {
	finishedSequence := pipeline.finishedSequence.Load()
	call.request.IsOrdered = call.isWrite || len(call.request.Watches) > 0
	if call.isPlainRead() && t.lastSequence <= finishedSequence {
		return nil
	}
	call.collectKeyUses()
	t.uses, t.dependencies = call.keyUses, t.dependencies[:0]
	sequence := pipeline.lastSequence + 1
	if call.kind != callTransaction && call.request.IsOrdered && t.lastBlockingSequence <= finishedSequence && call.waitForWatches == nil {
		t.appendWrites(sequence, finishedSequence)
		return nil
	}
	for _, write := range t.listUnfinishedWrites(finishedSequence) {
		t.recordUse(keyUse{hash: write.hash, access: accessLog}, write.sequence, finishedSequence)
	}
	t.unrecordedWrites = t.unrecordedWrites[:0]
	for _, use := range t.uses {
		if run := t.runs[use.hash]; run.last > finishedSequence {
			t.followRun(call, use, run, finishedSequence)
		}
	}
	if len(t.dependencies) > 0 {
		t.dependencies = pipeline.removeSatisfied(t.dependencies)
	}
	if call.waitForWatches != nil {
		t.dependencies = append(t.dependencies, dependency{event: eventWatchesEnded})
	}
	if !call.isPlainRead() || len(t.dependencies) > 0 {
		t.lastSequence = sequence
		for _, use := range t.uses {
			if call.request.IsOrdered {
				use.access = max(use.access, accessLog)
			}
			t.recordUse(use, sequence, finishedSequence)
		}
	}
	if call.kind == callTransaction || len(t.dependencies) > 0 {
		t.lastBlockingSequence = sequence
	}
	return t.dependencies
}

// appendWrites adds uses to unrecordedWrites.
func (t *orderTracker) appendWrites(sequence, finishedSequence uint64) {
	if writes := t.unrecordedWrites; len(writes) > 0 && writes[len(writes)/2].sequence <= finishedSequence {
		t.unrecordedWrites = append(writes[:0], t.listUnfinishedWrites(finishedSequence)...)
	}
	for _, use := range t.uses {
		t.unrecordedWrites = append(t.unrecordedWrites, unrecordedWrite{use.hash, sequence})
	}
	t.lastSequence = sequence
}

func (t *orderTracker) listUnfinishedWrites(finishedSequence uint64) []unrecordedWrite {
	start := sort.Search(len(t.unrecordedWrites), func(index int) bool { return t.unrecordedWrites[index].sequence > finishedSequence })
	return t.unrecordedWrites[start:]
}

// followRun orders call after the unfinished calls of run.
func (t *orderTracker) followRun(call *call, use keyUse, run keyRun, finishedSequence uint64) {
	visitCalls := func(firstSequence uint64, visit func(sequence uint64)) {
		start, _ := slices.BinarySearch(run.earlier, firstSequence)
		for _, sequence := range run.earlier[start:] {
			visit(sequence)
		}
		visit(run.last)
	}
	if !run.access.canOverlap(use.access) {
		visitCalls(finishedSequence+1, func(sequence uint64) { t.dependencies = append(t.dependencies, dependency{sequence, eventFinished}) })
		return
	}
	if run.isLastDeferred {
		t.dependencies = append(t.dependencies, dependency{run.last, eventSubmitted})
	}
	if call.kind != callTransaction {
		call.request.IsOrdered = call.request.IsOrdered || run.lastOrdered > finishedSequence
		return
	}
	slot := base.ComputeSlot(call.transaction.Steps[use.operationIndex].Key)
	addPredecessor := func(sequence uint64) {
		call.predecessors = append(call.predecessors, predecessor{sequence, slot, false})
	}
	if use.access == accessBound {
		visitCalls(max(run.lastOrdered, finishedSequence+1), addPredecessor)
	} else if run.lastOrdered > finishedSequence {
		addPredecessor(run.lastOrdered)
	}
	if use.access == accessIncrement && run.access == accessIncrement {
		call.transaction.Steps[use.operationIndex].MayOvertake = true
		call.predecessors = append(call.predecessors, predecessor{run.last, slot, true})
	}
}

// recordUse adds the call with sequence to the run of its key, or starts a new run.
func (t *orderTracker) recordUse(use keyUse, sequence, finishedSequence uint64) {
	if len(t.runs) >= t.pruneCount {
		t.removeFinishedRuns(finishedSequence)
	}
	run := t.runs[use.hash]
	switch {
	case run.last == sequence:
		return
	case run.last > finishedSequence && run.access.canOverlap(use.access):
		start, _ := slices.BinarySearch(run.earlier, finishedSequence+1)
		run.earlier = append(run.earlier[start:], run.last)
	default:
		run = keyRun{}
	}
	run.last, run.access, run.isLastDeferred = sequence, use.access, len(t.dependencies) > 0
	if use.access == accessLog || use.access == accessBound {
		run.lastOrdered = run.last
	}
	t.runs[use.hash] = run
}

func (t *orderTracker) removeFinishedRuns(finishedSequence uint64) {
	if t.runs == nil {
		t.runs = map[uint64]keyRun{}
	}
	maps.DeleteFunc(t.runs, func(_ uint64, run keyRun) bool { return run.last <= finishedSequence })
	// The threshold never falls, because the cost of pruning follows the capacity of the map.
	t.pruneCount = max(t.pruneCount, minPruneCount, 2*len(t.runs))
}

// collectKeyUses sets keyUses, unless it is set. The call's arguments must still be valid.
func (c *call) collectKeyUses() {
	switch {
	case len(c.keyUses) > 0:
	case c.statusID != nil:
		c.keyUses = append(c.keyUses, keyUse{hash: maphash.Bytes(transactionIDSeed, c.statusID)})
	case c.prefixScan != nil || c.runsAlone():
		c.keyUses = append(c.keyUses, keyUse{hash: untrackedKeysHash})
	default:
		c.keyUses = c.appendKeyUses(c.keyUses)
	}
}

// appendKeyUses appends the keys of the call. Those of a TXN are distinct.
func (c *call) appendKeyUses(uses []keyUse) []keyUse {
	if c.kind != callTransaction {
		addKey := func(key []byte) { uses = append(uses, keyUse{hash: maphash.Bytes(keySeed, key)}) }
		for index := range c.request.Operations {
			c.request.Operations[index].VisitKeys(addKey)
		}
		for _, key := range c.watchedKeys {
			addKey(key)
		}
		return uses
	}
	if !c.transaction.IsReadOnly {
		uses = append(uses, keyUse{hash: maphash.Bytes(transactionIDSeed, c.transaction.ID), access: accessExclusive})
	}
	for index := range c.transaction.Steps {
		operation, access := &c.transaction.Steps[index], accessExclusive
		if operation.Code.Commutes() && operation.Code.IsGuard() {
			access = accessBound
		} else if operation.Code.Commutes() {
			access = accessIncrement
		}
		uses = append(uses, keyUse{maphash.Bytes(keySeed, operation.Key), access, true, base.ComputeSlot(operation.Key), int32(index)})
	}
	slices.SortFunc(uses, func(left, right keyUse) int {
		return cmp.Or(cmp.Compare(left.hash, right.hash), cmp.Compare(right.access, left.access))
	})
	return slices.CompactFunc(uses, func(left, right keyUse) bool { return left.hash == right.hash })
}

// usesSlot reports whether the call has a key in slot, other than a watched one. It must be in a pipeline.
func (c *call) usesSlot(slot base.Slot) bool {
	return c.slot == slot || c.kind == callTransaction && slices.ContainsFunc(c.keyUses, func(use keyUse) bool { return use.hasSlot && use.slot == slot })
}

// FindSuccessors implements kv.SuccessorFinder. The later calls stay in the ring until this one has finished.
func (c *call) FindSuccessors(operations []kv.Operation) (hasRead, hasWrite bool) {
	hashes := map[uint64]bool{}
	for index := range operations {
		operations[index].VisitKeys(func(key []byte) { hashes[maphash.Bytes(keySeed, key)] = true })
	}
	p := c.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for sequence := c.sequence + 1; sequence <= p.lastSequence && !hasWrite; sequence++ {
		switch later := p.findInRing(sequence); {
		case later.kind == callLocal || !later.usesSlot(c.slot):
		case !later.isWrite: // Most reads have no keyUses.
			hasRead = true
		default:
			hasWrite = len(hashes) == 0 || slices.ContainsFunc(later.keyUses, func(use keyUse) bool { return hashes[use.hash] })
		}
	}
	return hasRead, hasWrite
}
