package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

// The repository refuses a chain without a base, and would refuse every later cut for the same reason.
// publishChange checks that each chain has one.

func TestBulkLoadIntoAnEmptiedShardUploadsABase(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 10_000, deleteRate: 1000})
	c.runFor(16 * time.Second)
	if c.stored.hasChain() || len(c.listCuts()) != 3 {
		t.Fatalf("decided indexes = %v after %d cuts, expected the third cut to drop all chains", c.stored.DecidedIndexes, len(c.listCuts()))
	}
	c.workload = denseOverwrites
	c.runFor(10 * time.Second)
	if byteCount := sumBytes(c.chains[0]); byteCount < int64(denseOverwrites.initialBytes) {
		t.Errorf("the chain has %d bytes, expected a base of %.0f", byteCount, denseOverwrites.initialBytes)
	}
}

func TestMergeOfAShardThatIsEmptiedMeanwhileIsAbandoned(t *testing.T) {
	c := newDefaultCluster(t, workloadModel{initialBytes: 50_000, insertRate: 1})
	c.intercept = interceptAll[Merge]
	c.runFor(DefaultMergeInterval + 6*time.Second)
	// The limit on concurrent merges postpones those of the other shards, whose deletions call for new bases.
	first, mergeCount := listActions[Merge](c)[0], len(listActions[Merge](c))
	results := c.mergeShards(first)
	c.workload = workloadModel{initialBytes: 50_000, insertRate: 0, deleteRate: 10_000}
	c.runFor(5 * time.Second)
	// One merge ends during the attempt that finds those shards empty, and the next one starts.
	c.intercept = func(action Action) bool {
		if dropMessages(barrier.KindExport, 1)(action) {
			c.enqueue(c.manager.OnMerged(c.now, first.ID, results, nil))
		}
		return interceptAll[Merge](action)
	}
	c.runFor(5 * time.Second)
	late := listActions[Merge](c)[mergeCount]
	if planned := late.Ranges[0]; planned.AfterIndex == 0 || c.stored.DecidedIndexes[planned.Shard-1] != 0 {
		t.Fatalf("range = %+v and decided indexes = %v, expected the changes of a shard whose chain is dropped", planned, c.stored.DecidedIndexes)
	}
	c.run(c.manager.OnMerged(c.now, late.ID, c.mergeShards(late), nil), nil)
	c.takeSnapshot()
}
