package identity

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A copy from before a restore lacks the restored shards, and one from after it lacks the replaced ones. So a start from
// copies continues in the later generation if the voters that have it are a majority, or have a replica of each shard.
// Otherwise the copies of that generation keep their data, and stay out.

// compareGenerations records the generations of responses, which are in the order of nodes. It then withholds from this
// start what belongs to a generation in which it does not continue.
func (s *start) compareGenerations(current *topology.Topology, nodes []base.NodeID, responses []checkResponse) {
	own := current.Generation
	if s.generation = own; !s.isNewFork && !s.isBehind {
		return
	}
	for index, response := range responses {
		if response.IsOpen {
			s.generations[nodes[index]] = topology.ReadDeltaGeneration(response.Delta)
		}
	}
	laterVoters := s.selectVoters(func(generation base.Generation) bool { return generation > own })
	hasMajority := len(s.selectVoters(func(generation base.Generation) bool { return generation <= own })) >= s.voterQuorum
	currentVoters := s.selectVoters(func(generation base.Generation) bool { return generation >= own })
	if current.GetShard(topology.SystemShard).HasTarget(s.self) {
		currentVoters = append(currentVoters, s.self)
	}
	s.isGenerationComplete = hasAllShards(current, currentVoters)
	for index, response := range responses {
		switch generation := s.generations[nodes[index]]; {
		case generation < own:
			responses[index].Delta = nil
		case generation == own, !response.IsBehind && !response.IsDeclaredCopy, s.isBlockingSet(laterVoters):
		default:
			if later, err := current.ApplyDelta(response.Delta); err == nil && later.Generation > own && hasAllShards(later, laterVoters) {
				continue
			}
			// With a majority, the copy counts as a witness that takes no part. Otherwise it is silent until the voters have answered.
			responses[index] = checkResponse{isQuarantined: hasMajority}
		}
	}
}

// hasAllShards reports whether nodes have a replica of each shard of current.
func hasAllShards(current *topology.Topology, nodes []base.NodeID) bool {
	for _, shard := range current.Shards {
		if !slices.ContainsFunc(nodes, shard.HasTarget) {
			return false
		}
	}
	return true
}

// selectVoters returns the voters that have answered with a generation for which isSelected holds.
func (s *start) selectVoters(isSelected func(base.Generation) bool) []base.NodeID {
	return filterNodes(s.voters, func(node base.NodeID) bool { return s.generations[node] != 0 && isSelected(s.generations[node]) })
}

// isBlockingSet reports whether the system group has no majority without nodes, which are voters.
func (s *start) isBlockingSet(nodes []base.NodeID) bool {
	return len(nodes) > 0 && len(s.voters)-len(nodes) < s.voterQuorum
}

// findEarlierVoters returns the zero value unless the voters may continue in an earlier generation than that of the disk.
func (s *start) findEarlierVoters() wait {
	earlier := s.selectVoters(func(generation base.Generation) bool { return generation < s.generation })
	others := s.selectVoters(func(generation base.Generation) bool { return generation >= s.generation })
	switch {
	case len(earlier) == 0 || len(others) >= s.voterQuorum || s.isGenerationComplete:
		return wait{}
	case s.isBlockingSet(earlier):
		return wait{reason: reasonLaterGeneration}
	}
	return wait{reasonCopy, filterNodes(s.voters, func(node base.NodeID) bool { return !slices.Contains(earlier, node) && !slices.Contains(others, node) })}
}
