package txn

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestKnownIssueRepeatedPausesOfANodeDelayTransactionsAfterItResumes(t *testing.T) {
	var violation error
	for name, pause := range map[string]struct {
		duration, recoveryDelay time.Duration
		isCongested             bool
	}{
		"brief":             {340 * time.Millisecond, TickInterval, false},
		"with lost packets": {300 * time.Millisecond, time.Second, true},
		"repeated failure":  {2 * time.Second, time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newAdmittingCluster(t, 16, func() bool { return pause.isCongested })
			pausing, committedCount := c.findNode([]byte("a")), 0
			runFor := func(duration time.Duration) {
				for range duration / TickInterval {
					c.advanceAdmission(TickInterval)
					c.runFor(TickInterval)
				}
			}
			sendCredit := func(id, key string) {
				c.beginAdmitted(id, []kv.Operation{{Code: kv.CodeIncrement, Key: []byte(key), Integer: 1}}, func(_ kv.Reply, err error) {
					if err == nil {
						committedCount++
					}
				})
			}
			for round := range 4 {
				pausing.isSilent = true
				sendCredit(fmt.Sprint("{d}paused", round), "a")
				runFor(pause.duration)
				pausing.isSilent = false
				runFor(pause.recoveryDelay)
				committedCount = 0
				for number := range 100 {
					sendCredit(fmt.Sprint("{d}", round, ":", number), "{a}other")
				}
				sendCredit(fmt.Sprint("{d}other", round), "b")
				if runFor(5 * TickInterval); committedCount != 101 {
					violation = fmt.Errorf("%s, round %d: committed count = %d, expected 101", name, round, committedCount)
				}
			}
		})
	}
	testkit.ExpectFailure(t, violation, "committed count")
}
