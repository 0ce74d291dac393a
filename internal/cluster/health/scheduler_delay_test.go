package health

import (
	"testing"
	"time"
)

func TestBurstOfBackgroundWorkIsNoShortageOfCPU(t *testing.T) {
	const typicalDelay = 100 * time.Microsecond
	for slowSeconds, isExpected := range map[int]bool{3: false, 15: true} {
		var sampler schedulerSampler
		for second := range 30 + slowSeconds {
			delay := typicalDelay
			if second >= 30 {
				delay *= 5
			}
			sampler.addSample(time.Unix(int64(second), 0), sampler.waitCount+1, sampler.totalSeconds+delay.Seconds())
		}
		if isAboveThreshold := float64(sampler.meanDelay) >= 2.5*float64(typicalDelay); isAboveThreshold != isExpected {
			t.Errorf("mean delay after %d slow seconds = %v, with a typical one of %v", slowSeconds, sampler.meanDelay, typicalDelay)
		}
	}
}
