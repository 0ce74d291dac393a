package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// deletionBatchSize leaves room in the catalog for deletions that others request meanwhile.
const deletionBatchSize = catalog.MaxDeletionCount / 2

// waitForSnapshotList returns the catalog once it lists the snapshots, which after an upgrade takes a
// moment. location, unless it is empty, must be the cluster's repository.
func (c *coordinator) waitForSnapshotList(ctx context.Context, location string) (stored catalog.Catalog, err error) {
	if c.getHeader().Repository == "" {
		return stored, admin.Errorf(admin.ErrConflict, "%v", witness.ErrNoRepository)
	}
	if err := c.system.WaitForObservation(ctx); err != nil {
		return stored, err
	}
	if err := c.requireCurrentCatalog(ctx); err != nil {
		return stored, err
	}
	var repositoryErr error
	err = c.waitUntil(ctx, func() bool {
		stored, repositoryErr = c.manager.GetCatalog(), c.manager.GetRepositoryError()
		return stored.Head.Number > 0 || repositoryErr != nil
	})
	switch {
	case err != nil:
		return stored, err
	case location != "" && !repository.IsSameLocation(location, stored.Repository):
		return stored, admin.Errorf(admin.ErrInvalid, "the cluster's repository is %s, not %s", stored.Repository, location)
	case stored.Head.Number == 0:
		return stored, repositoryErr
	}
	return stored, nil
}

// resolveID returns the id that "latest" stands for, and refuses an id that is not a snapshot of stored.
func resolveID(stored *catalog.Catalog, id string) (string, error) {
	snapshot, isFound := stored.FindSnapshot(id)
	if id == repository.Latest {
		snapshot, isFound = stored.FindLatest()
		if partial, _ := stored.FindLatestPartial(); partial.Number > snapshot.Number {
			return "", admin.Errorf(admin.ErrConflict, "the newest snapshot, %s, is PARTIAL, and the last COMPLETE one is %s; choose one by its id", partial.ID, cmp.Or(snapshot.ID, "none"))
		}
	}
	switch series, _, err := repository.ParseID(id); {
	case isFound:
		return snapshot.ID, nil
	case stored.IsBeingDeleted(id):
		return id, nil
	case err == nil && series != stored.Series:
		return "", admin.Errorf(admin.ErrInvalid, "snapshot %s belongs to another cluster, or to a series that this one has left; if no cluster writes to that any more, see `stillpoint repository --help`", id)
	default:
		return "", admin.Errorf(admin.ErrNotFound, "this cluster has no snapshot %.100q; see `stillpoint snapshot list`", id)
	}
}

func (c *coordinator) deleteSnapshots(ctx context.Context, request DeleteRequest) (DeleteResponse, error) {
	if len(request.IDs) == 0 {
		return DeleteResponse{}, admin.Errorf(admin.ErrInvalid, "ids is required")
	}
	awaitedChecks := c.waitForPendingChecks(ctx) // The caller may rely on the newest snapshot being intact.
	stored, err := c.waitForSnapshotList(ctx, request.Repository)
	if err != nil {
		return DeleteResponse{}, err
	}
	if command, isKnown := stored.FindCommand(request.RequestID); isKnown {
		return c.deleteAndWait(ctx, request.RequestID, command.IDs, "")
	}
	ids := make([]string, 0, len(request.IDs))
	for _, selector := range request.IDs {
		id, err := resolveID(&stored, selector)
		if repository.IsScheduledSelector(selector) {
			id, _, err = c.resolveCut(ctx, &stored, selector)
		}
		switch {
		case err != nil:
			return DeleteResponse{}, err
		case stored.IsHeld(id):
			return DeleteResponse{}, admin.Errorf(admin.ErrConflict, "snapshot %s has a hold; see `stillpoint snapshot hold`", id)
		case !slices.Contains(ids, id):
			ids = append(ids, id)
		}
	}
	failedIDs := stored.ListRecentCheckFailures(awaitedChecks)
	if len(failedIDs) > 0 && slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(failedIDs, id) }) {
		return DeleteResponse{}, admin.Errorf(admin.ErrConflict, "nothing was deleted, because the reread of the new snapshot %s has met damage; "+
			"repeat the command when `stillpoint snapshot history` shows an intact snapshot", failedIDs[0])
	}
	if request.IsDryRun {
		return c.planDeletion(ctx, &stored, ids)
	}
	return c.deleteAndWait(ctx, request.RequestID, ids, "deleted by "+admin.GetUserName(ctx))
}

func (c *coordinator) prune(ctx context.Context, request PruneRequest) (DeleteResponse, error) {
	c.waitForPendingChecks(ctx)
	stored, err := c.waitForSnapshotList(ctx, request.Repository)
	if err != nil {
		return DeleteResponse{}, err
	}
	if stored.MayLackPartialFlags {
		return DeleteResponse{}, admin.Errorf(admin.ErrUnavailable, "the coordinator has not read the manifests from before the upgrade yet")
	}
	retention := stored.Settings.Retention
	assignIfSet(&retention, request.Retention)
	if err := retention.Validate(); err != nil {
		return DeleteResponse{}, admin.Errorf(admin.ErrInvalid, "%v", err)
	}
	if request.IsDryRun {
		return c.planDeletion(ctx, &stored, stored.SelectExpired(retention))
	}
	if err := c.expirePoints(ctx); err != nil {
		return DeleteResponse{}, err
	}
	total := DeleteResponse{DeletedIDs: []string{}}
	for batchIndex := 0; ; batchIndex++ {
		ids, requestID := new(c.getCatalog()).SelectExpired(retention), request.RequestID
		if requestID != "" {
			requestID = fmt.Sprint(requestID, "/", batchIndex)
		}
		batch, err := c.deleteAndWait(ctx, requestID, ids[:min(len(ids), deletionBatchSize)], catalog.RetentionReason)
		total = DeleteResponse{DeletedIDs: append(total.DeletedIDs, batch.DeletedIDs...), FreedBytes: total.FreedBytes + batch.FreedBytes, DamagedIDs: batch.DamagedIDs}
		if err != nil || len(batch.DeletedIDs) < deletionBatchSize {
			return total, err
		}
	}
}

// expirePoints expires the recovery points before the window now, and not in the next batch.
func (c *coordinator) expirePoints(ctx context.Context) error {
	c.mutex.Lock()
	find := c.manager.PlanExpiry(c.readClock())
	c.mutex.Unlock()
	oldestNumber, err := c.findOldestNumber(find)
	if err != nil {
		return fmt.Errorf("check that objects can be deleted: %w", err)
	}
	_, err = c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return c.manager.ExpirePoints(now, find, oldestNumber), nil
	})
	return err
}

func (c *coordinator) planDeletion(ctx context.Context, stored *catalog.Catalog, ids []string) (DeleteResponse, error) {
	freedBytes, err := c.collect(ctx, stored.PlanCollection(ids), true)
	return DeleteResponse{IsDryRun: true, DeletedIDs: ids, FreedBytes: freedBytes, DamagedIDs: listDamagedIDs(stored, ids)}, err
}

func listDamagedIDs(stored *catalog.Catalog, deletedIDs []string) (ids []string) {
	for _, snapshot := range stored.Snapshots {
		if snapshot.HasLostData() && !slices.Contains(deletedIDs, snapshot.ID) {
			ids = append(ids, snapshot.ID)
		}
	}
	return ids
}

// deleteAndWait records the deletion of ids, unless requestID has recorded one, and waits for the
// collection. This coordinator or a successor finishes it, whatever happens to the caller.
func (c *coordinator) deleteAndWait(ctx context.Context, requestID string, ids []string, reason string) (DeleteResponse, error) {
	var initialFreedBytes int64
	command, err := c.runOnce(ctx, requestID, func(now catalog.Clock, result *catalog.Command) (err error) {
		result.IDs = ids
		_, err = c.manager.Delete(now, ids, admin.GetUserName(ctx), reason)
		return err
	}, func() { initialFreedBytes, c.collectionError = c.freedBytes, nil })
	if err != nil {
		return DeleteResponse{}, err
	}
	response := DeleteResponse{DeletedIDs: append([]string{}, command.IDs...)}
	var failure error
	var series string
	err = c.waitUntil(ctx, func() bool {
		stored := c.manager.GetCatalog()
		series = stored.Series
		response.FreedBytes, response.DamagedIDs = c.freedBytes-initialFreedBytes, listDamagedIDs(&stored, nil)
		failure = cmp.Or(c.collectionError, c.manager.GetRepositoryError())
		if errors.Is(failure, errLeftSeries) { // stored may not have the next series yet.
			failure = nil
		}
		return failure != nil || !stored.NeedsCollection && stored.Head.OldestNumber >= stored.Window.OldestNumber && !slices.ContainsFunc(command.IDs, stored.IsBeingDeleted)
	})
	if len(command.IDs) > 0 && !strings.HasPrefix(command.IDs[0], series+"-") {
		return DeleteResponse{}, admin.Errorf(admin.ErrConflict, "the cluster has left the series of snapshot %s, which may lack this deletion; see `stillpoint repository delete --help`", command.IDs[0])
	}
	if failure != nil {
		return response, fmt.Errorf("the deletion is recorded, and the coordinator keeps retrying it: %w", failure)
	}
	return response, err
}
