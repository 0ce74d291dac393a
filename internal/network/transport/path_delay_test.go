package transport

import (
	"testing"
	"time"
)

func TestPathIsSlowOnlyIfItsNodeKeepsSendingAndAnswersLate(t *testing.T) {
	const pollInterval, never = 20 * time.Millisecond, time.Hour
	// The node's messages arrive from activityStartTime until activityEndTime. The path is slow from slowStartTime until slowEndTime.
	for name, test := range map[string]struct{ roundTrip, activityStartTime, activityEndTime, slowStartTime, slowEndTime time.Duration }{
		"fast path":           {time.Millisecond, 0, never, never, never},
		"frozen node":         {never, never, never, never, never},
		"newly slow path":     {100 * time.Millisecond, 30 * time.Millisecond, never, 40 * time.Millisecond, never},
		"freeze behind it":    {100 * time.Millisecond, 0, 210 * time.Millisecond, 40 * time.Millisecond, 260 * time.Millisecond},
		"node that has idled": {100 * time.Millisecond, 0, time.Millisecond, never, never},
	} {
		var history pathHistory
		startTime, activityCount, pingCount := time.Now(), uint64(0), 0
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += pollInterval {
			now := startTime.Add(elapsed)
			if pongTime := history.pingTime.Add(test.roundTrip); !now.Before(pongTime) {
				history.handlePong(pongTime, history.pingSequence)
			}
			if elapsed >= test.activityStartTime && elapsed < test.activityEndTime {
				activityCount++
			}
			mustPing, isSlow := history.poll(now, activityCount)
			if mustPing {
				pingCount++
				history.pingSequence, history.pingTime = uint64(pingCount), now
			}
			if expected := elapsed >= test.slowStartTime && elapsed < test.slowEndTime; isSlow != expected {
				t.Errorf("%s: isSlow = %t after %v, expected %t", name, isSlow, elapsed, expected)
			}
		}
		if pingCount > 10 {
			t.Errorf("%s: %d pings in a second, expected at most 10", name, pingCount)
		}
	}
}

func TestPollingAPathMeasuresItsRoundTrip(t *testing.T) {
	network := &testNetwork{TB: t}
	first := network.startNode(1)
	network.startNode(2)
	if err := first.Warm(t.Context(), LaneTransaction, 2); err != nil {
		t.Fatal(err)
	}
	link := first.getLink(LaneTransaction, 2)
	for deadline, hasMeasured := time.Now().Add(testTimeout), false; !hasMeasured; time.Sleep(time.Millisecond) {
		if isSlow := first.IsPathSlow(LaneTransaction, 2); isSlow || time.Now().After(deadline) {
			t.Fatalf("IsPathSlow = %t without a round trip, expected a measurement and false for a node that sends no messages", isSlow)
		}
		link.mu.Lock()
		hasMeasured = link.path.roundTrip > 0
		link.mu.Unlock()
	}
}
