package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

func (c *testCluster) enableFastCommit() {
	c.version = base.ClusterVersion(base.FeatureFastCommit)
	c.replaceManager()
}

func listRetryDelays(attempts []Attempt) (delays []time.Duration) {
	for index := 1; index < len(attempts); index++ {
		delays = append(delays, attempts[index].StartTime.Sub(attempts[index-1].CompletionTime))
	}
	return delays
}

func TestDelayIsRetriedAtOnceAndBacksOffLater(t *testing.T) {
	c := newTestCluster(t)
	c.enableFastCommit()
	c.intercept = dropMessages(barrier.KindAcquire, 4)
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(10 * time.Minute)
	outcome := c.manager.GetOutcome(c.now, "request")
	if outcome.State != StateFailed || len(outcome.Attempts) != MaxAttemptsLimit {
		t.Fatalf("outcome = %s (%s) after %d attempts, expected FAILED after %d", outcome.State, outcome.Reason, len(outcome.Attempts), MaxAttemptsLimit)
	}
	delays := listRetryDelays(outcome.Attempts)
	if quick := delays[:maxQuickRetryCount]; slices.Min(quick) < initialBackoff/2 || slices.Max(quick) > initialBackoff*3/2 || delays[len(delays)-1] < maxBackoff/2 {
		t.Errorf("delays = %v, expected %d of about %v, and then up to about %v", delays, maxQuickRetryCount, initialBackoff, maxBackoff)
	}
	if waitMillis, expected := outcome.Attempts[1].WaitMillis, convertToMillis(delays[0]); waitMillis != expected {
		t.Errorf("wait of the second attempt = %v ms, expected %v", waitMillis, expected)
	}
	if index := slices.IndexFunc(outcome.Attempts, func(attempt Attempt) bool { return attempt.Cause == barrier.CauseHoldRate }); index >= 0 {
		t.Errorf("attempt = %+v, expected none to exceed the members' budget of holds", outcome.Attempts[index])
	}
}

func TestRequestOutlastsABriefFailureOfTheRepository(t *testing.T) {
	c := newTestCluster(t)
	c.enableFastCommit()
	endTime := c.now.Monotonic + 2*exportRetryInterval
	c.exportError = func(base.NodeID) error {
		if c.now.Monotonic < endTime {
			return errRepositoryFull
		}
		return nil
	}
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(time.Minute)
	c.expectOutcome("request", StateComplete, "1:FAILED 2:FAILED 3:COMPLETE")
}

func TestRequestWaitsOnlyBrieflyForARecoveryPoint(t *testing.T) {
	for name, test := range map[string]struct {
		intercept    func(Action) bool
		expectedWait time.Duration
	}{
		"finished": {nil, 0},
		"exporting": {func(action Action) bool {
			send, isSend := action.(Send)
			return isSend && send.Message.Attempt.IsRecoveryPoint && dropMessages(barrier.KindExport, 2)(action)
		}, maxRequestWait},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDefaultCluster(t, overwrites)
			c.enableFastCommit()
			c.intercept = test.intercept
			c.runFor(5*time.Second + 300*time.Millisecond)
			c.run(c.manager.Submit(c.now, "request", 1))
			c.runFor(test.expectedWait + time.Millisecond)
			if waitMillis := c.expectOutcome("request", StateComplete, "2:COMPLETE").Attempts[0].WaitMillis; waitMillis != convertToMillis(test.expectedWait) {
				t.Errorf("wait = %v ms, expected %v", waitMillis, test.expectedWait)
			}
		})
	}
}
