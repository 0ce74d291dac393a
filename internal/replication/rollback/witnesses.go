package rollback

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// Witnesses are the nodes that may know of writes which a node's disk lacks. No list has the node itself.
type Witnesses struct {
	// Peers share a group with the node.
	Peers []base.NodeID
	// Voters are those of the system group, of which VoterQuorum make a majority together with the node.
	Voters      []base.NodeID
	VoterQuorum int
}

// testimony is what a node has learned about one witness.
type testimony uint8

const (
	testimonyNone testimony = iota
	// testimonyNoObjection means that the witness knows of no lost write, but is rolled back or quarantined itself.
	testimonyNoObjection
	testimonyConfirmed
)

// listAwaited returns the witnesses for which a disk still waits, or nothing if it may be used.
//
// An original needs one peer that was in contact to the end of its log, or else all of them. A peer
// with an empty disk is no exception, since its former disk may have the lost writes. A copy
// is likely to be outdated, so it needs each peer, which may alone hold a write that it acknowledged,
// and a majority of the system group, which knows whether those are still its peers.
func (w Witnesses) listAwaited(isCopy bool, contacts Contacts, testimonies map[base.NodeID]testimony) []base.NodeID {
	listBelow := func(nodes []base.NodeID, least testimony) []base.NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return testimonies[node] >= least })
	}
	if isCopy {
		awaited, silentVoters := listBelow(w.Peers, testimonyNoObjection), listBelow(w.Voters, testimonyNoObjection)
		if len(w.Voters)-len(silentVoters) < w.VoterQuorum {
			awaited = append(awaited, silentVoters...)
		}
		slices.Sort(awaited)
		return slices.Compact(awaited)
	}
	if !contacts.IsRecorded || len(listBelow(contacts.Nodes, testimonyConfirmed)) < len(contacts.Nodes) {
		return nil
	}
	return listBelow(w.Peers, testimonyNoObjection)
}

// diskOrigin is what a witness has last said about its own disk. Its values are part of originMethod.
type diskOrigin uint8

const (
	// originIntact is a disk that is confirmed, or is not behind the records.
	originIntact diskOrigin = iota
	// originUnknown is an unconfirmed disk whose node has not read the records.
	originUnknown
	// originRestored is a disk that was confirmed in the start from copies to which the caller belongs.
	originRestored
	// originBehind is an unconfirmed disk that is behind the records, and may belong to the same start as the caller.
	originBehind
	// originRolledBack is any other unconfirmed disk that is behind the records.
	originRolledBack
	// originQuarantined is a disk that is quarantined, or that the caller proves outdated.
	originQuarantined
)
