package snapshot

import (
	"context"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	retentionReason = "expired by the retention policy"
	// deletionBatchSize leaves room in the catalog for deletions that others request meanwhile.
	deletionBatchSize = catalog.MaxDeletionCount / 2
)

// openListing checks that location, unless it is empty, is the cluster's repository, and lists it.
func (c *coordinator) openListing(ctx context.Context, location string) (*repository.Repository, ownSnapshots, error) {
	if actual := c.system.GetTopology().RepositoryURL; location != "" && location != actual {
		return nil, ownSnapshots{}, admin.Errorf(admin.ErrInvalid, "the cluster's repository is %s, not %s", actual, location)
	}
	store, err := c.openRepository(ctx)
	if err != nil {
		return nil, ownSnapshots{}, err
	}
	own, err := c.listOwnSnapshots(ctx, store)
	return store, own, err
}

// resolveID returns the id that "latest" stands for, and refuses an id that is not among own.
func (c *coordinator) resolveID(own *ownSnapshots, id string) (string, error) {
	switch {
	case id == repository.Latest && len(own.complete) > 0:
		return own.complete[len(own.complete)-1].ID, nil
	case slices.Contains(own.listIDs(), id):
		return id, nil
	case getAttemptNumber(id) != 0 && !c.isOwnID(id):
		return "", admin.Errorf(admin.ErrInvalid, "snapshot %s belongs to another cluster, and only that cluster can delete or hold it", id)
	default:
		return "", admin.Errorf(admin.ErrNotFound, "this cluster has no snapshot %.100q; see `stillpoint snapshot list`", id)
	}
}

func (c *coordinator) deleteSnapshots(ctx context.Context, request DeleteRequest) (DeleteResponse, error) {
	store, own, err := c.openListing(ctx, request.Repository)
	if err != nil {
		return DeleteResponse{}, err
	}
	header := c.getHeader()
	ids := make([]string, 0, len(request.IDs))
	for _, id := range request.IDs {
		if !header.IsBeingDeleted(id) {
			if id, err = c.resolveID(&own, id); err != nil {
				return DeleteResponse{}, err
			}
		}
		if header.IsHeld(id) {
			return DeleteResponse{}, admin.Errorf(admin.ErrConflict, "snapshot %s has a hold; see `stillpoint snapshot hold`", id)
		}
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return c.deleteAndReport(ctx, store, &own, ids, "deleted by "+admin.GetUserName(ctx), request.IsDryRun)
}

func (c *coordinator) prune(ctx context.Context, request PruneRequest) (DeleteResponse, error) {
	c.pruneMutex.Lock()
	defer c.pruneMutex.Unlock()
	store, own, err := c.openListing(ctx, request.Repository)
	if err != nil {
		return DeleteResponse{}, err
	}
	header := c.getHeader()
	if request.Retention != nil {
		if err := request.Retention.Validate(); err != nil {
			return DeleteResponse{}, admin.Errorf(admin.ErrInvalid, "%v", err)
		}
		header.Settings.Retention = *request.Retention
	}
	return c.deleteAndReport(ctx, store, &own, selectExpired(&own, &header), retentionReason, request.IsDryRun)
}

// applyRetention runs after each snapshot. It does nothing while another prune is running.
func (c *coordinator) applyRetention() error {
	if !c.pruneMutex.TryLock() {
		return nil
	}
	defer c.pruneMutex.Unlock()
	ctx, cancel := context.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	_, own, err := c.openListing(ctx, "")
	if err != nil {
		return err
	}
	if ids := selectExpired(&own, new(c.getHeader())); len(ids) > 0 {
		c.config.Logger.Info("deleting expired snapshots", "count", len(ids), "oldest", ids[0], "newest", ids[len(ids)-1])
		return c.deleteAndWait(ctx, c.manager.DeleteUnheld, ids, retentionReason)
	}
	return nil
}

func selectExpired(own *ownSnapshots, header *catalog.Header) []string {
	snapshots := make([]catalog.Published, len(own.complete))
	for index, manifest := range own.complete {
		snapshots[index] = catalog.Published{ID: manifest.ID, CutTime: manifest.CutTime}
	}
	return header.SelectExpired(snapshots)
}

func (c *coordinator) deleteAndReport(ctx context.Context, store *repository.Repository, own *ownSnapshots, ids []string, reason string, isDryRun bool) (DeleteResponse, error) {
	isDeleted := make(map[string]bool, len(ids))
	for _, id := range ids {
		isDeleted[id] = true
	}
	removeDeleted := func(ids []string) []string {
		return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return isDeleted[id] })
	}
	response := DeleteResponse{IsDryRun: isDryRun, DeletedIDs: ids, DamagedIDs: removeDeleted(own.damagedIDs)}
	allIDs := own.listIDs()
	if len(allIDs) > 0 {
		garbage, err := findGarbage(ctx, store, c.clusterID, removeDeleted(allIDs), getAttemptNumber(allIDs[len(allIDs)-1])+1)
		if err != nil {
			return DeleteResponse{}, err
		}
		for _, object := range garbage {
			response.FreedBytes += object.Size
		}
	}
	if isDryRun {
		return response, nil
	}
	return response, c.deleteAndWait(ctx, c.manager.Delete, ids, reason)
}

// deleteAndWait records the deletions in the catalog and waits for the sweep. Once a batch is
// recorded, this coordinator or a successor finishes it, whatever happens to the caller.
func (c *coordinator) deleteAndWait(ctx context.Context, record func(catalog.Clock, []string, string) ([]catalog.Action, error), ids []string, reason string) error {
	for isFirst := true; isFirst || len(ids) > 0; isFirst = false {
		batch := ids[:min(len(ids), deletionBatchSize)]
		ids = ids[len(batch):]
		if _, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			c.sweepError = nil
			return record(now, batch, reason)
		}); err != nil {
			return err
		}
		var sweepError error
		if err := c.waitUntil(ctx, func() bool {
			header := c.manager.GetHeader()
			sweepError = c.sweepError
			return sweepError != nil || !header.NeedsSweep && !slices.ContainsFunc(batch, header.IsBeingDeleted)
		}); err != nil {
			return err
		}
		if sweepError != nil {
			return fmt.Errorf("the deletion is recorded, and the coordinator keeps retrying it: %w", sweepError)
		}
	}
	return nil
}
