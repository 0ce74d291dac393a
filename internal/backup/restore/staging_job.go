package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// chunkBytes is the amount of records that passes from the reader of a shard to its writer at once.
	chunkBytes = 256 << 10
	// chunksPerShard is the depth of that pipeline.
	chunksPerShard = 4
	// workerBytes approximates the memory of one shard's chunks and table writer.
	workerBytes = 8 << 20
	// minWorkerCount hides the latency of S3 and of syncs on a machine with few cores.
	minWorkerCount = 4
	// spaceTimeout is how long staging pauses on a nearly full disk before it fails.
	spaceTimeout = 3 * time.Second
)

// stagingJob stages one node's shards of one operation. Each shard is installed atomically, so a
// restarted node continues with the shards that it lacks.
type stagingJob struct {
	service *Service
	request StageRequest
	cancel  context.CancelFunc
	// engineMutex is held for reading while a shard uses the engine.
	engineMutex sync.RWMutex

	// storedGroups is what the engine held when the job started, in ascending order.
	storedGroups []base.GroupID
	// maxPartCount is the number of slot ranges of one shard that are staged at once.
	maxPartCount int

	slotCount, byteCount, keyCount atomic.Int64

	// err and isCancelled are valid once done is closed.
	done        chan struct{}
	err         error
	isCancelled bool
}

func (j *stagingJob) run(ctx context.Context) error {
	source, snapshot, err := j.service.openSnapshot(ctx, j.request.Repository, j.request.SnapshotID, j.request.ManifestHash)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	if j.storedGroups, err = j.service.Engine.ListGroups(); err != nil {
		return err
	}
	shards, ctx := errgroup.WithContext(ctx)
	workerCount := countWorkers(snapshot.Shards, j.service.MemoryBytes)
	shards.SetLimit(workerCount)
	j.maxPartCount = max(1, workerCount/max(1, len(j.request.Shards)))
	for _, shard := range j.request.Shards {
		shards.Go(func() error { return j.stageShard(ctx, snapshot, shard) })
	}
	err = shards.Wait()
	if errors.Is(err, repository.ErrWrongKey) {
		err = fmt.Errorf("%w; every server needs the key in its --identity-file", err)
	}
	return err
}

// countWorkers returns how many slot ranges are staged at once. Each has one chain of pieces open.
func countWorkers(shards []repository.Shard, memoryBytes int64) int {
	var largestChainBytes int64
	for _, shard := range shards {
		var chainBytes int64
		for _, piece := range shard.Pieces {
			chainBytes += 2*piece.MemoryBytes + min(piece.Length, chunkBytes)
		}
		largestChainBytes = max(largestChainBytes, chainBytes)
	}
	return max(1, min(int(memoryBytes/(workerBytes+largestChainBytes)), max(minWorkerCount, runtime.GOMAXPROCS(0))))
}

// scanFunc visits the records of one slot range in ascending order.
type scanFunc func(visit func(recordKey, value []byte) error) error

func (j *stagingJob) stageShard(ctx context.Context, snapshot *contents.Snapshot, shard AssignedShard) error {
	j.engineMutex.RLock()
	defer j.engineMutex.RUnlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	group := base.NewGroupID(j.request.Generation, shard.ID)
	start, end := base.GetSlotRange(shard.ID, j.request.ShardCount)
	if _, isStaged := slices.BinarySearch(j.storedGroups, group); isStaged {
		counter := shardCounter{job: j, countsKeys: shard.CountsKeys, slot: start}
		return counter.recountGroup(ctx, group, end)
	}
	var loader *storage.Loader
	if j.request.Generation != 0 {
		var err error
		if loader, err = j.service.Engine.NewLoader(group); err != nil {
			return err
		}
		defer loader.Discard()
	}
	parts, ctx := errgroup.WithContext(ctx)
	slotCount := int(end - start)
	partCount := min(j.maxPartCount, slotCount)
	for index := range partCount {
		partStart, partEnd := start+base.Slot(index*slotCount/partCount), start+base.Slot((index+1)*slotCount/partCount)
		var target recordWriter = discardedRecords{}
		if loader != nil {
			target = loader.NewPart()
		}
		parts.Go(func() error {
			stream := startRecordStream(ctx, func(visit func(recordKey, value []byte) error) error {
				if index == 0 {
					if err := visitHeader(ctx, snapshot, start, end, visit); err != nil {
						return err
					}
				}
				return snapshot.ScanRecords(ctx, partStart, partEnd, visit)
			})
			counter := shardCounter{job: j, countsKeys: shard.CountsKeys, slot: partStart}
			if err := j.consumeRecords(ctx, stream, &counter, target.Add); err != nil {
				return err
			}
			counter.publish(partEnd)
			return target.Finish()
		})
	}
	if err := parts.Wait(); err != nil || loader == nil {
		return err
	}
	if err := loader.Finish(storage.Applied{}); err != nil {
		return err
	}
	if err := fault.Inject("restore.member.install"); err != nil {
		return err
	}
	return loader.Install()
}

// visitHeader visits the header record of the shard that has the slots [start, end).
func visitHeader(ctx context.Context, snapshot *contents.Snapshot, start, end base.Slot, visit func(recordKey, value []byte) error) error {
	header, err := snapshot.GetHeader(ctx, start, end)
	if err != nil {
		return err
	}
	var restored record.Header
	restored.AddRestoreSource(header)
	return visit(record.AppendKey(nil, start, record.KindHeader, nil), record.AppendHeader(nil, restored))
}

// recordWriter receives the records of one slot range.
type recordWriter interface {
	Add(recordKey, value []byte) error
	Finish() error
}

// discardedRecords is the recordWriter of a dry run.
type discardedRecords struct{}

func (discardedRecords) Add(_, _ []byte) error { return nil }
func (discardedRecords) Finish() error         { return nil }

func (j *stagingJob) consumeRecords(ctx context.Context, stream *recordStream, counter *shardCounter, add func(recordKey, value []byte) error) error {
	return stream.visitChunks(ctx, func(chunk []byte) error {
		if err := j.waitForSpace(ctx); err != nil {
			return err
		}
		if err := j.service.Pacer.Wait(ctx, len(chunk)); err != nil {
			return err
		}
		for decoder := base.NewDecoder(chunk); decoder.Len() > 0; {
			recordKey, value := decoder.ReadBytes(), decoder.ReadBytes()
			counter.addRecord(recordKey, value)
			if err := add(recordKey, value); err != nil {
				return err
			}
		}
		stagedBytes.Add(float64(counter.byteCount))
		counter.publish(counter.recordSlot)
		return nil
	})
}

// waitForSpace fails if the disk stays nearly full. The files of a restore that has just failed are
// erased in the background, and the engine notices the free space later still.
func (j *stagingJob) waitForSpace(ctx context.Context) error {
	for deadline := time.Now().Add(spaceTimeout); j.request.Generation != 0 && j.service.Engine.IsNearlyFull(); _ = syncutil.Sleep(ctx, retryDelay) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return cmp.Or(ctx.Err(), errors.New("the disk is nearly full; a restore needs space for the new contents beside the old"))
		}
	}
	return nil
}

// shardCounter accumulates the progress of one slot range, and adds it to the job's in batches.
type shardCounter struct {
	job        *stagingJob
	countsKeys bool
	// slot is the first slot that is not yet published, and recordSlot that of the last record.
	slot, recordSlot    base.Slot
	byteCount, keyCount int64
}

func (c *shardCounter) addRecord(recordKey, value []byte) {
	slot, kind, _, _ := record.ParseKey(recordKey) // package contents has validated the key
	c.recordSlot = slot
	c.byteCount += int64(len(recordKey) + len(value))
	if kind == record.KindValue && c.countsKeys {
		c.keyCount++
	}
}

// publish reports the slots before end as staged.
func (c *shardCounter) publish(end base.Slot) {
	c.job.slotCount.Add(int64(end - c.slot))
	c.job.byteCount.Add(c.byteCount)
	c.job.keyCount.Add(c.keyCount)
	c.slot, c.byteCount, c.keyCount = end, 0, 0
}

// recountGroup counts a group that was staged before a restart, which also checks its files.
func (c *shardCounter) recountGroup(ctx context.Context, id base.GroupID, end base.Slot) error {
	group, err := c.job.service.Engine.OpenGroup(id)
	if err != nil {
		return err
	}
	err = group.View(func(reader storage.Reader) error {
		return reader.Scan(nil, nil, func(recordKey, value []byte) bool {
			if c.addRecord(recordKey, value); c.byteCount < chunkBytes {
				return true
			}
			c.publish(c.recordSlot)
			return ctx.Err() == nil
		})
	})
	c.publish(end)
	return errors.Join(err, ctx.Err())
}
