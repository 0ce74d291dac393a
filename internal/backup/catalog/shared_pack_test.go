package catalog

import (
	"testing"
	"time"
)

func TestIdleShardLeavesItsPackWithoutASchedule(t *testing.T) {
	for _, initialBytes := range []float64{1000, 100e6} {
		c := newDefaultCluster(t, workloadModel{initialBytes: initialBytes})
		c.updateSettings(func(settings *Settings) { settings.RecoveryInterval, settings.Interval = 0, 0 })
		firstID := c.takeSnapshot()
		c.runFor(maxBaseAge + time.Hour)
		c.takeSnapshot()
		for index, chain := range c.chains {
			if chain[0].Pack.SnapshotID == firstID {
				t.Errorf("shard %d of %v bytes still uses its first pack after %v", index+1, initialBytes, maxBaseAge)
			}
		}
	}
}
