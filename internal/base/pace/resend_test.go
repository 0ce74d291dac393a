package pace

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// countRefusalsAfterLoss offers 3 transfers a millisecond to a node that can finish 6, and resends refused ones without
// a backoff. Each resend a millisecond takes processor time, which delays the admitted writes by delayPerResend. After a
// packet loss of 3 s, it returns the refusals from 8 to 9 s later. TCP reports a background loss throughout.
func countRefusalsAfterLoss(t *testing.T, delayPerResend time.Duration) (refusedCount int) {
	const rate, resendDelayMilliseconds, maxAttemptCount = 3, 100, 16
	const lossStartTime, lossEndTime = 2 * time.Second, 5 * time.Second
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		network, resource := new(lossyNetwork), &resourceModel{shardCount: 4, capacity: 6, peer: 2}
		n.pacer.GetAdmission().SetNetwork(network)
		load, dueResends, totalRefusedCount, recentResendCount := n.addLoad(resource, "", 4000), map[int]int{}, 0, 0
		for tick := range int((lossEndTime + 9*time.Second).Milliseconds()) {
			elapsed := time.Duration(tick) * time.Millisecond
			recentResendCount += dueResends[tick] - dueResends[tick-resendDelayMilliseconds]
			load.rate = rate + dueResends[tick]
			resource.baseDelay = 9*time.Millisecond + delayPerResend*time.Duration(recentResendCount)/resendDelayMilliseconds
			network.lossTime = time.Now()
			if elapsed >= lossStartTime && elapsed < lossEndTime {
				resource.baseDelay = 600 * time.Millisecond
			}
			n.runFor(time.Millisecond)
			for range load.refusedCount {
				if totalRefusedCount++; totalRefusedCount%maxAttemptCount != 0 {
					dueResends[tick+resendDelayMilliseconds]++
				}
			}
			if elapsed >= lossEndTime+8*time.Second {
				refusedCount += load.refusedCount
			}
		}
	})
	return refusedCount
}

func TestKnownIssueResendsWithoutBackoffSustainTheNetworkLimit(t *testing.T) {
	t.Parallel()
	if count := countRefusalsAfterLoss(t, time.Millisecond); count > 0 {
		t.Fatalf("%d refusals on a node with spare processor time, expected none", count)
	}
	var violation error
	// The order of the model's goroutines varies, and a few orders recover. The promise holds only if every run does.
	for run := 0; run < 5 && violation == nil; run++ {
		if count := countRefusalsAfterLoss(t, 12*time.Millisecond); count > 0 {
			violation = fmt.Errorf("%d refusals from 8 s after the loss, expected none", count)
		}
	}
	testkit.ExpectFailure(t, violation, `refusals from 8 s after the loss`)
}
