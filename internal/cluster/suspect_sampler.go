package cluster

import (
	"math/rand/v2"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	maxSampleSize        = 2
	maxSkippedRoundCount = 15
)

// suspectSampler limits the link probes of a node. In an overloaded cluster most peers are suspects,
// and each failed probe makes its intermediaries suspects too. Probing all of them would triple the
// dials in every round (journal/link-probe-storm.md). A dead link keeps failing, so it is sampled later.
type suspectSampler struct {
	backoffRoundCount, remainingRoundCount int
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
	return suspects[:min(len(suspects), maxSampleSize)]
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
