package simulator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	productionrepository "github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// foreignSnapshotID names a snapshot of another cluster, which nothing deletes.
const foreignSnapshotID = "foreign-1"

// restoreSource is the resolved contents of a snapshot.
type restoreSource struct {
	generation base.Generation
	values     map[string]record.Value
}

// exportedReplica is one shard of a salvage copy.
type exportedReplica struct {
	shard   base.ShardID
	records records
}

func (w *restoreWorkload) isRestorable(id string) bool {
	return id == foreignSnapshotID || w.repository.isIntact(id)
}

// readSource also reads a deleted snapshot.
func (w *restoreWorkload) readSource(id string) restoreSource {
	source, isCached := w.sources[id]
	if !isCached {
		generation, shards := w.repository.readSnapshot(id)
		source = restoreSource{generation, w.ledger.resolveValues(shards)}
		w.sources[id] = source
	}
	return source
}

func (n restoreNode) ReadManifest(ctx context.Context, request restore.Request) (manifest productionrepository.Manifest, err error) {
	n.schedulePoint(pointRestorePlan)
	if err := n.waitForRepository(ctx); err != nil {
		return manifest, err
	}
	manifest.ID = request.SnapshotID
	if numbers := n.repository.listComplete(); manifest.ID == productionrepository.Latest && len(numbers) > 0 {
		manifest.ID = formatSnapshotID(numbers[len(numbers)-1])
	}
	if !n.isRestorable(manifest.ID) {
		return manifest, productionrepository.ErrNotFound
	}
	if source := n.repository.cuts[manifest.ID]; source != nil {
		manifest.TransactionChecksum = source.manifest.TransactionChecksum
	}
	manifest.Generation = n.readSource(manifest.ID).generation
	return manifest, nil
}

func (n restoreNode) ListGroups() ([]base.GroupID, error) {
	return slices.Sorted(maps.Keys(n.node.disk.groups)), nil
}

func (n restoreNode) DropGroup(group base.GroupID) error {
	if n.replicas[group] != nil || group.Generation() == n.getGeneration() {
		n.fail(fmt.Errorf("P5: node %d erases %s, which is live", n.node.id, group))
	}
	delete(n.node.disk.groups, group)
	return nil
}

func (n restoreNode) GetAppliedIndex(group base.GroupID) (uint64, error) {
	return n.node.disk.groups[group].current.applied.Index, nil
}

func (n restoreNode) ViewGroup(group base.GroupID, read func(storage.Reader) error) error {
	return read(n.getRecords(group))
}

// stagingJob implements restore.Job. Like the production job, it installs each shard atomically.
type stagingJob struct {
	cancel   context.CancelFunc
	done     chan struct{}
	response restore.StageResponse
	err      error
}

func (j *stagingJob) Done() <-chan struct{}                     { return j.done }
func (j *stagingJob) GetStatus() (restore.StageResponse, error) { return j.response, j.err }
func (j *stagingJob) Cancel()                                   { j.cancel() }

// The simulated nodes have no checkpoints. The whole-node simulation covers those.
func (*stagingJob) ExchangeGrants(restore.StageRequest) <-chan struct{} { return nil }
func (restoreNode) ListCheckpointShards(restore.CheckpointTarget) ([]base.ShardID, bool) {
	return nil, false
}
func (restoreNode) IsOwnCut(context.Context, string, productionrepository.Manifest) (bool, error) {
	return false, nil
}

func (n restoreNode) StartStaging(request restore.StageRequest) restore.Job {
	ctx, cancel := context.WithCancel(context.Background())
	job := &stagingJob{cancel: cancel, done: make(chan struct{})}
	if n.repository.isIntact(request.SnapshotID) {
		n.protectedSnapshots[request.OperationID] = request.SnapshotID
	}
	n.Go(func() {
		defer close(job.done)
		for _, shard := range request.Shards {
			if err := n.stageShard(ctx, request, shard.ID); ctx.Err() != nil {
				job.err = errors.New("staging was interrupted")
				return
			} else if err != nil {
				job.response.Failure = err.Error()
				return
			}
			job.response.SlotCount++
			job.response.ByteCount += n.stagedShardBytes
		}
		job.response.IsDone = true
	})
	return job
}

func (n restoreNode) stageShard(ctx context.Context, request restore.StageRequest, shard base.ShardID) error {
	group := base.NewGroupID(request.Generation, shard)
	_, isStaged := n.node.disk.groups[group]
	if err := errors.Join(n.waitForRepository(ctx), n.sleep(ctx, n.drawDuration(0, 300*time.Millisecond)), ctx.Err()); err != nil {
		return err
	}
	n.schedulePoint(pointRestoreInstall)
	switch {
	case !n.isRestorable(request.SnapshotID):
		return fmt.Errorf("snapshot %s is deleted or damaged", request.SnapshotID)
	case isStaged || request.Generation == 0:
		return nil
	case n.replicas[group] != nil:
		n.fail(fmt.Errorf("P5: node %d installs staged %s over its live replica", n.node.id, group))
	}
	staged := records{n.formatHeaderKey(shard): record.AppendHeader(nil, record.Header{TransactionSum: request.ComputeShare(shard)})}
	for key, value := range n.readSource(request.SnapshotID).values {
		if n.findShard(key) == shard {
			staged.Set(record.AppendValueKey(nil, []byte(key)), record.AppendValue(nil, value))
		}
	}
	n.node.disk.groups[group] = storedGroup{groupState{records: staged}, groupState{records: staged}}
	return nil
}

// ExportReplicas returns indexes into exportedReplicas.
func (n restoreNode) ExportReplicas(ctx context.Context, request restore.SalvageRequest) (encoded []byte, err error) {
	n.schedulePoint(pointRestoreSalvage)
	for _, source := range request.Sources {
		group := base.NewGroupID(request.Generation, source.Shard)
		if n.replicas[group] == nil {
			return nil, fmt.Errorf("node %d has no replica of %s", n.node.id, group)
		}
		encoded = binary.AppendUvarint(encoded, uint64(len(n.exportedReplicas)))
		n.exportedReplicas = append(n.exportedReplicas, exportedReplica{source.Shard, n.getRecords(group)})
	}
	return encoded, n.waitForRepository(ctx)
}

func (n restoreNode) PublishSalvage(ctx context.Context, location string, _ productionrepository.Manifest, exports [][]byte, missingShards []base.ShardID) error {
	if err := n.waitForRepository(ctx); err != nil {
		return err
	}
	shards, listedShards := make([]records, n.shardCount), slices.Clone(missingShards)
	for decoder := base.NewDecoder(slices.Concat(exports...)); decoder.Len() > 0; {
		exported := n.exportedReplicas[decoder.ReadUvarint()]
		shards[exported.shard-1], listedShards = exported.records, append(listedShards, exported.shard)
	}
	if slices.Sort(listedShards); len(listedShards) != n.shardCount || len(slices.Compact(listedShards)) != n.shardCount || n.salvageCopies[location] != nil {
		n.fail(fmt.Errorf("salvage copy %s exists already, or does not have each of %d shards once: %v", location, n.shardCount, listedShards))
	}
	n.salvageCopies[location] = shards
	return nil
}

// CheckProtection refuses nothing, because the simulated repository is neither encrypted nor signed.
func (restoreNode) CheckProtection(context.Context, bool) error { return nil }
