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
	current, running := c.term.GetTopology(), state.getRunning()
	// After a start from copies, the topology can be from a disk that was copied after the switch.
	hasMissedSwitch := running != nil && !running.Request.DryRun && running.State.canRollBack() && running.Generation == current.Generation
	return hasMissedSwitch || state.RecoveryTerm != current.GetShard(topology.SystemShard).RecoveryTerm
}

// removeUnknownFences ends the fences of restores that the stored state lacks. It erases no staged shard, and does
// nothing while a restore is running, because that may need its fence.
func (c *Coordinator) removeUnknownFences() error {
	return c.updateState(func(change *stateChange) error {
		if change.getRunning() == nil {
			change.notice.EndedID = max(change.getLast().ID, change.notice.EndedID) + unknownOperationCount
			change.notice.UnfenceEpoch = change.notice.EndedID
		}
		return nil
	})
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
