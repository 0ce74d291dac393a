package contents

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// A pass is divided into ranges of minRangeBytes to maxRangeBytes of records.
	minRangeBytes = 4 << 20
	maxRangeBytes = 128 << 20
	// scanMemoryBytes bounds the buffers of all workers of a pass, unless one alone needs more.
	scanMemoryBytes = 512 << 20
	// minWorkerCount hides the latency of S3 on a machine with few cores.
	minWorkerCount = 8
	// workerBytes approximates the buffers of a worker apart from its iterators.
	workerBytes = 1 << 20
)

// Progress receives the number of finished slots, out of base.SlotCount. Calls do not overlap.
type Progress func(slotCount int)

// ScanOptions selects the keys of a pass over a snapshot.
type ScanOptions struct {
	// A key is selected if it starts with any of Prefixes, or matches any of Patterns in Valkey's syntax.
	// If both are empty, every key is.
	Prefixes, Patterns [][]byte
	// Progress may be nil.
	Progress Progress
}

func (s *Snapshot) scanRange(ctx context.Context, slots slotRange, filter keyFilter, visit func(Entry) error) error {
	entries := s.newCursor(ctx, slots, filter.bounds.getReadPattern())
	for entries.nextEntry(filter) {
		if err := visit(entries.entry); err != nil {
			return err
		}
	}
	return entries.err
}

// runPass calls task concurrently for ranges that cover all slots. Each range lies within one shard
// of each of snapshots.
func runPass(ctx context.Context, progress Progress, snapshots []*Snapshot, task func(context.Context, slotRange) error) error {
	ranges, workerCount, err := planPass(ctx, snapshots)
	if err != nil {
		return err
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

// planPass returns the ranges and the parallelism of a pass that opens one chain of each of snapshots at a time.
func planPass(ctx context.Context, snapshots []*Snapshot) (ranges []slotRange, workerCount int, err error) {
	memoryBytes := int64(workerBytes)
	shardBytes := make([][]float64, len(snapshots))
	for index, snapshot := range snapshots {
		shardBytes[index] = make([]float64, snapshot.Manifest.ShardCount)
		var largestScanBytes int64
		err := snapshot.VisitShards(ctx, func(shard repository.Shard) error {
			largestScanBytes = max(largestScanBytes, EstimateScanBytes(shard))
			for _, piece := range shard.Pieces {
				shardBytes[index][shard.ID-1] += float64(piece.LogicalBytes)
			}
			return nil
		})
		if err != nil {
			return nil, 0, fmt.Errorf("snapshot %s: %w", snapshot.Manifest.ID, err)
		}
		memoryBytes += largestScanBytes
	}
	workerCount = max(1, min(int(scanMemoryBytes/memoryBytes), max(minWorkerCount, runtime.GOMAXPROCS(0))))
	ranges = []slotRange{{0, base.SlotCount}}
	for index, snapshot := range snapshots {
		ranges = snapshot.splitBySize(ranges, shardBytes[index], workerCount)
	}
	return ranges, workerCount, nil
}

// splitBySize divides ranges at the shard boundaries, and further so that the workers stay busy.
func (s *Snapshot) splitBySize(ranges []slotRange, shardBytes []float64, workerCount int) []slotRange {
	var totalBytes float64
	for _, byteCount := range shardBytes {
		totalBytes += byteCount
	}
	rangeBytes := min(max(totalBytes/float64(4*workerCount), minRangeBytes), maxRangeBytes)
	var split []slotRange
	for _, slots := range ranges {
		for _, part := range s.splitByShard(slots) {
			shard := s.findShard(part.start)
			whole := s.getSlotRange(shard)
			step := base.Slot(max(1, float64(whole.end-whole.start)*min(1, rangeBytes/(shardBytes[shard-1]+1))))
			for start := part.start; start < part.end; start += step {
				split = append(split, slotRange{start, min(start+step, part.end)})
			}
		}
	}
	return split
}
