package snapshot

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/lirawell/stillpoint/internal/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/catalog"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/transport"
)

// planMethod tells a member what to export. Members fetch their bases from the coordinator, so that
// the shard table is read at most once per snapshot and not once per member.
var planMethod = transport.Method[planRequest, planResponse]{Name: "snapshot.plan"}

var errBaseUnreadable = errors.New("the coordinator cannot read the base snapshot from the repository")

type planRequest struct {
	Attempt barrier.AttemptID
	Shards  []base.ShardID
}

type planResponse struct {
	SnapshotID string
	Recipients []string
	// Bases has one entry for each requested shard, in the form of repository.EncodeShards.
	Bases []byte
}

// baseCache holds the shard table of the snapshot that was staged or read last.
type baseCache struct {
	loads singleflight.Group
	mutex sync.Mutex
	table *shardTable
}

type shardTable struct {
	manifest repository.Manifest
	// shards is ordered by id. It is nil if the snapshot is lost or damaged.
	shards []repository.Shard
}

func (b *baseCache) get(id string) *shardTable {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.table != nil && b.table.manifest.ID == id {
		return b.table
	}
	return nil
}

func (b *baseCache) set(table *shardTable) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.table = table
}

func (c *coordinator) loadBase(id string) (*shardTable, error) {
	if table := c.base.get(id); table != nil {
		return table, nil
	}
	result, err, _ := c.base.loads.Do(id, func() (any, error) {
		ctx, cancel := context.WithTimeout(c.ctx, barrier.StallTimeout)
		defer cancel()
		store, err := c.openRepository(ctx)
		if err != nil {
			return nil, err
		}
		table := &shardTable{}
		if table.manifest, err = store.ReadManifest(ctx, id); err == nil {
			table.shards, err = store.ReadShards(ctx, table.manifest)
		}
		if isAbsent(err) || errors.Is(err, repository.ErrFailed) {
			c.config.Logger.Warn("the next snapshot is full because its base is unusable", "base", id, "error", err)
			table, err = &shardTable{manifest: repository.Manifest{ID: id}}, nil
		}
		if err == nil {
			c.base.set(table)
		}
		return table, err
	})
	table, _ := result.(*shardTable)
	return table, err
}

func (s *Service) handlePlan(ctx context.Context, from base.NodeID, request planRequest) (planResponse, error) {
	if from == 0 {
		return planResponse{}, errors.New("the caller is not a member of the cluster")
	}
	return runOnCoordinator(ctx, s, func(c *coordinator) (planResponse, error) { return c.planExport(request) })
}

func (c *coordinator) planExport(request planRequest) (planResponse, error) {
	c.mutex.Lock()
	plan, isRunning := c.manager.GetExportPlan(request.Attempt)
	c.mutex.Unlock()
	if !isRunning {
		return planResponse{}, fmt.Errorf("attempt %d is not running: %w", request.Attempt.Number, cluster.ErrNotCoordinator)
	}
	bases, err := c.selectBases(&plan, request.Shards)
	return planResponse{SnapshotID: plan.SnapshotID, Recipients: plan.Recipients, Bases: repository.EncodeShards(bases)}, err
}

func (c *coordinator) selectBases(plan *catalog.ExportPlan, ids []base.ShardID) ([]repository.Shard, error) {
	var previous []repository.Shard
	if plan.BaseID != "" {
		table, err := c.loadBase(plan.BaseID)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errBaseUnreadable, err)
		}
		// Raft indexes of another generation mean nothing in this one.
		if table.manifest.Generation == plan.Generation {
			previous = table.shards
		}
	}
	bases := make([]repository.Shard, len(ids))
	for index, id := range ids {
		var err error
		switch descriptor := plan.Reused[id]; {
		case descriptor != nil:
			bases[index], err = decodeDescriptor(descriptor)
		case id >= 1 && int(id) <= len(previous):
			bases[index] = previous[id-1]
		default:
			bases[index] = repository.Shard{ID: id}
		}
		if err != nil {
			return nil, err
		}
	}
	return bases, nil
}

// decodeDescriptor decodes barrier.Piece.Descriptor, which is a shard table with one entry.
func decodeDescriptor(descriptor []byte) (repository.Shard, error) {
	shards, err := repository.DecodeShards(descriptor)
	if err != nil {
		return repository.Shard{}, fmt.Errorf("decode piece descriptor: %w", err)
	}
	if len(shards) != 1 {
		return repository.Shard{}, fmt.Errorf("piece descriptor has %d shards, expected 1: %w", len(shards), base.ErrCorrupt)
	}
	return shards[0], nil
}

// isAbsent reports whether err shows that the repository, as this node sees it, lacks intact data.
// Unlike repository.IsDamage it includes an unmounted directory, so it must not justify a deletion.
func isAbsent(err error) bool {
	return repository.IsDamage(err) || errors.Is(err, repository.ErrEmpty) || errors.Is(err, driver.ErrNoDirectory)
}
