package snapshot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// upgradeCatalog completes stored, which was decoded from the documents of version 0.1.
func upgradeCatalog(stored *catalog.Catalog, encodedHeader []byte) error {
	var legacy struct {
		Latest    struct{ ID string }
		Garbage   []string
		Deletions []struct{ ID string }
	}
	if err := json.Unmarshal(encodedHeader, &legacy); err != nil {
		return err
	}
	defaults, settings := catalog.NewDefaultSettings(), &stored.Settings
	settings.RecoveryInterval, settings.RecoveryWindow, settings.UsedSigningKeys = defaults.RecoveryInterval, defaults.RecoveryWindow, settings.SigningKeys
	if stored.LastNumber == 0 {
		return nil
	}
	stored.Upgrade = &catalog.Upgrade{LatestID: legacy.Latest.ID, FailedIDs: legacy.Garbage}
	for _, deletion := range legacy.Deletions {
		stored.Upgrade.DeletedIDs = append(stored.Upgrade.DeletedIDs, deletion.ID)
	}
	// Every node of that version has stopped, so the listing shows whether this decision was published.
	if last := len(stored.Attempts) - 1; last >= 0 && stored.Attempts[last].State == catalog.StateCommitting {
		stored.Attempts[last].State = catalog.StateRunning
	}
	return nil
}

// listLegacySnapshots also returns, as damaged, those that are unreadable, or that are held, the latest or a
// predecessor and not listed. Their objects stay.
func (c *coordinator) listLegacySnapshots(action catalog.ListLegacySnapshots) (snapshots []catalog.Snapshot, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, collectionTimeout)
	defer cancel()
	store, err := c.openVerifiedRepository(ctx, action.Repository)
	if err != nil {
		return nil, err
	}
	defer func() { _ = store.Close() }()
	if action.LatestID != "" {
		if _, err := store.ReadManifest(ctx, action.LatestID); errors.Is(err, repository.ErrEmpty) || errors.Is(err, driver.ErrNoDirectory) {
			return nil, fmt.Errorf("look for snapshot %s: %w", action.LatestID, err)
		}
	}
	listing, err := store.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	isKnown := map[string]bool{}
	add := func(snapshot catalog.Snapshot) {
		series, number, _ := repository.ParseID(snapshot.ID)
		if series == action.Series && !isKnown[snapshot.ID] {
			snapshot.Number, snapshot.IsLegacy, isKnown[snapshot.ID] = number, true, true
			snapshots = append(snapshots, snapshot)
		}
	}
	damagedIDs := listing.FailedIDs
	for _, manifest := range listing.Unreadable {
		if !repository.IsDamage(manifest.Err) && !errors.Is(manifest.Err, repository.ErrBadSignature) {
			return nil, manifest.Err
		}
		add(catalog.Snapshot{Link: repository.Link{ID: manifest.ID}, IsDamaged: true, IsUntrusted: errors.Is(manifest.Err, repository.ErrBadSignature)})
		damagedIDs = append(damagedIDs, manifest.ID)
	}
	// Recognizing a safety snapshot reads its tables, so only those that could be the latest are examined.
	isSafety := true
	for _, manifest := range slices.Backward(listing.SelectCluster(action.Series).Manifests) {
		snapshot := catalog.Snapshot{Link: manifest.GetLink(), CutTime: manifest.CutTime, Kind: manifest.GetSnapshotKind()}
		if isSafety {
			isSafety, err = repository.NewSelector(store).IsFormat1SafetySnapshot(ctx, manifest)
			if err != nil {
				return nil, err
			}
		}
		if isSafety {
			snapshot.Kind, snapshot.IsReplaced = repository.KindSafety, true
		}
		add(snapshot)
	}
	for _, hold := range c.getHeader().Holds {
		damagedIDs = append(damagedIDs, hold.ID)
	}
	missingIDs, err := store.FindMissingPredecessors(ctx, action.Series, append([]string{action.LatestID}, damagedIDs...))
	if err != nil {
		return nil, err
	}
	unverified, err := c.openRepository(ctx, action.Repository)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Concat(damagedIDs, missingIDs) {
		hasDeletionRecord, err := unverified.IsDeleted(ctx, id)
		if err != nil {
			return nil, err
		}
		add(catalog.Snapshot{Link: repository.Link{ID: id}, IsDamaged: true, IsUntrusted: hasDeletionRecord})
	}
	slices.SortFunc(snapshots, func(a, b catalog.Snapshot) int { return cmp.Compare(a.Number, b.Number) })
	return snapshots, nil
}
