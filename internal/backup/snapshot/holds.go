package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

// holdPublicationTimeout includes a retry of a statement that has just failed.
const holdPublicationTimeout = 10 * time.Second

func (c *coordinator) handleAddHold(ctx context.Context, request HoldRequest) ([]catalog.Hold, error) {
	stored, err := c.waitForSnapshotList(ctx, "")
	if command, isKnown := stored.FindCommand(request.RequestID); isKnown {
		return c.confirmHold(ctx, &stored.Header, command.IDs...)
	} else if err != nil {
		return nil, err
	}
	id, point, err := c.resolveCut(ctx, &stored, request.ID)
	if err != nil {
		return nil, err
	}
	if _, isSnapshot := stored.FindSnapshot(id); point != nil && !isSnapshot {
		if err := c.checkHeldPoint(ctx, &stored.Header, *point); err != nil {
			return nil, err
		}
	}
	user := getUserName(ctx)
	_, err = c.runOnce(ctx, request.RequestID, func(now catalog.Clock, result *catalog.Command) (err error) {
		result.IDs = []string{id}
		hold := catalog.Hold{ID: id, Reason: request.Reason}
		if point != nil {
			_, err = c.manager.KeepPoint(now, *point, hold, user)
		} else {
			_, err = c.manager.AddUserHold(now, hold, user)
		}
		return err
	}, nil)
	if err != nil {
		return nil, err
	}
	return c.confirmHold(ctx, &stored.Header, id)
}

// confirmHold is waitForPublishedHolds, and fails if the pending check of a held snapshot finds damage, because its
// replacement has no hold. initial is the header at the start of the command.
func (c *coordinator) confirmHold(ctx context.Context, initial *catalog.Header, heldIDs ...string) ([]catalog.Hold, error) {
	if slices.ContainsFunc(heldIDs, initial.IsCheckPending) {
		c.waitForPendingChecks(ctx)
	}
	holds, err := c.waitForPublishedHolds(ctx, initial.Series)
	for _, id := range new(c.getCatalog()).ListRecentCheckFailures(initial.PendingChecks) {
		if err == nil && slices.Contains(heldIDs, id) {
			return nil, admin.Errorf(admin.ErrConflict, "snapshot %s has the hold, but its reread has met damage; "+
				"if `stillpoint snapshot history` shows it as FAILED, hold its replacement", id)
		}
	}
	return holds, err
}

// waitForPublishedHolds returns the holds once the history of series has every change of them. Only that
// protects a snapshot after the cluster has left the series, or is lost.
func (c *coordinator) waitForPublishedHolds(ctx context.Context, series string) ([]catalog.Hold, error) {
	ctx, cancel := context.WithTimeout(ctx, holdPublicationTimeout)
	defer cancel()
	var header catalog.Header
	var repositoryErr error
	err := c.waitUntil(ctx, func() bool {
		header, repositoryErr = c.manager.GetHeader(), c.manager.GetRepositoryError()
		return !slices.ContainsFunc(listUnpublishedEvents(&header), func(event repository.Event) bool {
			return event.Kind == repository.EventHold || event.Kind == repository.EventRelease
		})
	})
	switch {
	case header.Series != series:
		return nil, admin.Errorf(admin.ErrConflict, "the cluster has left series %s, which may lack this change; see `stillpoint repository hold --help`", series)
	case errors.Is(err, context.DeadlineExceeded):
		return nil, admin.Errorf(admin.ErrConflict, "the change applies in the cluster, but the repository has not recorded it; the coordinator keeps retrying, so repeat this command until it succeeds: %v", cmp.Or(repositoryErr, err))
	}
	return append([]catalog.Hold{}, header.Holds...), err
}

// resolveCut returns the id that selector stands for, and its manifest if it is not a snapshot yet.
func (c *coordinator) resolveCut(ctx context.Context, stored *catalog.Catalog, selector string) (string, *repository.Manifest, error) {
	id, snapshotErr := resolveID(stored, selector)
	if series, _, _ := repository.ParseID(selector); snapshotErr == nil || series != stored.Series && !repository.IsTimeSelector(selector) {
		return id, nil, snapshotErr
	}
	if err := repository.ValidateSelector(selector); err != nil {
		return "", nil, admin.Errorf(admin.ErrInvalid, "%v", err)
	}
	store, err := c.openVerifiedRepository(ctx, stored.Repository)
	if err != nil {
		return "", nil, err
	}
	defer func() { _ = store.Close() }()
	manifest, err := repository.NewSelector(store).ResolveUserSelector(ctx, selector, stored.Series)
	if err == nil {
		err = repository.NewSelector(store).CheckTimeIsCovered(ctx, selector, manifest)
	}
	if errors.Is(err, repository.ErrNotFound) {
		err = admin.Errorf(admin.ErrNotFound, "this cluster has no snapshot or recovery point %.100q: %v", selector, err)
	} else if errors.Is(err, repository.ErrTimeInGap) {
		err = admin.Errorf(admin.ErrConflict, "%v", err)
	}
	if err != nil {
		return "", nil, err
	}
	isDeleted, err := store.IsDeleted(ctx, manifest.ID)
	if isDeleted {
		err = admin.Errorf(admin.ErrConflict, "the cut at %s is snapshot %s, which has been deleted; choose another time", selector, manifest.ID)
	}
	return manifest.ID, &manifest, err
}

// checkHeldPoint refuses a point that would become a COMPLETE snapshot that cannot be restored.
func (c *coordinator) checkHeldPoint(ctx context.Context, header *catalog.Header, point repository.Manifest) error {
	store, err := c.openRepository(ctx, header.Repository)
	if err != nil {
		return err
	}
	err = checkPointIntact(header, point)
	if err == nil {
		err = c.checkCutObjects(ctx, store, point, nil)
	}
	if repository.IsDamage(err) {
		return admin.Errorf(admin.ErrConflict, "the recovery point cannot become a snapshot; choose another time: %v", err)
	}
	return err
}

// listUnpublishedEvents returns the events that the catalog has decided and the repository may lack.
func listUnpublishedEvents(header *catalog.Header) []repository.Event {
	if header.Decision == nil {
		return header.Events
	}
	decided, _ := repository.DecodeStatement(header.Decision.Encoded) // It was decoded when it was staged.
	return slices.Concat(decided.Events, header.Events)
}

func (c *coordinator) handleRemoveHold(ctx context.Context, request HoldRequest) ([]catalog.Hold, error) {
	if err := c.requireCurrentCatalog(ctx); err != nil {
		return nil, err
	}
	series := c.getHeader().Series
	_, err := c.runOnce(ctx, request.RequestID, func(now catalog.Clock, _ *catalog.Command) error {
		c.manager.RemoveUserHold(now, request.Hold, getUserName(ctx))
		return nil
	}, nil)
	if err != nil {
		return nil, err
	}
	holds, err := c.waitForPublishedHolds(ctx, series)
	if err == nil && request.RequiresRelease {
		err = c.checkReleaseRecorded(ctx, series, request.Hold)
	}
	return holds, err
}

// checkReleaseRecorded returns admin.ErrNotFound unless the history of series has a release of hold.
func (c *coordinator) checkReleaseRecorded(ctx context.Context, series string, hold catalog.Hold) error {
	ctx, cancel := context.WithTimeout(ctx, recordReadTimeout)
	defer cancel()
	store, err := c.openRepository(ctx, c.getHeader().Repository)
	if err != nil {
		return err
	}
	history, err := store.ReadHistory(ctx, series)
	if err != nil || slices.ContainsFunc(history.Events, func(event repository.Event) bool {
		return event.Kind == repository.EventRelease && event.Snapshot.ID == hold.ID && event.Reason == hold.Reason
	}) {
		return err
	}
	return admin.Errorf(admin.ErrNotFound, "snapshot %.100q has had no hold with the reason %.200q", hold.ID, hold.Reason)
}

// getUserName is never empty.
func getUserName(ctx context.Context) string { return cmp.Or(admin.GetUserName(ctx), "anonymous") }
