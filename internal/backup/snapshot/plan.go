package snapshot

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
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
	// Bases has the descriptor of each requested shard's base. It is empty for a shard without one.
	Bases [][]byte
}

// baseCache holds the summary of the snapshot that was staged or read last. That of a lost or
// damaged snapshot has only an id.
type baseCache struct {
	loads   singleflight.Group
	summary atomic.Pointer[repository.Summary]
}

func (c *coordinator) loadBase(id string) (*repository.Summary, error) {
	if summary := c.base.summary.Load(); summary != nil && summary.Manifest.ID == id {
		return summary, nil
	}
	result, err, _ := c.base.loads.Do(id, func() (any, error) {
		ctx, cancel := context.WithTimeout(c.ctx, barrier.StallTimeout)
		defer cancel()
		store, err := c.openRepository(ctx)
		if err != nil {
			return nil, err
		}
		var summary *repository.Summary
		manifest, err := store.ReadManifest(ctx, id)
		if err == nil {
			summary, err = store.ReadSummary(ctx, manifest)
		}
		if isAbsent(err) || errors.Is(err, repository.ErrFailed) {
			c.config.Logger.Warn("the next snapshot is full because its base is unusable", "base", id, "error", err)
			summary, err = &repository.Summary{Manifest: repository.Manifest{ID: id}}, nil
		}
		if err == nil {
			c.base.summary.Store(summary)
		}
		return summary, err
	})
	summary, _ := result.(*repository.Summary)
	return summary, err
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
	return planResponse{SnapshotID: plan.SnapshotID, Recipients: plan.Recipients, Bases: bases}, err
}

func (c *coordinator) selectBases(plan *catalog.ExportPlan, ids []base.ShardID) ([][]byte, error) {
	var previous [][]byte
	if plan.BaseID != "" {
		summary, err := c.loadBase(plan.BaseID)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errBaseUnreadable, err)
		}
		// Raft indexes of another generation mean nothing in this one.
		if summary.Manifest.Generation == plan.Generation {
			previous = summary.Descriptors
		}
	}
	bases := make([][]byte, len(ids))
	for index, id := range ids {
		if bases[index] = plan.Reused[id]; bases[index] == nil && id >= 1 && int(id) <= len(previous) {
			bases[index] = previous[id-1]
		}
	}
	return bases, nil
}

// decodeBases decodes planResponse.Bases for the requested shards ids.
func decodeBases(ids []base.ShardID, descriptors [][]byte) (bases []repository.Shard, err error) {
	if len(descriptors) != len(ids) {
		return nil, fmt.Errorf("the export plan has %d shards, expected %d", len(descriptors), len(ids))
	}
	for index, descriptor := range descriptors {
		shard := repository.Shard{ID: ids[index]}
		if len(descriptor) > 0 {
			if shard, err = repository.DecodeDescriptor(descriptor); err != nil {
				return nil, err
			}
		}
		bases = append(bases, shard)
	}
	return bases, nil
}

// isAbsent reports whether err shows that the repository, as this node sees it, lacks intact data.
// Unlike repository.IsDamage it includes an unmounted directory, so it must not justify a deletion.
func isAbsent(err error) bool {
	return repository.IsDamage(err) || errors.Is(err, repository.ErrEmpty) || errors.Is(err, driver.ErrNoDirectory)
}
