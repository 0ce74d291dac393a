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

// diskOrigin is what a witness has last said about its own disk.
type diskOrigin uint8

const (
	originIntact diskOrigin = iota
	originUnknown
	originRestored
)

func (w Witnesses) listPeersWith(origin diskOrigin, origins map[base.NodeID]diskOrigin) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(w.Peers), func(node base.NodeID) bool { return origins[node] != origin })
}

// listRestoredPeers returns the peers with which a disk that is behind its record may have lost a write.
// It returns none if no intact witness has answered: the whole cluster then starts from copies of its disks.
func (w Witnesses) listRestoredPeers(testimonies map[base.NodeID]testimony, origins map[base.NodeID]diskOrigin) []base.NodeID {
	isIntact := func(node base.NodeID) bool {
		return testimonies[node] != testimonyNone && origins[node] == originIntact
	}
	if !slices.ContainsFunc(slices.Concat(w.Peers, w.Voters), isIntact) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(w.Peers), isIntact)
}
