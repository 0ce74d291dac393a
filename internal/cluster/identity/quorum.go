package identity

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// witnesses are the nodes that may know of writes which a node's disk lacks. No list has the node itself.
type witnesses struct {
	// peers share a group with the node.
	peers []base.NodeID
	// voters are those of the system group, of which voterQuorum make a majority together with the node.
	voters      []base.NodeID
	voterQuorum int
}

func listWitnesses(current *topology.Topology, self base.NodeID) witnesses {
	var peers []base.NodeID
	for _, id := range current.ListNodeGroups(self) {
		shard := current.GetShard(id)
		peers = append(peers, system.ListNodes(slices.Concat(shard.Replicas, shard.Departing))...)
	}
	voters := current.GetShard(topology.SystemShard).ListNodes()
	voterQuorum := len(voters)/2 + 1
	if slices.Contains(voters, self) {
		voterQuorum--
	}
	canAnswer := func(node base.NodeID) bool { return node != self && !slices.Contains(current.LostNodes, node) }
	return witnesses{filterNodes(mergeNodes(peers), canAnswer), filterNodes(voters, canAnswer), voterQuorum}
}

// mergeNodes returns the sorted union of lists.
func mergeNodes(lists ...[]base.NodeID) []base.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func filterNodes(nodes []base.NodeID, isKept func(base.NodeID) bool) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return !isKept(node) })
}

// answer is what a witness that has no objection says about its own disk.
type answer uint8

const (
	answerNone answer = iota
	// answerIntact is from a disk that is in use, or is not behind the records.
	answerIntact
	// answerUnchecked is from a starting node that has not read the records.
	answerUnchecked
	// answerBehind is from a starting node whose disk is behind the records.
	answerBehind
	// answerRolledBack is from a disk that lacks writes which this node has seen.
	answerRolledBack
	// answerQuarantined is from the quarantined state of the witness.
	answerQuarantined
)

func (s *start) selectByAnswer(nodes []base.NodeID, answers ...answer) []base.NodeID {
	return filterNodes(nodes, func(node base.NodeID) bool { return slices.Contains(answers, s.answers[node]) })
}

func (s *start) listPeersNotIntact() []base.NodeID {
	return filterNodes(s.peers, func(node base.NodeID) bool { return s.answers[node] != answerIntact })
}

// listUnreadRecords returns those of the node itself, of the voters, and of peers.
func (s *start) listUnreadRecords(peers []base.NodeID) []base.NodeID {
	return filterNodes(mergeNodes([]base.NodeID{s.self}, s.voters, peers), func(node base.NodeID) bool { return !s.isRecordRead[node] })
}

// isRepositoryWitness reports whether all records that may know more than the answers have been read.
func (s *start) isRepositoryWitness() bool {
	return len(s.listUnreadRecords(s.listPeersNotIntact())) == 0
}

// findMissingWitnesses returns the zero value once enough witnesses have answered to judge the disk.
//
// A quorum is all peers, or the repository and one peer of the node's last contact. A peer with an empty disk is
// silent, since its former disk may have the lost writes.
func (s *start) findMissingWitnesses() wait {
	silentPeers, silentVoters := s.selectByAnswer(s.peers, answerNone), s.selectByAnswer(s.voters, answerNone)
	// A disk that is likely to be outdated needs each peer, which may alone hold a write that it acknowledged, and a
	// majority of the system group, which knows whether those are still its peers.
	required := silentPeers
	if len(s.voters)-len(silentVoters) < s.voterQuorum {
		required = mergeNodes(silentPeers, silentVoters)
	}
	behindVoters := s.selectByAnswer(s.voters, answerBehind)
	switch {
	case s.isCopy && len(required) > 0:
		return wait{reasonCopy, required}
	case s.isBehind:
		return s.findObstacleToRebuild(required)
	case len(behindVoters) > 0 && len(s.voters)-len(behindVoters) < s.voterQuorum:
		return wait{reasonVotersBehind, behindVoters}
	case !s.contacts.IsRecorded:
		return wait{}
	case len(silentPeers) == 0:
		return s.findPossibleJointRollback()
	}
	contacts := s.contacts.Nodes
	if s.hasFinalState {
		contacts = s.peers
	}
	switch {
	case len(s.selectByAnswer(contacts, answerIntact, answerUnchecked)) == 0:
		return wait{reasonNoContact, silentPeers}
	case !s.isRepositoryWitness():
		return wait{reasonNoRepository, silentPeers}
	}
	return wait{}
}

// findObstacleToRebuild returns the zero value if intact peers have every write that a rolled-back disk has lost.
func (s *start) findObstacleToRebuild(silentNodes []base.NodeID) wait {
	unchecked, suspects := s.selectByAnswer(s.peers, answerUnchecked), s.listPeersNotIntact()
	switch {
	case len(silentNodes) > 0:
		return wait{reasonBehind, silentNodes}
	case len(unchecked) > 0:
		return wait{reasonUnreadRecords, unchecked}
	case len(suspects) > 0:
		return wait{reasonJointRollback, suspects}
	case !s.isReplicated || len(s.peers) == 0:
		return wait{reason: reasonBehind}
	}
	return wait{}
}

// findPossibleJointRollback makes peers that start together wait for the repository, which alone can show that all
// of them were rolled back. Its outage delays them only for jointStartTimeout.
func (s *start) findPossibleJointRollback() wait {
	suspects := s.listPeersNotIntact()
	if s.elapsed >= jointStartTimeout {
		suspects = s.selectByAnswer(s.peers, answerBehind)
	}
	if !s.hasRepository || s.isRepositoryWitness() || len(suspects) == 0 {
		return wait{}
	}
	return wait{reasonUnreadRecords, suspects}
}

// isAmongCopies reports whether the operator has declared a start from copies. Even the disk that was copied last can
// have a replica that lags.
func (s *start) isAmongCopies() bool { return s.isNewFork || s.isBehind }
