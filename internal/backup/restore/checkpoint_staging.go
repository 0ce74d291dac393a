package restore

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// deltaParallelism is the number of shards whose increments are read at once. It hides the latency of S3.
	deltaParallelism = 32
	// patchWriterBytes approximates the memory of a storage.ReplicaPatch.
	patchWriterBytes = 2 << 20
	// The keys that have expired since the checkpoint first get initialDueBytes of memory, and then half of
	// Service.MemoryBytes, up to maxDueBytes. A shard with more has another source, because each key costs a point read.
	initialDueBytes, maxDueBytes = 256 << 10, 64 << 20
	// A node reads its cloned replicas once, to count their keys and check their files, if they have at most maxCountedBytes.
	maxCountedBytes = 32 << 20
	// With minRepairableReplicaCount replicas, a shard keeps its majority while peers repair one that is damaged.
	minRepairableReplicaCount = 3
)

// cloneCheckpoint stages as many of the job's shards as it can from a local checkpoint, and returns the updated storedGroups.
// No problem of a checkpoint is an error, because each shard has other sources. The coordinator judges damage in the repository.
func (j *stagingJob) cloneCheckpoint(ctx context.Context, snapshot *contents.Snapshot, storedGroups []base.GroupID) ([]base.GroupID, error) {
	j.engineMutex.RLock()
	defer j.engineMutex.RUnlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	j.checkpoint = j.openCheckpointSource(ctx, snapshot)
	grantedIDs, err := j.exchangeGrantedIDs(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	cloned, err := j.cloneShards(ctx, grantedIDs, storedGroups)
	if err != nil && ctx.Err() == nil {
		j.service.Logger.Warn("staging shards without their checkpoint", "cloned_shard_count", len(cloned), "error", err.Error())
	}
	damaged := j.addClonedShards(ctx, cloned)
	storedGroups, err = j.service.Engine.ListGroups()
	return slices.DeleteFunc(storedGroups, func(group base.GroupID) bool { return slices.Contains(damaged, group) }), err
}

// mustVerifyCheckpoint reports whether damage that is found after the switch would halt a shard.
func (j *stagingJob) mustVerifyCheckpoint() bool {
	current := j.service.Member.GetTopology()
	return j.request.VerifiesCheckpoint || min(current.ReplicationFactor, len(current.Nodes)) < minRepairableReplicaCount
}

// verifyCheckpoint counts the files of reader as staged while it reads them, so that the job does not look stalled.
func (j *stagingJob) verifyCheckpoint(ctx context.Context, reader *storage.CheckpointReader) error {
	progress := &stagedShard{job: j}
	defer func() { progress.addCounts(StagingCounts{ByteCount: -progress.counts.ByteCount}) }()
	return reader.VerifyFiles(ctx, func(byteCount int64) error {
		progress.addCounts(StagingCounts{ByteCount: byteCount})
		return j.getPacer().WaitForBytes(ctx, pace.PriorityRedundancy, int(byteCount))
	})
}

// cloneShards returns the shards that it has staged, also with an error.
func (j *stagingJob) cloneShards(ctx context.Context, grantedIDs map[base.ShardID][][]byte, storedGroups []base.GroupID) (cloned []base.ShardID, err error) {
	engine, generation, shards := j.service.Engine, j.request.Generation, j.checkpoint.listShards()
	stagedGroups := slices.DeleteFunc(slices.Clone(storedGroups), func(group base.GroupID) bool { return group.Generation() != generation })
	// A node that has all its shards must keep them, because the coordinator may have gone on.
	if !slices.ContainsFunc(shards, func(shard base.ShardID) bool {
		return !slices.Contains(stagedGroups, base.NewGroupID(generation, shard))
	}) {
		if engine.IsCloned(generation) {
			return shards, nil
		}
		return nil, nil
	}
	patchesByShard, patchErr := j.writePatches(ctx, shards, grantedIDs)
	var patches []*storage.ReplicaPatch
	for shard, patch := range patchesByShard {
		defer patch.Discard()
		cloned, patches = append(cloned, shard), append(patches, patch)
	}
	if len(patches) == 0 || ctx.Err() != nil {
		return nil, patchErr
	}
	if err := fault.Inject("restore.member.install"); err != nil {
		return nil, err
	}
	defer j.service.installations.Notify()
	if err := j.service.Member.InstallStagedGroup(generation, func() error {
		var drops errgroup.Group
		for _, group := range stagedGroups {
			drops.Go(func() error { return engine.DropGroup(group) })
		}
		if err := drops.Wait(); err != nil {
			return err
		}
		return j.checkpoint.reader.Clone(patches)
	}); err != nil {
		return nil, err
	}
	return cloned, patchErr
}

// writePatches returns the finished patches, and the errors of the other shards. It is not paced: its work is a few
// minutes of changes, and the restore discards the writes that it would yield to.
func (j *stagingJob) writePatches(ctx context.Context, shards []base.ShardID, grantedIDs map[base.ShardID][][]byte) (patches map[base.ShardID]*storage.ReplicaPatch, err error) {
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(max(deltaParallelism, runtime.GOMAXPROCS(0)))
	patches, memory := map[base.ShardID]*storage.ReplicaPatch{}, semaphore.NewWeighted(j.service.MemoryBytes*3/4)
	for _, shard := range shards {
		workers.Go(func() error {
			patch := j.checkpoint.reader.NewPatch(base.NewGroupID(j.request.Generation, shard))
			writeWithin := func(dueBytes int64) error {
				memoryBytes := min(j.checkpoint.deltas[shard].EstimateScanBytes()+patchWriterBytes+dueBytes, j.service.MemoryBytes*3/4)
				if err := memory.Acquire(ctx, memoryBytes); err != nil {
					return err
				}
				defer memory.Release(memoryBytes)
				return j.writePatch(ctx, shard, grantedIDs[shard], dueBytes, patch)
			}
			err := writeWithin(initialDueBytes)
			if errors.Is(err, contents.ErrTooManyDueKeys) {
				err = writeWithin(min(j.service.MemoryBytes/2, maxDueBytes))
			}
			if err != nil {
				patch.Discard()
				j.recordDamage(err)
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			patches[shard] = patch
			return nil
		})
	}
	err = workers.Wait()
	return patches, err
}

func (j *stagingJob) writePatch(ctx context.Context, shard base.ShardID, grantedIDs [][]byte, dueBytes int64, patch *storage.ReplicaPatch) error {
	if j.lacksSpace() {
		return errNoSpace
	}
	start, end := base.GetSlotRange(shard, j.request.ShardCount)
	counted := &countedPatch{ReplicaPatch: patch, progress: stagedShard{job: j}}
	defer counted.resetProgress()
	err := visitHeader(ctx, j.checkpoint.snapshot, start, end, j.request.ComputeShare(shard), func(_, header []byte) error {
		return j.checkpoint.deltas[shard].WritePatch(ctx, header, grantedIDs, dueBytes, counted)
	})
	if err := errors.Join(err, fault.Inject("restore.member.read")); err != nil {
		return err
	}
	return patch.Finish()
}

// addClonedShards adds cloned to clonedShards and to the counts, except for the groups in which it finds damage.
func (j *stagingJob) addClonedShards(ctx context.Context, cloned []base.ShardID) (damaged []base.GroupID) {
	var storedBytes int64
	for _, shard := range cloned {
		storedBytes += j.service.Engine.EstimateGroupBytes(base.NewGroupID(j.request.Generation, shard))
	}
	for _, assigned := range j.request.Shards {
		if !slices.Contains(cloned, assigned.ID) {
			continue
		}
		shard, counts := j.newStagedShard(assigned), StagingCounts{ClonedCount: 1}
		if storedBytes > maxCountedBytes {
			counts.SlotCount, counts.ByteCount = int64(shard.end-shard.start), j.service.Engine.EstimateGroupBytes(shard.group)
			if shard.countsKeys {
				counts.UncountedShardCount = 1
			}
		} else if err := shard.runAttempt(func() error { return shard.recountGroup(ctx, nil) }); err != nil {
			j.service.Logger.Warn("a cloned shard is unreadable, and is staged again", "group", shard.group.String(), "error", err.Error())
			damaged = append(damaged, shard.group)
			continue
		}
		shard.addCounts(counts)
		j.clonedShards = append(j.clonedShards, assigned.ID)
	}
	return damaged
}
