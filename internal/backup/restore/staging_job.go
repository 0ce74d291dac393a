package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// chunkBytes is the amount of records that passes from the reader of a shard to its writer at once.
	chunkBytes = 256 << 10
	// chunksPerShard is the depth of that pipeline.
	chunksPerShard = 4
	// spaceTimeout is how long staging pauses on a nearly full disk before it fails.
	spaceTimeout = 3 * time.Second
	// A shard whose read fails is read again after a delay that doubles up to maxReadRetryDelay.
	maxReadRetryDelay = 8 * time.Second
	// sampleBytes of each chunk are compressed in a dry run, like a block of the engine.
	sampleBytes = 8 << 10
)

var errNoSpace = errors.New("the disk is nearly full; a restore needs space for the new contents beside the old")

// sourceError is a failure to get records, as opposed to one to store them.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// markTransientError makes retryRead repeat a read of the repository, unless err is nil or is a verdict on the cut.
func markTransientError(err error) error {
	if err == nil || repository.IsDamage(err) || errors.Is(err, repository.ErrFailed) || errors.Is(err, repository.ErrBadSignature) {
		return err
	}
	return sourceError{err}
}

// stagingJob stages one node's shards of one operation. Each shard is installed atomically, so a
// restarted node continues with the shards that it lacks.
type stagingJob struct {
	service *Service
	request StageRequest
	cancel  context.CancelFunc
	// engineMutex is held for reading while a shard uses the engine.
	engineMutex sync.RWMutex

	// checkpoint is nil without StageRequest.UsesCheckpoints. It answers other nodes until Cancel.
	checkpoint *checkpointSource
	grants     grantExchange
	// clonedShards were staged from checkpoint.
	clonedShards []base.ShardID

	snapshot *contents.Snapshot
	// maxPartCount is the number of slot ranges of one shard that are read at once.
	maxPartCount int
	// readers bounds the slot ranges that are read at once.
	readers *semaphore.Weighted

	mutex  sync.Mutex
	counts StagingCounts
	// activeCount counts the shards that are receiving records, and waitingCount those that have a source.
	activeCount, waitingCount int
	diskBytes                 map[base.ShardID]int64

	// finishedShards and damagedPaths are those of StageResponse, and only grow.
	finishedShards []base.ShardID
	damagedPaths   []string
	// err and isCancelled are valid once done is closed.
	done        chan struct{}
	err         error
	isCancelled bool
}

func (j *stagingJob) getPacer() *pace.Pacer { return j.service.selectPacer(j.request.IsPaced) }

func (j *stagingJob) run(ctx context.Context) error {
	source, err := j.openRepository(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	// The coordinator has checked the signature. The hashes make every node stage those contents.
	var snapshot *contents.Snapshot
	if err := j.retryRead(ctx, 0, func() (err error) {
		snapshot, err = contents.OpenLink(ctx, source.WithReaderCaches(j.service.MemoryBytes/4), repository.Link{ID: j.request.SnapshotID, Hash: j.request.ManifestHash})
		return markTransientError(cmp.Or(err, fault.Inject("restore.member.open")))
	}); err != nil {
		return fmt.Errorf("read repository %s: %w", j.request.Repository, err)
	}
	snapshot.SetStatementHash(j.request.StatementHash)
	storedGroups, err := j.listStagedGroups(ctx)
	if err == nil && j.request.UsesCheckpoints {
		storedGroups, err = j.cloneCheckpoint(ctx, snapshot, storedGroups)
	}
	if err != nil {
		return err
	}
	shardsBySource := map[base.NodeID][]AssignedShard{}
	for _, shard := range j.request.Shards {
		shardsBySource[shard.Source] = append(shardsBySource[shard.Source], shard)
	}
	var chain []repository.Piece
	var shardBytes int64
	if err := j.retryRead(ctx, 0, func() (err error) {
		chain, shardBytes, err = findLargestChain(ctx, snapshot, shardsBySource[0], j.request.ShardCount)
		return markTransientError(err)
	}); err != nil {
		return err
	}
	memoryBytes, isS3 := j.service.MemoryBytes*3/4, driver.IsS3(j.request.Repository)
	if isS3 && !j.request.IsPaced {
		memoryBytes += j.service.MemoryBytes * 3 / 2 // An empty cluster leaves the memory for clients and replication unused.
	}
	plan := planReads(chain, shardBytes, len(shardsBySource[0]), memoryBytes, isS3)
	snapshot.SetScanBufferBytes(plan.bufferBytes)
	j.snapshot, j.maxPartCount = snapshot, plan.maxPartCount
	j.readers = semaphore.NewWeighted(int64(plan.workerCount))
	sources, ctx := errgroup.WithContext(ctx)
	for node, shards := range shardsBySource {
		sources.Go(func() error {
			workers, ctx := errgroup.WithContext(ctx)
			if node == 0 {
				workers.SetLimit(plan.workerCount/j.maxPartCount + 1)
			} else {
				// A copy needs no chain and no pipeline, and two thirds of the bytes are copies.
				workers.SetLimit(max(2, 2*plan.workerCount/len(shardsBySource)+1))
			}
			for _, shard := range shards {
				_, isStaged := slices.BinarySearch(storedGroups, base.NewGroupID(j.request.Generation, shard.ID))
				workers.Go(func() error {
					err := j.stageShard(ctx, shard, isStaged)
					if err == nil && node == 0 {
						j.addFinishedShard(shard.ID)
					}
					return err
				})
			}
			return workers.Wait()
		})
	}
	err = sources.Wait()
	if errors.Is(err, repository.ErrWrongKey) {
		err = fmt.Errorf("%w; every server needs the key in its --identity-file", err)
	}
	return err
}

// listStagedGroups returns the stored groups. Those of the job's generation have the job's source.
func (j *stagingJob) listStagedGroups(ctx context.Context) ([]base.GroupID, error) {
	j.engineMutex.RLock()
	defer j.engineMutex.RUnlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if j.request.Generation > j.service.Member.GetTopology().Generation {
		if err := recordStagedSource(j.service.Directory, engineStorage{j.service}, j.request); err != nil {
			return nil, err
		}
	}
	return j.service.Engine.ListGroups()
}

func (j *stagingJob) stageShard(ctx context.Context, assigned AssignedShard, isStaged bool) error {
	j.engineMutex.RLock()
	defer j.engineMutex.RUnlock()
	shard := j.newStagedShard(assigned)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case slices.Contains(j.clonedShards, assigned.ID):
		return nil
	case isStaged:
		return shard.runAttempt(func() error { return shard.recountGroup(ctx, j.getPacer()) })
	case assigned.Source == 0:
	case j.request.Generation == 0:
		shard.addCounts(StagingCounts{SlotCount: int64(shard.end - shard.start)})
		return nil
	default:
		err := shard.copyFromPeer(ctx, assigned.Source)
		if _, isSourceErr := errors.AsType[sourceError](err); !isSourceErr || ctx.Err() != nil {
			return err
		}
		j.service.Logger.Warn("reading a shard from the repository instead of a peer", "group", shard.group.String(), "error", err)
	}
	return j.retryRead(ctx, assigned.ID, func() error { return shard.runAttempt(func() error { return shard.readRepository(ctx) }) })
}

// retryRead repeats read, which concerns the shard id or with 0 the whole cut, after a sourceError that may pass.
func (j *stagingJob) retryRead(ctx context.Context, id base.ShardID, read func() error) error {
	for delay := retryDelay; ; delay *= 2 {
		err := read()
		_, isSourceErr := errors.AsType[sourceError](err)
		isFinal := errors.Is(err, base.ErrCorrupt) || errors.Is(err, base.ErrUnknownVersion) || errors.Is(err, repository.ErrWrongKey)
		if !isSourceErr || isFinal || delay > maxReadRetryDelay || syncutil.Sleep(ctx, delay) != nil {
			return err
		}
		j.service.Logger.Warn("reading the repository again", "shard", id, "error", err)
	}
}

// scanFunc visits the records of one slot range in ascending order.
type scanFunc func(visit func(recordKey, value []byte) error) error

// visitHeader visits the header record of the shard that has the slots [start, end).
func visitHeader(ctx context.Context, snapshot *contents.Snapshot, start, end base.Slot, share record.Checksum, visit func(recordKey, value []byte) error) error {
	header, err := snapshot.GetHeader(ctx, start, end)
	if err != nil {
		return err
	}
	restored := record.Header{TransactionSum: share}
	restored.AddRestoreSource(header)
	return visit(record.AppendKey(nil, start, record.KindHeader, nil), record.AppendHeader(nil, restored))
}

func (j *stagingJob) lacksSpace() bool {
	j.service.closePackCacheIfSpaceIsShort()
	return j.service.Engine.FreeCheckpointSpace(0).GetUsableBytes(storage.UseStaging) < 0 || j.service.Engine.IsNearlyFull()
}

// waitForSpace fails if the disk stays nearly full. The files of a restore that has just failed are
// erased in the background.
func (j *stagingJob) waitForSpace(ctx context.Context) error {
	for deadline := time.Now().Add(spaceTimeout); j.request.Generation != 0 && j.lacksSpace(); _ = syncutil.Sleep(ctx, retryDelay) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return cmp.Or(ctx.Err(), errNoSpace)
		}
	}
	return nil
}
