package snapshot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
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

// watchPartialFlags returns when the term ends. The adoption of missed statements can set MayLackPartialFlags during it.
func (c *coordinator) watchPartialFlags() {
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, func() bool { return c.manager.GetHeader().MayLackPartialFlags }) == nil {
		c.restorePartialFlags()
	}
}

// restorePartialFlags returns once the catalog knows which snapshots of earlier releases are PARTIAL or kept points, or the term ends.
func (c *coordinator) restorePartialFlags() {
	for delay := catalogRetryInterval; c.getHeader().MayLackPartialFlags; delay = min(2*delay, time.Minute) {
		flags, err := c.readSnapshotFlags()
		if err == nil {
			_, err = c.update(c.ctx, func(now catalog.Clock) ([]catalog.Action, error) { return c.manager.SetSnapshotFlags(now, flags), nil })
		}
		c.logFailure("retention waits until the manifests from before the upgrade have been read", err)
		if err != nil && syncutil.Sleep(c.ctx, delay) != nil {
			return
		}
	}
}

// findUnflaggedPoints returns once splitRuns has the recovery points that release 0.2.1 marked as partial, or the term ends.
func (c *coordinator) findUnflaggedPoints() {
	var splitRuns []repository.Run
	for delay := catalogRetryInterval; c.ctx.Err() == nil; delay = min(2*delay, time.Minute) {
		header := c.getHeader()
		head, _ := repository.DecodeStatement(header.Head.Encoded) // It was decoded when it was staged.
		if len(head.Runs) == 0 || c.system.GetTopology().CountsTransactionsFrom(head.Runs[0].First.CutTime) {
			return
		}
		if _, isExact := repository.ApplySplitRuns(head.Runs, splitRuns); splitRuns == nil || !isExact {
			store, err := c.openRepository(c.ctx, header.Repository)
			if err == nil {
				splitRuns, err = repository.NewSelector(store).SplitUnflaggedRuns(c.ctx, head)
			}
			c.logFailure("the recovery window may include PARTIAL points from before the upgrade", err)
		}
		if splitRuns != nil {
			c.mutex.Lock()
			c.splitRuns = splitRuns
			c.mutex.Unlock()
			if !splitRuns[len(splitRuns)-1].IsPartial { // Otherwise a COMPLETE point can still extend that run.
				return
			}
		}
		_ = syncutil.Sleep(c.ctx, delay)
	}
}

func (c *coordinator) readSnapshotFlags() (flags catalog.SnapshotFlags, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, collectionTimeout)
	defer cancel()
	header := c.getHeader()
	// The flags only keep other snapshots from being deleted, so they need no trusted signature.
	store, err := repository.Open(ctx, header.Repository, c.config.Keys.WithoutKeys())
	if err != nil {
		return flags, err
	}
	defer func() { _ = store.Close() }()
	if _, err := store.ListClusters(ctx, header.Series); err != nil {
		return flags, err // An unmounted repository would have an empty listing.
	}
	listing, err := store.ListSnapshots(ctx)
	for _, unreadable := range listing.SelectCluster(header.Series).Unreadable {
		if !repository.IsDamage(unreadable.Err) {
			return flags, unreadable.Err
		}
	}
	if decided, _ := repository.DecodeStatement(cmp.Or(header.Decision, &catalog.Decision{}).Encoded); decided.Manifest != nil {
		listing.Manifests = append(listing.Manifests, *decided.Manifest)
	}
	for _, event := range listUnpublishedEvents(&header) {
		if event.Point != nil {
			listing.Manifests = append(listing.Manifests, *event.Point)
		}
	}
	for _, manifest := range listing.Manifests {
		if manifest.IsPartial() {
			flags.PartialIDs = append(flags.PartialIDs, manifest.ID)
		}
		if manifest.Kind == repository.KindPoint {
			flags.KeptPointIDs = append(flags.KeptPointIDs, manifest.ID)
		}
	}
	return flags, err
}
