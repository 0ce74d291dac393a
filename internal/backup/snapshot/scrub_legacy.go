package snapshot

import (
	"context"
	"errors"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Release 0.1 recorded neither its snapshots nor its former signing keys. A manifest without a trusted signature
// may therefore be authentic. The scrub checks its objects, but retention does not rely on its cut time.

// readLegacyManifest returns the manifest of a snapshot whose hash the catalog lacks. The manifest is zero if a
// deletion record has replaced it.
func (s *scrubber) readLegacyManifest(ctx context.Context, id string) (manifest repository.Manifest, isUntrusted bool, err error) {
	verified, err := s.openVerifiedRepository(ctx, s.target.Repository)
	if err != nil {
		return manifest, false, err
	}
	defer func() { _ = verified.Close() }()
	manifest, err = verified.ReadFailedManifest(ctx, id)
	if errors.Is(err, repository.ErrBadSignature) {
		isUntrusted = true
		manifest, err = s.store.ReadFailedManifest(ctx, id)
	}
	if errors.Is(err, repository.ErrNotFound) {
		if isDeleted, err := s.store.IsDeleted(ctx, id); isDeleted || err != nil {
			return manifest, true, err
		}
	}
	return manifest, isUntrusted, err
}

// addForgottenSnapshots adds to the catalog each snapshot of release 0.1 whose manifest was absent during the upgrade.
func (s *scrubber) addForgottenSnapshots(ctx context.Context) error {
	if !s.isFull {
		return nil
	}
	ids, err := s.store.ListFormat1Manifests(ctx, s.target.Series)
	if err != nil {
		return err
	}
	stored := s.getCatalog()
	for _, id := range ids {
		if _, isKnown := stored.FindSnapshot(id); isKnown || stored.IsBeingDeleted(id) {
			continue
		}
		isDeleted, err := s.store.IsDeleted(ctx, id)
		if err == nil && !isDeleted {
			err = s.markUntrusted(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *scrubber) markUntrusted(ctx context.Context, id string) error {
	_, readErr := s.store.ReadManifest(ctx, id)
	isMarkedFailed := errors.Is(readErr, repository.ErrFailed)
	if readErr != nil && !isMarkedFailed && !repository.IsDamage(readErr) {
		return readErr
	}
	_, err := s.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return s.manager.MarkUntrusted(now, id, isMarkedFailed), nil
	})
	return err
}
