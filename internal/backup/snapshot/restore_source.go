package snapshot

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// isOwnSource reports whether the cut id at location belongs to the series and the repository of header.
func isOwnSource(header *catalog.Header, location, id string) bool {
	return strings.HasPrefix(id, header.Series+"-") && repository.IsSameLocation(location, header.Repository)
}

// CheckRestoreSource fails if this cluster has found damage in the cut id at location, which the repository may not
// record yet. It works only on the coordinator.
func (s *Service) CheckRestoreSource(ctx context.Context, location, id string, cutTime time.Time) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		stored := c.getCatalog()
		if !isOwnSource(&stored.Header, location, id) {
			return struct{}{}, nil
		}
		if parent := c.damagedParent.Load(); parent != nil && parent.id == id && stored.Staged.Generation != 0 {
			return struct{}{}, fmt.Errorf("%s is damaged: %w", id, parent.err)
		}
		return struct{}{}, checkCutIntact(&stored, repository.Manifest{ID: id, CutTime: cutTime})
	})
	return err
}

// checkCutIntact fails if stored records damage of cut.
func checkCutIntact(stored *catalog.Catalog, cut repository.Manifest) error {
	if snapshot, isSnapshot := stored.FindSnapshot(cut.ID); snapshot.HasLostData() {
		return fmt.Errorf("%s: %w, because the scrub has found damage", cut.ID, repository.ErrFailed)
	} else if isSnapshot {
		return nil
	}
	return checkPointIntact(&stored.Header, cut)
}

// checkPointIntact fails if point is in a damaged period of header, published or not.
func checkPointIntact(header *catalog.Header, point repository.Manifest) error {
	head, err := repository.DecodeStatement(header.Head.Encoded)
	if err != nil {
		return err
	}
	damaged := head.DamagedPoints
	for _, event := range listUnpublishedEvents(header) {
		damaged = append(damaged, event.Gaps...)
	}
	return repository.CheckPointIntact(point, damaged)
}

// ReadStatementHash is repository.Repository.ReadStatementHash for a cut of this cluster, with the keys that it trusts.
// It works only on the coordinator.
func (s *Service) ReadStatementHash(ctx context.Context, cut repository.Manifest) (repository.Hash, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (repository.Hash, error) {
		store, err := c.openVerifiedRepository(ctx, c.getHeader().Repository)
		if err != nil {
			return repository.Hash{}, err
		}
		defer func() { _ = store.Close() }()
		return store.ReadStatementHash(ctx, cut)
	})
}
