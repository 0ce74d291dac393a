package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// newRetainingCluster returns a cluster that keeps one snapshot, and the id of that.
func newRetainingCluster(t *testing.T) (*testCluster, string) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) {
		settings.RecoveryInterval, settings.Interval, settings.Retention.KeepLast = 0, 0, 1
	})
	c.version = base.ClusterVersion(base.FeatureRollbackTimes)
	c.runFor(time.Minute)
	return c, c.takeSnapshot()
}

// expectRetention takes another snapshot, and checks whether id then has a published hold, or else is deleted.
func (c *testCluster) expectRetention(id string, isKeptExpected bool) {
	c.t.Helper()
	c.run(c.manager.Submit(c.now, "next", 0))
	c.runFor(time.Minute)
	_, isKept := c.stored.FindSnapshot(id)
	isHeld := slices.Contains(c.stored.Holds, Hold{id, LostWritesReason}) && len(c.listEvents("hold")) == 1
	if state := c.manager.GetOutcome(c.now, "next").State; state != StateComplete || isKept != isKeptExpected || isHeld != isKeptExpected {
		c.t.Errorf("state = %s, isKept = %v and holds = %v, expected COMPLETE and isKept = %v", state, isKept, c.stored.Holds, isKeptExpected)
	}
}

// expectRollbackTime checks whether the newest cut has a Manifest.RollbackTime.
func (c *testCluster) expectRollbackTime(isSetExpected bool) {
	c.t.Helper()
	cuts := c.listCuts()
	if rollbackTime := cuts[len(cuts)-1].Manifest.RollbackTime; rollbackTime.IsZero() == isSetExpected {
		c.t.Errorf("rollback time = %v, expected isSet = %v", rollbackTime, isSetExpected)
	}
}

func TestRetentionKeepsTheSnapshotThatARolledBackShardLacks(t *testing.T) {
	for name, test := range map[string]struct {
		lostEntryCount uint64
		delay          time.Duration
		dropCount      int
	}{
		"failover":                                {0, 20 * time.Second, 0},
		"indexes are reused":                      {10, 20 * time.Second, 0},
		"the log is shorter":                      {50, time.Second, 0},
		"dropped chain, failover":                 {0, 20 * time.Second, 1},
		"dropped chain, indexes are reused":       {10, 20 * time.Second, 1},
		"twice dropped chain, the log is shorter": {50, time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c, id := newRetainingCluster(t)
			for range test.dropCount {
				c.manager.attempts.resetAllChains("the recipients were changed")
				c.runFor(time.Second)
			}
			c.lostEntryCount = test.lostEntryCount
			c.earlierTerms = []base.TermEnd{{Term: 1, Index: c.getAppliedIndex()}}
			c.replaceManager()
			c.runFor(test.delay)
			c.expectRetention(id, test.lostEntryCount > 0)
			c.expectRollbackTime(test.lostEntryCount > 0)
		})
	}
}

func TestRetentionKeepsTheSnapshotThatARecoveredShardLacks(t *testing.T) {
	for name, test := range map[string]struct {
		lostEntryCount                                 uint64
		isChainDropped, isCutContained, isKeptExpected bool
	}{
		"current survivor":            {},
		"outdated survivor":           {lostEntryCount: 1, isKeptExpected: true},
		"dropped chain":               {isChainDropped: true, isKeptExpected: true},
		"dropped chain, checked plan": {isChainDropped: true, isCutContained: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, id := newRetainingCluster(t)
			shard := RecoveredShard{Group: base.NewGroupID(1, 3), Index: c.stored.DecidedIndexes[2] - test.lostEntryCount}
			if test.isChainDropped {
				c.run(c.manager.ResetDamagedChains(c.now, func(base.ShardID) bool { return true }), nil)
			}
			if test.isCutContained {
				shard.CutID = id
			}
			c.run(c.manager.HoldCutsAfter(c.now, []RecoveredShard{shard}), nil)
			c.epochs[2] = 1 << 20
			c.expectRetention(id, test.isKeptExpected)
			c.expectRollbackTime(test.lostEntryCount > 0)
		})
	}
}

func TestRetentionKeepsALaterSnapshotThatIsPublishedAfterTheRecovery(t *testing.T) {
	c, firstID := newRetainingCluster(t)
	shard := RecoveredShard{Group: base.NewGroupID(1, 3), Index: c.stored.DecidedIndexes[2], CutID: firstID}
	c.runFor(5 * time.Second)
	c.intercept = interceptAll[Publish]
	c.run(c.manager.Submit(c.now, "decided", 0))
	c.runFor(time.Second)
	id := c.stored.Decision.Snapshot.ID
	c.run(c.manager.HoldCutsAfter(c.now, []RecoveredShard{shard}), nil)
	c.epochs[2] = 1 << 20
	c.replaceManager()
	c.expectRetention(id, true)
	c.expectRollbackTime(true)
}
