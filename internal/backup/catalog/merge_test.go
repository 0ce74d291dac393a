package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

var denseOverwrites = workloadModel{initialBytes: 2.5e9, overwriteRate: 10e3, hotBytes: 2.5e9}

func TestChainsAndUploadsLevelOff(t *testing.T) {
	const duration = 8 * time.Hour
	for name, workload := range map[string]workloadModel{
		"overwrites": overwrites,
		"hot keys":   {initialBytes: 20e6, overwriteRate: 100e3, hotBytes: 1e6},
		"inserts":    {initialBytes: 20e6, insertRate: 10e3},
		"queue":      {initialBytes: 100e6, insertRate: 10e3, deleteRate: 10e3},
		"deletions":  {initialBytes: 200e6, deleteRate: 6.5e3},
		"payments":   {initialBytes: 100e6, insertRate: 10e3, deleteRate: 1e3, overwriteRate: 20e3, hotBytes: 20e6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDefaultCluster(t, workload)
			c.runFor(6 * time.Second)
			c.uploadedBytes = 0
			// A deletion changes the bytes of the record that it removes.
			changedBytes := testNodeCount * (float64(sumBytes(c.exportRange("", export.Range{AfterIndex: 2}).Pieces))/5 + workload.deleteRate*0.9) * duration.Seconds()
			var maxReadRatio float64
			var maxLength int
			for range duration / (5 * time.Second) {
				c.runFor(5 * time.Second)
				c.actions = nil
				for _, chain := range c.chains {
					maxReadRatio, maxLength = max(maxReadRatio, float64(sumBytes(chain))/c.getLiveBytes()), max(maxLength, len(chain))
				}
			}
			uploadRatio := float64(c.uploadedBytes) / changedBytes
			t.Logf("uploaded/changed = %.2f, read/live = %.2f, pieces = %d", uploadRatio, maxReadRatio, maxLength)
			if uploadRatio > 4 || maxReadRatio > 2 || maxLength > 220 {
				t.Errorf("expected at most 4, 2 and 220")
			}
		})
	}
}

func TestOldBasesAreReplacedAtDifferentTimes(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 100e6, overwriteRate: 1, hotBytes: 100e6})
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval, settings.Interval = Duration(time.Hour), 0 })
	c.runFor(maxBaseAge + 3*time.Hour)
	baseIndexes := map[uint64]bool{}
	for index, chain := range c.chains {
		baseIndexes[chain[0].AppliedIndex] = true
		if age := c.now.Monotonic - time.Duration(chain[0].AppliedIndex)*time.Second; age > maxBaseAge {
			t.Errorf("the base of shard %d is %v old, expected at most %v", index+1, age, maxBaseAge)
		}
	}
	if len(baseIndexes) < testNodeCount-1 {
		t.Errorf("base indexes = %v, expected them to differ", baseIndexes)
	}
}

func TestFirstCopyOfLargeShardsSurvivesAFailedNode(t *testing.T) {
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept = func(action Action) bool {
		merge, isMerge := action.(Merge)
		return isMerge && merge.Node == 3
	}
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(time.Minute)
	stalled := listActions[Merge](c)[2]
	c.manager.OnMergeProgress(stalled.ID, 1e9)
	if catchUp := c.expectOutcome("request", StateRunning, "1:FAILED").CatchUp; catchUp == nil || catchUp.ShardCount != 1 || catchUp.ProcessedBytes != 1e9 || catchUp.RemainingSeconds <= 0 {
		t.Fatalf("catch-up = %+v, expected the progress of one shard", catchUp)
	}
	c.run(c.manager.OnMerged(c.now, stalled.ID, nil, errRepositoryFull), nil)
	c.runFor(4 * time.Second)
	c.expectOutcome("request", StateComplete, "1:FAILED 9:COMPLETE")
	if merges := listActions[Merge](c); len(merges) != testNodeCount+1 || merges[testNodeCount].Node != 4 || !slices.Contains(c.stored.Garbage, stalled.ID) {
		t.Errorf("merges = %+v and garbage = %v, expected node 4 to repeat only the failed one", merges, c.stored.Garbage)
	}
}

func TestCatchUpTotalAllowsForCompression(t *testing.T) {
	const compressionRatio = 4
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept = interceptAll[Merge]
	c.runFor(time.Minute)
	merge, compressedBytes := listActions[Merge](c)[0], c.manager.GetCatchUp(c.now).TotalBytes
	c.manager.OnMergeProgress(merge.ID, compressionRatio*compressedBytes/testNodeCount)
	c.run(c.manager.OnMerged(c.now, merge.ID, c.mergeShards(merge), nil), nil)
	if catchUp := c.manager.GetCatchUp(c.now); catchUp.TotalBytes != compressionRatio*compressedBytes {
		t.Errorf("catch-up = %+v, expected a total of %d bytes", catchUp, compressionRatio*compressedBytes)
	}
}

func TestRequestEndsAlthoughEveryMergeFails(t *testing.T) {
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept = func(action Action) bool {
		merge, isMerge := action.(Merge)
		if isMerge {
			c.enqueue(c.manager.OnMerged(c.now, merge.ID, nil, errRepositoryFull))
		}
		return isMerge
	}
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(10 * time.Second)
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateComplete {
		t.Errorf("outcome = %+v, expected the attempt to upload the bases itself", outcome)
	}
}

func TestChangeOfRepositoryDuringAFirstCopyDefersAllShardsAgain(t *testing.T) {
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept = func(action Action) bool {
		merge, isMerge := action.(Merge)
		return isMerge && merge.Node == 3
	}
	c.runFor(time.Minute)
	c.intercept = interceptAll[Publish]
	c.run(c.manager.SetRepository(c.now, "/other", false), nil)
	c.runFor(5 * time.Second)
	if count := len(listActions[Merge](c)) - testNodeCount; count != 0 {
		t.Errorf("%d merges started before the repository had the new series, expected 0", count)
	}
	c.intercept = nil
	c.runFor(time.Minute)
	if count := len(listActions[Merge](c)) - testNodeCount; count != testNodeCount || len(c.listCuts()) == 0 {
		t.Errorf("%d merges preceded %d cuts, expected each of %d bases to be uploaded without a pin", count, len(c.listCuts()), testNodeCount)
	}
}

func TestOnlyAttemptOfARequestIsNotDeferred(t *testing.T) {
	c := newDefaultCluster(t, denseOverwrites)
	c.takeSnapshot()
}

func TestSlowMergeDelaysNoCut(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.intercept = interceptAll[Merge]
	c.runFor(DefaultMergeInterval + 7*time.Second)
	merge := listActions[Merge](c)[0]
	results, chain := c.mergeShards(merge), &c.chains[merge.Ranges[0].Shard-1]
	c.runFor(time.Minute)
	c.takeSnapshot()
	c.run(c.manager.OnMerged(c.now, merge.ID, results, nil), nil)
	c.runFor(5 * time.Second)
	if len(*chain) > 17 {
		t.Errorf("the chain has %d pieces, expected the base, the merge and the last minute", len(*chain))
	}
	c.replaceManager()
	c.runFor(2*DefaultMergeInterval + time.Minute)
	if overlapping := (*chain)[2]; overlapping.AppliedIndex-overlapping.AfterIndex < 60 {
		t.Errorf("the third piece is %+v, expected the next merge to contain the piece that overlaps the first", overlapping)
	}
}

func TestReplacedLogStartsANewChain(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(*testCluster)
		resetShards []base.ShardID
	}{
		"restore":  {func(c *testCluster) { c.generation++ }, []base.ShardID{1, 2, 3, 4, 5, 6}},
		"recovery": {func(c *testCluster) { c.epochs[3] = 1 }, []base.ShardID{4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDefaultCluster(t, overwrites)
			c.runFor(7 * time.Second)
			c.intercept = dropMessages(barrier.KindExport, 2)
			c.run(c.manager.Submit(c.now, "request", 0))
			test.change(c)
			c.intercept = nil
			c.runFor(2 * time.Second)
			c.expectOutcome("request", StateComplete, "2:FAILED 3:COMPLETE")
			for _, shard := range c.listCuts()[1].Shards {
				hasBase := slices.ContainsFunc(shard.Pieces, func(piece repository.Piece) bool { return piece.AfterIndex == 0 })
				if isReset := slices.Contains(test.resetShards, shard.ID); isReset != hasBase || isReset != (shard.AfterIndex == 0) {
					t.Errorf("shard = %+v, expected a new chain only for %v", shard, test.resetShards)
				}
			}
		})
	}
}

func TestCutsEndWhileBothIntervalsAreOff(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 1e6, overwriteRate: 1e6, hotBytes: 1e6})
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval, settings.Interval = 0, 0 })
	for range 2 {
		c.takeSnapshot()
		c.runFor(time.Minute)
	}
	if count := len(c.listCuts()); count != 3 {
		t.Errorf("%d cuts, expected 2 snapshots and one cut that adopts their merges", count)
	}
}
