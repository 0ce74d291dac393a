package restore

import (
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// These exceed the generations and the ids that the restores which the stored state has missed have used.
const (
	unknownGenerationCount = 1 << 16
	unknownOperationCount  = 1000
)

func (c *Coordinator) isMisaligned(state storedState) bool {
	return state.RecoveryTerm != c.term.GetTopology().GetShard(topology.SystemShard).RecoveryTerm
}

// realignState ends whatever restore was running when the system group lost its majority. After `shard
// recover`, the stored state may be older than the topology, or hold an uncommitted step. Both may lack whole
// restores, which have staged shards, and fenced the states that shards are re-formed from.
func (s *stateChange) realignState(current *topology.Topology) {
	s.RecoveryTerm = current.GetShard(topology.SystemShard).RecoveryTerm
	s.discardRetained()
	running := s.getRunning()
	switch {
	case running == nil:
	case running.Generation == current.Generation:
		running.State = StateStarting
	default:
		running.State, running.Reason, running.IsResumable = StateRollingBack, "the system group was recovered", false
	}
	s.notice.EndedID = max(s.getLast().ID, s.notice.EndedID) + unknownOperationCount
	s.LastGeneration = max(s.LastGeneration, s.notice.AbandonedGeneration, current.Generation) + unknownGenerationCount
	s.notice.UnfenceEpoch, s.notice.AbandonedGeneration, s.update.Replacement = s.notice.EndedID, s.LastGeneration, &cluster.Replacement{}
}
