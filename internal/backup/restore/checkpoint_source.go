package restore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/storage"
)

var (
	cutQueryMethod  = transport.Method[cutQuery, []contents.StoredRecord]{Name: "restore.query_cut"}
	errNoCheckpoint = errors.New("the node has no checkpoint of the shard for this cut")
)

// cutQuery asks a staging node for records of the cut with ManifestHash.
type cutQuery struct {
	ManifestHash repository.Hash
	contents.Query
}

// CheckpointTarget identifies a cut of this cluster's current series.
type CheckpointTarget struct {
	Generation base.Generation
	Number     uint64
	Time       time.Time
}

func newCheckpointTarget(manifest repository.Manifest) CheckpointTarget {
	_, number, _ := repository.ParseID(manifest.ID) // The number 0 selects no checkpoint.
	return CheckpointTarget{manifest.Generation, number, manifest.CutTime}
}

// selectCheckpoints returns the checkpoints that may precede the cut, oldest first. Those of a process that started after it
// are left out: if all disks were rolled back, they have the same indexes with other entries.
func (t CheckpointTarget) selectCheckpoints(engine *storage.Engine) []*storage.Checkpoint {
	return slices.DeleteFunc(slices.Clone(engine.ListCheckpoints()), func(checkpoint *storage.Checkpoint) bool {
		return checkpoint.Generation != t.Generation || checkpoint.Epoch >= t.Number
	})
}

func (s engineStorage) ListCheckpointShards(target CheckpointTarget) (shards []base.ShardID, isLater bool) {
	for index, checkpoint := range target.selectCheckpoints(s.Engine) {
		if index == 0 || checkpoint.Time.Before(target.Time) {
			shards, isLater = slices.Sorted(maps.Keys(checkpoint.Shards)), !checkpoint.Time.Before(target.Time)
		}
	}
	return shards, isLater
}

// checkpointSource reads shards of a cut from a local checkpoint and the increments since. It is safe for concurrent use.
type checkpointSource struct {
	service  *Service
	job      *stagingJob
	snapshot *contents.Snapshot
	// reader is nil if deltas is empty.
	reader *storage.CheckpointReader
	deltas map[base.ShardID]*contents.Delta
	// silentNodes has the nodes whose answer has timed out.
	silentNodes sync.Map
}

// openCheckpointSource opens the best checkpoint for the job, if there is one, and makes it answer the
// queries of snapshot and of other nodes. The caller closes the reader.
func (j *stagingJob) openCheckpointSource(ctx context.Context, snapshot *contents.Snapshot) *checkpointSource {
	s := j.service
	source := &checkpointSource{service: s, job: j, snapshot: snapshot}
	candidates := newCheckpointTarget(snapshot.Manifest).selectCheckpoints(s.Engine)
	for source.reader == nil && ctx.Err() == nil {
		checkpoint, deltas := j.selectBestCheckpoint(ctx, snapshot, candidates)
		if checkpoint == nil {
			break
		}
		reader, err := s.Engine.OpenCheckpoint(checkpoint)
		if err == nil && j.mustVerifyCheckpoint() {
			err = j.verifyCheckpoint(ctx, reader)
		}
		if err == nil {
			source.reader, source.deltas = reader, deltas
		} else {
			reader.Close()
			s.Logger.Warn("a checkpoint is unusable", "error", err.Error())
			candidates = slices.DeleteFunc(candidates, func(other *storage.Checkpoint) bool { return other == checkpoint })
		}
	}
	for shard, delta := range source.deltas {
		delta.Earlier = source.reader.GetReplica(shard)
	}
	snapshot.DelegateQueries(source.answerQuery)
	s.checkpointSource.Store(source)
	return source
}

// selectBestCheckpoint returns the newest of the candidates that serve most shards, or nil. It tries two from before the
// time of the cut, because this node's clock may be behind.
func (j *stagingJob) selectBestCheckpoint(ctx context.Context, snapshot *contents.Snapshot, candidates []*storage.Checkpoint) (best *storage.Checkpoint, bestDeltas map[base.ShardID]*contents.Delta) {
	earlierCount := 0
	for _, checkpoint := range slices.Backward(candidates) {
		if deltas := j.findDeltas(ctx, snapshot, checkpoint); len(deltas) > len(bestDeltas) {
			best, bestDeltas = checkpoint, deltas
		}
		if checkpoint.Time.Before(snapshot.Manifest.CutTime) {
			earlierCount++
		}
		if len(bestDeltas) == len(j.request.Shards) || earlierCount == 2 {
			break
		}
	}
	return best, bestDeltas
}

// findDeltas leaves out the shards whose chains are unreadable.
func (j *stagingJob) findDeltas(ctx context.Context, snapshot *contents.Snapshot, checkpoint *storage.Checkpoint) map[base.ShardID]*contents.Delta {
	var mutex sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(deltaParallelism)
	deltas := map[base.ShardID]*contents.Delta{}
	for _, shard := range j.request.Shards {
		position, isFound := checkpoint.Shards[shard.ID]
		if !isFound {
			continue
		}
		reads.Go(func() error {
			delta, err := snapshot.FindDelta(ctx, shard.ID, position.Index, position.Term)
			j.recordDamage(err)
			if delta != nil {
				mutex.Lock()
				defer mutex.Unlock()
				deltas[shard.ID] = delta
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil && ctx.Err() == nil {
		j.service.Logger.Warn("a checkpoint cannot serve some shards", "checkpoint", checkpoint.Number, "error", err.Error())
	}
	return deltas
}

func (c *checkpointSource) listShards() []base.ShardID { return slices.Sorted(maps.Keys(c.deltas)) }

// close ends the answers to other nodes. c may be nil.
func (c *checkpointSource) close() {
	if c != nil {
		c.service.checkpointSource.CompareAndSwap(c, nil)
		c.reader.Close()
	}
}

// answerQuery is a contents.QueryFunc. The repository comes last, because it opens every piece of the shard's chain.
func (c *checkpointSource) answerQuery(ctx context.Context, query contents.Query) ([]contents.StoredRecord, error) {
	s, request := c.service, cutQuery{c.snapshot.Manifest.GetLink().Hash, query}
	if records, err := s.handleCutQuery(ctx, request); err == nil {
		return records, nil
	}
	current := s.Member.GetTopology()
	for _, replica := range current.GetShard(base.FindShard(query.Slot, current.GetShardCount())).Replicas {
		if node := current.GetNode(replica.Node()); node == nil || node.IsDown || node.ID == s.Member.GetID() {
			continue
		}
		if records, err := c.queryNode(ctx, replica.Node(), request); err == nil {
			return records, nil
		}
	}
	return c.snapshot.AnswerQuery(ctx, query)
}

// queryNode waits for a silent node only once.
func (c *checkpointSource) queryNode(ctx context.Context, node base.NodeID, request cutQuery) ([]contents.StoredRecord, error) {
	if _, isSilent := c.silentNodes.Load(node); isSilent {
		return nil, context.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	records, err := cutQueryMethod.Call(ctx, c.service.Transport, node, request)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.silentNodes.Store(node, true)
	}
	return records, err
}

// handleCutQuery answers only from this node's checkpoint.
func (s *Service) handleCutQuery(ctx context.Context, request cutQuery) ([]contents.StoredRecord, error) {
	source := s.checkpointSource.Load()
	if source == nil || source.snapshot.Manifest.GetLink().Hash != request.ManifestHash {
		return nil, errNoCheckpoint
	}
	delta := source.deltas[base.FindShard(request.Slot, source.snapshot.Manifest.ShardCount)]
	if delta == nil {
		return nil, errNoCheckpoint
	}
	records, err := delta.AnswerQuery(ctx, request.Query)
	source.job.recordDamage(err) // The caller tries the next source after any error.
	return records, err
}
