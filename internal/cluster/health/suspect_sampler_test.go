package health

import (
	"testing"
	"time"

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

func TestNodeThatAllOthersSuspectGetsABoundedProbeRate(t *testing.T) {
	const nodeCount, duration = 96, time.Minute
	var sampler suspectSampler
	probeCount := 0
	for elapsed := time.Duration(0); elapsed < duration; elapsed += linkCheckInterval {
		probeCount += nodeCount * len(sampler.chooseDueSample([]base.NodeID{1}, nodeCount, time.Unix(1, 0).Add(elapsed)))
	}
	if rate := float64(probeCount) / duration.Seconds(); rate < 5 || rate > 12 {
		t.Errorf("%.1f probes a second, expected 5 to 12", rate)
	}
}

func TestDeadLinksToAWholeZoneAreSampledInThreeRounds(t *testing.T) {
	const zoneSize = 133
	var sampler suspectSampler
	for range 3 {
		sampler.deadLinkCount += len(sampler.chooseSample(make([]base.NodeID, zoneSize-sampler.deadLinkCount)))
	}
	if sampler.deadLinkCount != zoneSize {
		t.Errorf("%d links were sampled, expected %d", sampler.deadLinkCount, zoneSize)
	}
}
