package restore

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// These exceed the generations and the ids that the restores which the stored state has missed have used.
const (
	unknownGenerationCount = 1 << 16
	unknownOperationCount  = 1000
)

// copiedOperationCount exceeds the restores between two copies of one set of disks. It is far below unknownOperationCount,
// which must also cover the starts from copies that a re-formed system group has missed.
const copiedOperationCount = 10

func (c *Coordinator) isMisaligned(state storedState) bool {
	current, running := c.term.GetTopology(), state.getRunning()
	// After a start from copies, the topology can be from a disk that was copied after the switch.
	hasMissedSwitch := running != nil && !running.Request.DryRun && running.State.canRollBack() && running.Generation == current.Generation
	return hasMissedSwitch || state.RecoveryTerm != current.GetShard(topology.SystemShard).RecoveryTerm
}

// endUnknownFences waits for the end of a running restore, because that may need its fence. It also skips the
// generations of the unknown restores, whose replicas and checkpoints a later copy can have with other contents.
func (s *stateChange) endUnknownFences() {
	if s.MayHaveUnknownFences && s.getRunning() == nil {
		s.notice.EndedID = max(s.getLast().ID, s.notice.EndedID) + copiedOperationCount
		s.notice.UnfenceEpoch, s.MayHaveUnknownFences = s.notice.EndedID, false
		s.discardRetained()
		s.LastGeneration = max(s.LastGeneration, s.notice.AbandonedGeneration, 1) + copiedOperationCount
	}
}

// removeUnknownFences ends the fences of restores that the stored state lacks. It erases no staged shard.
func (c *Coordinator) removeUnknownFences() error {
	var epoch uint64
	if err := c.updateState(func(change *stateChange) error {
		change.MayHaveUnknownFences = true
		change.endUnknownFences()
		epoch = change.notice.UnfenceEpoch
		return nil
	}); err != nil {
		return err
	}
	published, err := readNotice(c.term.GetTopology())
	if err == nil && published.UnfenceEpoch < epoch {
		err = fmt.Errorf("the topology of a later copy has replaced the one with unfence epoch %d", epoch)
	}
	return err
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
	s.notice.UnfenceEpoch, s.notice.AbandonedGeneration, s.update.Replacement = s.notice.EndedID, s.LastGeneration, &system.Replacement{}
}
