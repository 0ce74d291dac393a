package snapshot

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBackgroundListingTakesAQuarterOfTheTimeOfAnAttempt(t *testing.T) {
	for isBusy, expected := range map[bool]time.Duration{false: time.Second, true: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			cycle := &dutyCycle{sliceStartTime: startTime, isBusy: func() bool { return isBusy }}
			for range 1000 {
				time.Sleep(time.Millisecond)
				if err := cycle.pauseIfDue(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Errorf("1 s of work with isBusy = %v took %v, expected %v", isBusy, elapsed, expected)
			}
		})
	}
}
