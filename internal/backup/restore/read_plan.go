package restore

import (
	"context"
	"runtime"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

const (
	// workerBytes approximates the memory of one shard's chunks and sstable writer.
	workerBytes = 8 << 20
	// minWorkerCount hides the latency of syncs on a machine with few cores, and minS3WorkerCount that of requests too.
	minWorkerCount   = 4
	minS3WorkerCount = 8
	// s3ReadBytes gives 35 GB/s at the 5,500 requests a second of one S3 prefix, with a margin for roots and last reads.
	s3ReadBytes = 12 << 20
	// Reads shrink rather than leave fewer than minStreamCount workers.
	minStreamCount = 2
)

// readPlan says how a node reads its shards from the repository.
type readPlan struct {
	// workerCount slot ranges are read at once, of which up to maxPartCount belong to one shard. Each has one chain open.
	workerCount, maxPartCount int
	// bufferBytes is that of contents.Snapshot.SetScanBufferBytes.
	bufferBytes int64
}

// findLargestChain returns the pieces of the source shard that has the most stored bytes among those that shards overlap,
// and the stored bytes that it has for one of shards.
func findLargestChain(ctx context.Context, snapshot *contents.Snapshot, shards []AssignedShard, shardCount int) (largest []repository.Piece, shardBytes int64, err error) {
	sourceCount := snapshot.Manifest.ShardCount
	for _, shard := range shards {
		start, end := base.GetSlotRange(shard.ID, shardCount)
		for id := base.FindShard(start, sourceCount); id <= base.FindShard(end-1, sourceCount); id++ {
			chain, err := snapshot.ReadShard(ctx, id)
			if err != nil {
				return nil, 0, err
			}
			var byteCount int64
			for _, piece := range chain.Pieces {
				byteCount += piece.Length
			}
			if byteCount > shardBytes {
				largest, shardBytes = chain.Pieces, byteCount
			}
		}
	}
	return largest, shardBytes * int64(sourceCount) / int64(shardCount), nil
}

// planReads divides memoryBytes among the readers of shardCount shards, whose largest has chain and shardBytes. S3 limits
// requests, so there the size of the reads takes precedence over their number.
func planReads(chain []repository.Piece, shardBytes int64, shardCount int, memoryBytes int64, isS3 bool) readPlan {
	plan := readPlan{bufferBytes: contents.DefaultScanBufferBytes, workerCount: max(minWorkerCount, runtime.GOMAXPROCS(0)), maxPartCount: base.SlotCount}
	countFittingWorkers := func() int {
		return int(memoryBytes / (workerBytes + repository.EstimateScanBytes(chain, plan.bufferBytes)))
	}
	if isS3 {
		plan.workerCount, plan.maxPartCount = max(plan.workerCount, minS3WorkerCount), int(shardBytes/s3ReadBytes)
		plan.bufferBytes = max(plan.bufferBytes, repository.ComputeScanBufferBytes(chain, s3ReadBytes))
		for countFittingWorkers() < minStreamCount && plan.bufferBytes > contents.DefaultScanBufferBytes {
			plan.bufferBytes = max(plan.bufferBytes*7/8, contents.DefaultScanBufferBytes)
		}
	}
	plan.workerCount = max(1, min(plan.workerCount, countFittingWorkers()))
	// Few shards are read at a time, in many parts, because the other replicas wait for whole shards.
	plan.maxPartCount = max(1, min(plan.maxPartCount, plan.workerCount, 8*plan.workerCount/max(1, shardCount)))
	return plan
}
