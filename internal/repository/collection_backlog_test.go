package repository

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

const backlogNodeCount = 400

// backlogDriver lists one pack of one byte for each node and attempt, and stores none.
type backlogDriver struct {
	*mapDriver
	deletedPackCount, listingCount atomic.Int64
	tableReadCount                 atomic.Int64
	// maxPendingCount is the highest number of packs whose table was read, and that were not deleted yet.
	maxPendingCount int64
}

func (d *backlogDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if strings.HasPrefix(name, dataPrefix) && offset == 0 {
		d.tableReadCount.Add(1)
	}
	return d.mapDriver.ReadAt(ctx, name, buffer, offset)
}

func (d *backlogDriver) List(ctx context.Context, prefix string, visit func(string, int64) error) (err error) {
	if !strings.HasPrefix(prefix, dataPrefix) {
		return d.mapDriver.List(ctx, prefix, visit)
	}
	d.listingCount.Add(1)
	for node := 0; node < backlogNodeCount && err == nil; node++ {
		err = visit(fmt.Sprint(prefix, "n", node), 1)
	}
	return err
}

func (d *backlogDriver) Delete(ctx context.Context, name string) (bool, error) {
	if !strings.Contains(name, "/n") {
		return d.mapDriver.Delete(ctx, name)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.maxPendingCount = max(d.maxPendingCount, d.tableReadCount.Load()*backlogNodeCount-d.deletedPackCount.Add(1))
	return true, nil
}

// A whole window expires at once after an outage, a long hold or a change of the policy.
func TestCollectionDoesNotListAllExpiredPacksIntoMemory(t *testing.T) {
	const pointCount = 300
	store := &backlogDriver{mapDriver: newMapDriver()}
	c := newModelCluster(t, New(store, Options{}), "c", 1)
	c.decidedIndexes = make([]uint64, backlogNodeCount)
	for range pointCount + 1 {
		cut := &Cut{Manifest: Manifest{ID: c.newID(), Kind: KindPoint, ShardCount: backlogNodeCount, CutTime: c.now}, IsRecoveryPoint: true}
		for node := range backlogNodeCount {
			cut.Shards = append(cut.Shards, Shard{ID: base.ShardID(node + 1), Pieces: []Piece{{Pack: Pack{SnapshotID: cut.Manifest.ID, Name: fmt.Sprint("n", node), Size: 1}}}})
		}
		c.publish(Change{Cut: cut})
	}
	c.publish(Change{OldestNumber: c.head.Number})
	_, err := NewCollector(c.target).Collect(t.Context(), Collection{Head: c.head})
	mustSucceed(t, err)
	if count := store.deletedPackCount.Load(); count != pointCount*backlogNodeCount || store.maxPendingCount == 0 || store.maxPendingCount > 50_000 {
		t.Errorf("deleted %d packs and held %d at once, expected %d and 1 to 50,000", count, store.maxPendingCount, pointCount*backlogNodeCount)
	}
}

// The first cut of a large cluster adopts one upload for each shard, and has 20 s to be staged.
func TestStagingListsABoundedNumberOfUploads(t *testing.T) {
	const shardCount = 12_000
	store := &backlogDriver{mapDriver: newMapDriver()}
	c := newModelCluster(t, New(store, Options{}), "c", 1)
	c.decidedIndexes = make([]uint64, shardCount)
	var shards []Shard
	for index := range shardCount {
		shards = append(shards, Shard{ID: base.ShardID(index + 1), Pieces: []Piece{{Pack: Pack{SnapshotID: c.newID(), Name: "n1", Size: 1}}}})
	}
	c.publish(Change{Cut: &Cut{Manifest: Manifest{ID: c.newID(), Kind: KindPoint, ShardCount: shardCount}, Shards: shards}})
	if count := store.listingCount.Load(); count > requestParallelism {
		t.Errorf("%d uploads were listed, expected at most %d", count, requestParallelism)
	}
}
