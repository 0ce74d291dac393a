package health

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
)

const (
	maxSampleSize        = 2
	maxSkippedRoundCount = 15
	// sampleSizePerDeadLink enlarges the sample, because links fail together, as those between two zones do.
	sampleSizePerDeadLink = 16
	// All nodes suspect a saturated one, and a probe that times out costs it a dial. So a node samples one
	// peer at most once in sampleIntervalPerNode times the node count, up to maxSampleInterval.
	sampleIntervalPerNode = 100 * time.Millisecond
	maxSampleInterval     = 10 * time.Second
)

// suspectSampler limits the link probes of a node. In an overloaded cluster most peers are suspects,
// and probing all of them would add to the load. A dead link keeps failing, so it is sampled later.
type suspectSampler struct {
	backoffRoundCount, remainingRoundCount int
	sampleTimes                            map[base.NodeID]time.Time
	// deadLinkCount is the number of this node's links that are known to be dead.
	deadLinkCount int
}

// chooseDueSample is chooseSample for the suspects that were not sampled recently.
func (s *suspectSampler) chooseDueSample(suspects []base.NodeID, nodeCount int, now time.Time) []base.NodeID {
	if s.sampleTimes == nil {
		s.sampleTimes = map[base.NodeID]time.Time{}
	}
	interval := min(system.ScaleInterval(0, sampleIntervalPerNode, nodeCount), maxSampleInterval)
	maps.DeleteFunc(s.sampleTimes, func(_ base.NodeID, sampleTime time.Time) bool { return now.Sub(sampleTime) >= interval })
	sample := s.chooseSample(slices.DeleteFunc(suspects, func(peer base.NodeID) bool { return !s.sampleTimes[peer].IsZero() }))
	for _, peer := range sample {
		s.sampleTimes[peer] = now
	}
	return sample
}

// chooseSample is called once per round, and returns the suspects to probe. It reorders suspects.
func (s *suspectSampler) chooseSample(suspects []base.NodeID) []base.NodeID {
	if s.remainingRoundCount > 0 {
		s.remainingRoundCount--
		return nil
	}
	if len(suspects) == 0 {
		s.backoffRoundCount = 0
	}
	rand.Shuffle(len(suspects), func(i, j int) { suspects[i], suspects[j] = suspects[j], suspects[i] })
	return suspects[:min(len(suspects), maxSampleSize+sampleSizePerDeadLink*s.deadLinkCount)]
}

// recordResult backs off if a probed peer answered no node, because that says nothing about its link.
func (s *suspectSampler) recordResult(hasSilentPeer bool) {
	if !hasSilentPeer {
		s.backoffRoundCount = 0
		return
	}
	s.backoffRoundCount = min(2*s.backoffRoundCount+1, maxSkippedRoundCount)
	s.remainingRoundCount = s.backoffRoundCount
}
