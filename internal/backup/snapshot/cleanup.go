package snapshot

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	reclaimTimeout    = 45 * time.Second
	collectionTimeout = 6 * time.Hour
	// deletionCostDivisor converts the size of a deleted object into paced bytes. One coordinator
	// deletes what all nodes upload, and a deletion moves no data.
	deletionCostDivisor = 4096
)

func (c *coordinator) reclaimUploads(action catalog.Reclaim) error {
	ctx, cancel := context.WithTimeout(c.ctx, reclaimTimeout)
	defer cancel()
	store, err := c.openRepository(ctx, action.Repository)
	if err != nil {
		return err
	}
	if err := cmp.Or(c.system.CheckFence(), c.requireSeries(ctx, action.Series)); err != nil {
		return err
	}
	return repository.NewCollector(store).DeleteUploads(ctx, action.IDs)
}

// deleteTemporaryFiles follows a takeover. Only a directory has temporary files.
func (c *coordinator) deleteTemporaryFiles() error {
	header := c.getHeader()
	if !filepath.IsAbs(header.Repository) || header.LastNumber == 0 {
		return nil
	}
	store, err := c.openRepository(c.ctx, header.Repository)
	if err := cmp.Or(err, c.requireSeries(c.ctx, header.Series)); err != nil {
		return err
	}
	return repository.NewCollector(store).DeleteTemporaryFiles(c.ctx, header.Series, publicationWaitDuration)
}

func (c *coordinator) findOldestNumber(action catalog.FindExpired) (uint64, error) {
	ctx, cancel := context.WithTimeout(c.ctx, reclaimTimeout)
	defer cancel()
	store, head, err := c.openStatement(ctx, action.Target, action.Head)
	if err != nil {
		return 0, err
	}
	if err := store.CheckCluster(ctx, action.Series); err != nil {
		return 0, err
	}
	switch canDelete, err := repository.NewProber(store).CanDelete(repository.RequireCluster(ctx, action.Series)); {
	case err != nil:
		return 0, err
	case !canDelete:
		return 0, repository.ErrAccessDenied
	case head.Manifest == nil || len(head.Runs) == 0 && head.Manifest.SequenceNumber <= head.OldestNumber:
		return 0, nil // Another statement would only expire this one.
	}
	return repository.NewCollector(store).FindOldestNumber(ctx, head, action.Before)
}

func (c *coordinator) collect(ctx context.Context, action catalog.Collect, isDryRun bool) (freedBytes int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	store, head, err := c.openStatement(ctx, action.Target, action.Head)
	if err != nil {
		return 0, err
	}
	if err := cmp.Or(c.system.CheckFence(), c.requireSeries(ctx, action.Series)); err != nil {
		return 0, err
	}
	return repository.NewCollector(store).Collect(ctx, repository.Collection{Head: head, Retained: action.Retained, Deleted: action.Deleted, IsDryRun: isDryRun,
		Parents: action.Parents, UnusedParents: action.UnusedParents,
		Wait: func(ctx context.Context, byteCount int) error {
			if err := cmp.Or(fault.Inject(PointCoordinatorDelete), c.requireSeries(ctx, action.Series)); err != nil {
				return err
			}
			return c.config.Pacer.WaitForBytes(ctx, pace.PriorityScrub, byteCount/deletionCostDivisor)
		}})
}
