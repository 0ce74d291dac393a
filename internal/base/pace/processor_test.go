package pace

import (
	"testing"
	"time"
)

func TestLongComputationPausesOnlyWhileProcessorsAreShared(t *testing.T) {
	hasPaused := func() bool {
		previous := sliceStartTime.Load()
		for stepIndex, startTime := 0, time.Now(); stepIndex < 2*stepsPerCheck || time.Since(startTime) < 3*sliceDuration; stepIndex++ {
			YieldProcessor(stepIndex)
		}
		YieldProcessor(stepsPerCheck - 1)
		return sliceStartTime.Load() != previous
	}
	stop := ShareProcessors()
	if !hasPaused() {
		t.Errorf("no pause within %v, expected one every %v", 3*sliceDuration, sliceDuration)
	}
	if stop(); hasPaused() {
		t.Error("the computation paused after stop, expected no pause")
	}
}
