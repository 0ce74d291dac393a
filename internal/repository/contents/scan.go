package contents

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// A pass is divided into ranges of minRangeBytes to maxRangeBytes of records.
	minRangeBytes = 4 << 20
	maxRangeBytes = 128 << 20
	// scanMemoryBytes bounds the buffers of all workers of a pass, unless one alone needs more.
	scanMemoryBytes = 512 << 20
	// minWorkerCount hides the latency of S3 on a machine with few cores.
	minWorkerCount = 8
	// workerBytes and pieceBytes approximate the read buffers of a worker and of an open piece.
	workerBytes = 4 << 20
	pieceBytes  = 256 << 10
)

// Progress receives the number of finished slots, out of base.SlotCount. Calls do not overlap.
type Progress func(slotCount int)

// ScanOptions selects the keys of a pass over a snapshot.
type ScanOptions struct {
	// Prefix restricts the pass to the keys that start with it.
	Prefix []byte
	// Progress may be nil.
	Progress Progress
}

func (s *Snapshot) scanRange(ctx context.Context, slots slotRange, prefix []byte, visit func(Entry) error) error {
	entries := s.newCursor(ctx, slots)
	for entries.nextEntry(prefix) {
		if err := visit(entries.entry); err != nil {
			return err
		}
	}
	return entries.err
}

// runPass calls task concurrently for ranges that cover all slots. Each range lies within one shard
// of each of snapshots.
func runPass(ctx context.Context, progress Progress, snapshots []*Snapshot, task func(context.Context, slotRange) error) error {
	workerCount := countWorkers(snapshots)
	ranges := []slotRange{{0, base.SlotCount}}
	for _, snapshot := range snapshots {
		ranges = snapshot.splitBySize(ranges, workerCount)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	var mutex sync.Mutex
	finishedCount := 0
	for _, slots := range ranges {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := task(groupContext, slots); err != nil || progress == nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			finishedCount += int(slots.end - slots.start)
			progress(finishedCount)
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// countWorkers returns the parallelism of a pass that opens one chain of each of snapshots at a time.
func countWorkers(snapshots []*Snapshot) int {
	var memoryBytes int64
	for _, snapshot := range snapshots {
		var largestChain int64
		for _, shard := range snapshot.Shards {
			var chain int64
			for _, piece := range shard.Pieces {
				// A frame and its contents are in memory together.
				chain += 2*piece.MemoryBytes + min(piece.Length, pieceBytes)
			}
			largestChain = max(largestChain, chain)
		}
		memoryBytes += workerBytes + largestChain
	}
	return max(1, min(int(scanMemoryBytes/memoryBytes), max(minWorkerCount, runtime.GOMAXPROCS(0))))
}

// splitBySize divides ranges at the shard boundaries, and further so that the workers stay busy.
func (s *Snapshot) splitBySize(ranges []slotRange, workerCount int) []slotRange {
	shardBytes := make([]float64, len(s.Shards))
	var totalBytes float64
	for index, shard := range s.Shards {
		for _, piece := range shard.Pieces {
			shardBytes[index] += float64(piece.LogicalBytes)
		}
		totalBytes += shardBytes[index]
	}
	rangeBytes := min(max(totalBytes/float64(4*workerCount), minRangeBytes), maxRangeBytes)
	var split []slotRange
	for _, slots := range ranges {
		for _, part := range s.splitByShard(slots) {
			shard := s.findShard(part.start)
			whole := s.getSlotRange(shard)
			step := base.Slot(max(1, float64(whole.end-whole.start)*min(1, rangeBytes/(shardBytes[shard.ID-1]+1))))
			for start := part.start; start < part.end; start += step {
				split = append(split, slotRange{start, min(start+step, part.end)})
			}
		}
	}
	return split
}
