package cluster

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestFailingProbesBackOffUntilAPeerAnswers(t *testing.T) {
	const roundCount = 160
	var sampler suspectSampler
	suspects := make([]base.NodeID, 1000)
	countProbes := func(hasSilentPeer bool) (probeCount int) {
		for range roundCount {
			if sample := sampler.chooseSample(suspects); len(sample) > 0 {
				probeCount += len(sample)
				sampler.recordResult(hasSilentPeer)
			}
		}
		return probeCount
	}
	if count := countProbes(true); count == 0 || count > roundCount/4 {
		t.Errorf("%d probes in %d rounds of overload, expected 1 to %d", count, roundCount, roundCount/4)
	}
	if count, expected := countProbes(false), maxSampleSize*(roundCount-maxSkippedRoundCount); count < expected {
		t.Errorf("%d probes after the overload, expected at least %d", count, expected)
	}
}
