package restore

import (
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// unknownGenerationCount exceeds the generation of any restore that the stored state has missed.
const unknownGenerationCount = 1 << 16

func (c *Coordinator) isMisaligned(state storedState) bool {
	return state.RecoveryTerm != c.term.GetTopology().GetShard(topology.SystemShard).RecoveryTerm
}

// realignState ends whatever restore was running when the system group lost its majority. After `shard
// recover`, the topology is current, but the stored state may be older, or hold an uncommitted step.
func (s *stateChange) realignState(current *topology.Topology) {
	s.RecoveryTerm = current.GetShard(topology.SystemShard).RecoveryTerm
	s.discardRetained()
	running := s.getRunning()
	switch {
	case running == nil && !current.IsReplacing:
		return
	case running == nil:
	case running.Generation == current.Generation:
		running.State = StateStarting
	default:
		running.State, running.Reason, running.IsResumable = StateRollingBack, "the system group was recovered", false
	}
	lastID := max(s.getLast().ID, s.notice.EndedID)
	if current.IsReplacing {
		// That restore may be a later one, which has staged and fenced shards.
		lastID++
		s.LastGeneration = max(s.LastGeneration, current.Generation) + unknownGenerationCount
		s.notice.UnfenceEpoch, s.notice.AbandonedGeneration, s.update.Replacement = lastID, s.LastGeneration, &cluster.Replacement{}
	}
	s.notice.EndedID = lastID
}
