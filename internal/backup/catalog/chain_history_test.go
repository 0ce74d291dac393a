package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestChainContinuesOnlyTheHistoryThatItHolds(t *testing.T) {
	for name, test := range map[string]struct {
		lostEntryCount uint64
		delay          time.Duration
	}{
		"failover":                         {0, 20 * time.Second},
		"rollback, and indexes are reused": {10, 20 * time.Second},
		"rollback, and the log is shorter": {50, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDefaultCluster(t, overwrites)
			c.updateSettings(func(settings *Settings) { settings.RecoveryInterval, settings.Interval = 0, 0 })
			c.runFor(time.Minute)
			firstID := c.takeSnapshot()
			c.lostEntryCount = test.lostEntryCount
			c.earlierTerms = []base.TermEnd{{Term: 1, Index: c.getAppliedIndex()}}
			c.replaceManager()
			c.runFor(test.delay)
			c.run(c.manager.Submit(c.now, "request", 0))
			c.runFor(5 * time.Second)
			outcome, isContinued := c.manager.GetOutcome(c.now, "request"), c.chains[0][0].Pack.SnapshotID == firstID
			if outcome.State != StateComplete || isContinued != (test.lostEntryCount == 0) {
				t.Errorf("request is %s (%s) and isContinued = %v after %d lost entries", outcome.State, outcome.Reason, isContinued, test.lostEntryCount)
			}
		})
	}
}
