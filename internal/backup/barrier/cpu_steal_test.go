package barrier

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

const stalledAttemptCount, maxStalledAbortCount = 20, 2

// countAbortsUnderCPUSteal runs stalledAttemptCount attempts on 400 servers, of which 25 do not run for a
// fifth of the time, in stalls of stallDuration at random times. Those are neither coordinator nor relay.
func countAbortsUnderCPUSteal(t *testing.T, stallDuration time.Duration) (abortCount int) {
	t.Helper()
	const serverCount, stalledServerCount, attemptTimeout = 400, 25, 5 * time.Second
	for seed := range uint64(stalledAttemptCount) {
		c, random := newTestCluster(t, serverCount), rand.New(rand.NewPCG(seed, 0))
		for _, server := range c.servers[serverCount-stalledServerCount:] {
			var scheduleStall func()
			scheduleStall = func() {
				c.schedule(time.Duration(random.ExpFloat64()*4*float64(stallDuration)), func() {
					server.frozenUntil = c.now + stallDuration
					c.schedule(stallDuration, scheduleStall)
				})
			}
			scheduleStall()
		}
		c.runFor(time.Second)
		c.startAttempt()
		for deadline := c.now + attemptTimeout; !c.coordinator.IsDone() && c.now < deadline; {
			c.runFor(100 * time.Millisecond)
		}
		switch failure := c.coordinator.GetStatus().Failure; {
		case !c.coordinator.IsDone():
			t.Fatalf("seed %d: the attempt still runs after %v", seed, attemptTimeout)
		case failure == nil:
		case failure.Cause == CauseSlowMember || failure.Cause == CauseHoldBroken:
			abortCount++
		default:
			t.Fatalf("seed %d: failure = %v, expected none, %s or %s", seed, failure, CauseSlowMember, CauseHoldBroken)
		}
	}
	return abortCount
}

func TestAttemptsSucceedWhileMembersStallBriefly(t *testing.T) {
	t.Parallel()
	if abortCount := countAbortsUnderCPUSteal(t, 10*time.Millisecond); abortCount > maxStalledAbortCount {
		t.Errorf("%d of %d attempts aborted, expected at most %d", abortCount, stalledAttemptCount, maxStalledAbortCount)
	}
}

// All members must hold at one instant, so one stall that outlasts the hold timeout aborts the attempt. Marks for
// slow nodes, which follow repeated aborts, are outside this model.
func TestKnownIssueAttemptsAbortWhileMembersLoseCPUTime(t *testing.T) {
	t.Parallel()
	var violation error
	if abortCount := countAbortsUnderCPUSteal(t, 50*time.Millisecond); abortCount > maxStalledAbortCount {
		violation = fmt.Errorf("%d of %d attempts aborted, expected at most %d", abortCount, stalledAttemptCount, maxStalledAbortCount)
	}
	testkit.ExpectFailure(t, violation)
}
