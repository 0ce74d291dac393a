package multiraft

import (
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

// GetHistory implements rollback.Log.
func (h *Host) GetHistory() rollback.History {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.sequences
}

// GetLogSequence returns the sequence of the last durable log frame.
func (h *Host) GetLogSequence() uint64 { return h.GetHistory().Durable }

// CheckLogSequence returns ErrOutdatedDisk unless this disk has the frame with sequence seen.
func (h *Host) CheckLogSequence(seen uint64) error {
	history := h.GetHistory()
	return history.Check(seen)
}

// IsLossSuperseded reports whether this disk has lost the frame seen, and has the later history of each group that it shares with peer.
func (h *Host) IsLossSuperseded(peer base.NodeID, seen uint64) bool {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.isLossSuperseded(peer, seen)
}

// GetSeenSequence implements rollback.Log.
func (h *Host) GetSeenSequence(node base.NodeID) uint64 {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.seenSequences[node]
}

// ListSeenSequences implements rollback.Log.
func (h *Host) ListSeenSequences() map[base.NodeID]uint64 {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return maps.Clone(h.core.seenSequences)
}

// GetContacts implements rollback.Log.
func (h *Host) GetContacts() rollback.Contacts {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.contacts
}

// SetContacts implements rollback.Log. It must be called before Start.
func (h *Host) SetContacts(nodes []base.NodeID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	h.core.initialContacts = nodes
}

// AbandonSequences calls rollback.History.Abandon. It must be called before Start.
func (h *Host) AbandonSequences(last uint64) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	h.core.sequences.Abandon(last)
	h.core.writeGaps()
}

// SkipLostRuns calls rollback.History.SkipLostRuns. It must be called before Start.
func (h *Host) SkipLostRuns() {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	h.core.sequences.SkipLostRuns()
	h.core.writeGaps()
}

// RequireEntries keeps each replica from campaigning while it lacks one of the entries that a peer has committed.
// Among disks that were copied at different instants, a majority's votes no longer prove that a log has them.
// It replaces the entries of its last call, and returns the groups that lack one.
func (h *Host) RequireEntries(entriesByNode map[base.NodeID][]EntryID) (lacking []base.GroupID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	for _, r := range h.core.ordered {
		r.requiredEntry, r.requiredEntryHolder = EntryID{}, 0
	}
	for _, node := range slices.Sorted(maps.Keys(entriesByNode)) {
		for _, entry := range entriesByNode[node] {
			if r := h.core.replicas[entry.Group]; r != nil && entry.Index > r.requiredEntry.Index {
				r.requiredEntry, r.requiredEntryHolder = entry, node
			}
		}
	}
	for _, r := range h.core.ordered {
		if r.lacksRequiredEntry() {
			lacking = append(lacking, r.group)
		}
	}
	return lacking
}

// ListLastCommitted returns the last committed entry of each local replica.
func (h *Host) ListLastCommitted() (entries []EntryID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	for _, r := range h.core.ordered {
		index := r.getCommittedIndex()
		entries = append(entries, EntryID{Group: r.group, Index: index, Term: r.getTermBound(index)})
	}
	return entries
}

// FindNearestCommitted returns, for each of entries whose group has a local replica, the committed
// entry with the nearest index whose term is still known.
func (h *Host) FindNearestCommitted(entries []EntryID) (nearest []EntryID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	for _, entry := range entries {
		if r := h.core.replicas[entry.Group]; r != nil && r.install == nil {
			index := min(entry.Index, r.getCommittedIndex())
			if r.log.findTerm(index) == 0 {
				index = max(index, r.log.compactedIndex)
			}
			nearest = append(nearest, EntryID{Group: r.group, Index: index, Term: r.getTermBound(index)})
		}
	}
	return nearest
}

// CheckCommitted returns ErrDiverged if one of a peer's committed entries has replaced a local one.
// A peer that has compacted its log beyond the local one offers nothing to compare. Its entry then counts as
// a replacement only if it was made after a rollback of that peer, in firstTermAfterLoss or later.
func (h *Host) CheckCommitted(entries []EntryID, firstTermAfterLoss uint64) error {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	for _, entry := range entries {
		r := h.core.replicas[entry.Group]
		if r == nil || r.log.getLastIndex() == 0 {
			continue
		}
		index := min(entry.Index, r.getCommittedIndex())
		if localTerm := r.getTermBound(index); entry.Term > localTerm && (index == entry.Index || firstTermAfterLoss != 0 && entry.Term >= firstTermAfterLoss) {
			return newDivergenceError(entry, localTerm)
		}
		// A clock that was ahead can have given the lost entries the higher term.
		if localTerm := r.log.findTerm(index); firstTermAfterLoss != 0 && index == entry.Index && entry.Term >= firstTermAfterLoss && entry.Term < localTerm {
			return newDivergenceError(entry, localTerm)
		}
	}
	return nil
}
