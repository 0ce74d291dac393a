package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestIdleShardLeavesItsPackWithinTheMaximumAge(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 100e6})
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval, settings.Interval = Duration(time.Hour), 0 })
	firstID := c.takeSnapshot()
	c.runFor(maxBaseAge + 3*time.Hour)
	for index, chain := range c.chains {
		if chain[0].Pack.SnapshotID == firstID {
			t.Errorf("shard %d still uses its first pack after %v", index+1, maxBaseAge)
		}
	}
}

func TestFewDeletionsMeasureOnlyAShardWithLargeRecords(t *testing.T) {
	for _, sizeDeviation := range []int64{0, 12e6} {
		c := newDefaultCluster(t, workloadModel{initialBytes: 42e6, deleteRate: modelRecordBytes})
		c.sizeDeviation = sizeDeviation
		c.runFor(time.Minute)
		isMeasured := slices.ContainsFunc(listActions[Merge](c), func(merge Merge) bool { return merge.Ranges[0].MaxBaseBytes > 0 })
		if isMeasured != (sizeDeviation > 0) {
			t.Errorf("isMeasured = %v with a size deviation of %d", isMeasured, sizeDeviation)
		}
	}
}

func TestNewCoordinatorDoesNotTakeAGrownChainForAShortOne(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 1000, overwriteRate: 1000, hotBytes: 1000})
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval, settings.Interval = 0, 0 })
	c.takeSnapshot()
	c.intercept = interceptAll[Merge]
	c.workload = workloadModel{initialBytes: 1000, insertRate: 1e6}
	c.runFor(time.Second)
	c.takeSnapshot()
	c.workload = workloadModel{initialBytes: c.getLiveBytes(), overwriteRate: 1000, hotBytes: 1000}
	c.replaceManager()
	for range 6 {
		c.runFor(time.Second)
		c.takeSnapshot()
		cuts := c.listCuts()
		for _, shard := range cuts[len(cuts)-1].Shards {
			if shard.AfterIndex == 0 {
				t.Fatalf("cut %d uploaded shard %d in full, expected an increment", len(cuts), shard.ID)
			}
		}
	}
}

func TestCutAdoptsNoBaseThatFollowsItsMark(t *testing.T) {
	chains := chainSet{termState: &termState{catalog: Catalog{DecidedIndexes: []uint64{5}}}}
	for baseIndex, isAdopted := range map[uint64]bool{8: true, 9: false} {
		merge := &mergeJob{finished: &FinishedMerge{Results: []export.Result{{Shard: repository.Shard{ID: 1, AppliedIndex: baseIndex}}}}}
		_, err := chains.listCutShards(&chainExtension{adopted: []*mergeJob{merge}, afterIndexes: []uint64{5}, exported: []repository.Shard{{ID: 1, AfterIndex: 5, AppliedIndex: 8}}})
		if (err == nil) != isAdopted {
			t.Errorf("error for a base at index %d and the mark 8 = %v, expected none: %t", baseIndex, err, isAdopted)
		}
	}
}
