package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
)

// A restore has two cuts read in full: its source, on which later cuts build, and its safety snapshot, which becomes the
// only copy of the replaced data. That does not depend on the settings of the scrub.

const (
	// PointVerification is the fault point before each full read of a cut.
	PointVerification = "snapshot.verification"
	// PointSalvageVerification replaces it for a salvage copy.
	PointSalvageVerification = "snapshot.salvage_verification"

	verificationRetryInterval = time.Second
	// parentProgressTimeout is how long the reads of a parent may fail without progress, while the repository answers
	// other reads. The shards then upload new bases.
	parentProgressTimeout = 30 * time.Second
	// recordReadTimeout bounds the coordinator's read of a manifest, or of the next part of its tables.
	recordReadTimeout = time.Minute
	// The nodes' pacers alone limit a verification. A node that reads less than minVerifiedBytesPerSecond is late.
	maxVerifiedBytesPerSecond = 1 << 40
	minVerifiedBytesPerSecond = 4 << 20
)

// verifiedPieces has the pieces that were read intact since a restore began. Its cuts share most of theirs.
type verifiedPieces struct {
	// progressTime is the monotonic time at which the last piece was read intact.
	progressTime atomic.Int64
	// permit allows one verification at a time, and guards the fields below.
	permit *semaphore.Weighted
	// location is the repository in which the pieces were read.
	location string
	keys     map[pieceKey]struct{}
}

// damagedParent is a verdict that the scrub may not have recorded yet.
type damagedParent struct {
	id  string
	err error
}

func newVerifiedPieces() *verifiedPieces {
	return &verifiedPieces{permit: semaphore.NewWeighted(1), keys: map[pieceKey]struct{}{}}
}

// verifyCut has the nodes read each piece of manifest that verified lacks. It asks for a scrub of damaged objects, and
// then returns an error for which repository.IsDamage is true. Any other error is no verdict.
func (c *coordinator) verifyCut(ctx context.Context, verified *verifiedPieces, manifest repository.Manifest) error {
	if err := fault.Inject(PointVerification); err != nil {
		return err
	}
	if err := verified.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer verified.permit.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	header := c.getHeader()
	store, err := c.openRepository(ctx, header.Repository)
	if err != nil {
		return err
	}
	if verified.location != header.Repository {
		verified.location = header.Repository
		clear(verified.keys)
	}
	damage, err := c.readUnverifiedPieces(ctx, store, header.GetTarget(), manifest, verified)
	if damage.paths == nil && !repository.IsDamage(err) {
		return err
	}
	// The damage must reach the catalog even if the caller has stopped waiting.
	reportContext, cancelReport := context.WithTimeout(c.ctx, damageReportTimeout)
	defer cancelReport()
	return c.handleCutDamage(reportContext, store, damage, err, nil)
}

// readUnverifiedPieces has the nodes read the pieces of manifest that verified lacks, and adds the intact ones. store is
// the repository of target. Nothing else may use verified meanwhile.
func (c *coordinator) readUnverifiedPieces(ctx context.Context, store *repository.Repository, target catalog.Target, manifest repository.Manifest, verified *verifiedPieces) (cutDamage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var damage cutDamage
	var intactKeys []pieceKey
	checker := c.newPieceChecker(new(c.getHeader()), true)
	checker.batch.Target = target
	checker.batch.BytesPerSecond, checker.scrubBytesPerSecond = maxVerifiedBytesPerSecond, minVerifiedBytesPerSecond
	checker.hasNoTryLimit, checker.readsWholeCut = true, true
	checker.onChecked = func(piece *repository.Piece, reason string) {
		if reason == "" {
			intactKeys = append(intactKeys, computePieceKey(piece))
			verified.progressTime.Store(int64(c.getMonotonicTime()))
		} else {
			damage.addPack(piece.Pack, reason)
		}
	}
	tableTimer := time.AfterFunc(recordReadTimeout, cancel)
	err := store.VisitNeededChains(ctx, manifest, func(shard repository.Shard) (err error) {
		tableTimer.Stop() // Each batch has its own timeout.
		defer tableTimer.Reset(recordReadTimeout)
		recordProgress(ctx, 0)
		for index := 0; index < len(shard.Pieces) && err == nil; index++ {
			if _, isVerified := verified.keys[computePieceKey(&shard.Pieces[index])]; !isVerified {
				err = checker.addPiece(ctx, shard.Pieces[index])
			}
		}
		return err
	})
	tableTimer.Stop()
	err = cmp.Or(err, checker.waitForBatches(ctx))
	for _, key := range intactKeys {
		verified.keys[key] = struct{}{}
	}
	return damage, cmp.Or(err, ctx.Err())
}

// verifyParents reads each restored cut on which later cuts would build. It returns when the term ends.
func (c *coordinator) verifyParents() {
	var parent *repository.Manifest
	var generation base.Generation
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, func() bool {
		parent, generation = new(c.manager.GetHeader()).GetUnverifiedParent()
		return parent != nil
	}) == nil {
		c.verifyParent(*parent, generation)
	}
}

// verifyParent records a verdict, unless the parent is no longer the next to verify.
func (c *coordinator) verifyParent(parent repository.Manifest, generation base.Generation) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = c.waitUntil(ctx, func() bool {
			_, nextGeneration := new(c.manager.GetHeader()).GetUnverifiedParent()
			return nextGeneration != generation
		})
	}()
	err := c.waitForParentVerdict(ctx, parent)
	if repository.IsDamage(err) {
		c.damagedParent.Store(&damagedParent{parent.ID, err})
		c.config.Logger.Error("the source of a restore is damaged, and no cut will build on it", "snapshot", parent.ID, "error", err)
	} else if err != nil && ctx.Err() != nil {
		return
	} else if err != nil {
		c.config.Logger.Error("the source of a restore is unreadable, and no cut will build on it", "snapshot", parent.ID, "error", err)
	}
	isIntact := err == nil
	_, err = c.update(c.ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return c.manager.RecordParentVerification(now, generation, isIntact), nil
	})
	if err != nil && ctx.Err() == nil {
		c.logFailure("cannot record the verification of the restored cut", err)
		_ = syncutil.Sleep(ctx, verificationRetryInterval)
	}
}

// waitForParentVerdict repeats verifyCut until it has a verdict, ctx ends or parentProgressTimeout expires. An outage of the whole
// repository restarts that timeout, because new bases would not help.
func (c *coordinator) waitForParentVerdict(ctx context.Context, parent repository.Manifest) error {
	for startTime := c.getMonotonicTime(); ; {
		verified := c.verified.Load()
		err := c.verifyCut(ctx, verified, parent)
		if err == nil || repository.IsDamage(err) || ctx.Err() != nil {
			return err
		}
		startTime = max(startTime, time.Duration(verified.progressTime.Load()))
		if !c.isRepositoryReadable(ctx) {
			startTime = c.getMonotonicTime()
		} else if c.getMonotonicTime()-startTime >= parentProgressTimeout {
			return fmt.Errorf("no piece could be read for %v: %w", parentProgressTimeout, err)
		}
		c.logFailure("cannot read the restored cut, so no later cut can build on it yet", err)
		_ = syncutil.Sleep(ctx, verificationRetryInterval)
	}
}

func (c *coordinator) isRepositoryReadable(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	header := c.getHeader()
	store, err := c.openRepository(ctx, header.Repository)
	return err == nil && store.CheckSequence(ctx, header.Series, header.Head.Number) == nil
}

// The remaining methods work only on the coordinator.

// WaitForParents returns once each restored cut on which later cuts would build has a verdict.
func (s *Service) WaitForParents(ctx context.Context) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		return struct{}{}, c.waitUntil(ctx, func() bool {
			parent, _ := new(c.manager.GetHeader()).GetUnverifiedParent()
			return parent == nil
		})
	})
	return err
}

// VerifyLatestCut reads the cut on which a safety snapshot will build. After an error for which repository.IsDamage is
// true, the next cut has new bases for the damaged shards.
func (s *Service) VerifyLatestCut(ctx context.Context) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		header := c.getHeader()
		store, head, err := c.openStatement(ctx, header.GetTarget(), header.Head)
		if err != nil || head.Manifest == nil || head.Manifest.Generation != c.system.GetTopology().Generation {
			return struct{}{}, err
		}
		// The listings find a lost pack even if the restore does not wait for the reads.
		missing, _, err := findMissingPacksInTime(ctx, store, *head.Manifest, checkScope{}, maxPresenceCheckDuration)
		reportContext, cancel := context.WithTimeout(ctx, damageReportTimeout)
		defer cancel()
		missingErr := c.handleCutDamage(reportContext, store, missing, err, nil)
		return struct{}{}, errors.Join(missingErr, c.verifyCut(ctx, c.verified.Load(), *head.Manifest))
	})
	return err
}

// VerifySafetySnapshot reads the snapshot id in full. It returns nil if that is intact, or if a user has deleted it. An error
// for which repository.IsDamage is true means that this cluster cannot restore it. Any other error is no verdict, as when
// the reads have made no progress for progressTimeout, unless that is 0.
func (s *Service) VerifySafetySnapshot(ctx context.Context, id string, progressTimeout time.Duration) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		verified := c.verified.Load()
		err := runWithProgressTimeout(ctx, progressTimeout, func(ctx context.Context) error { return c.verifySnapshot(ctx, verified, id) })
		if err == nil {
			c.verified.CompareAndSwap(verified, newVerifiedPieces()) // The keys of a large cut take much memory.
		}
		return struct{}{}, err
	})
	return err
}

// VerifySalvage reads the salvage copy id, which is a repository of its own at location, in full. Its errors are those of
// VerifySafetySnapshot.
func (s *Service) VerifySalvage(ctx context.Context, location, id string, progressTimeout time.Duration) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		return struct{}{}, runWithProgressTimeout(ctx, progressTimeout, func(ctx context.Context) error { return c.verifySalvage(ctx, location, id) })
	})
	return err
}

func (c *coordinator) verifySalvage(ctx context.Context, location, id string) error {
	if err := fault.Inject(PointSalvageVerification); err != nil {
		return err
	}
	store, err := c.openRepository(ctx, location)
	if err != nil {
		return err
	}
	series, _, _ := repository.ParseID(id) // ReadManifest checks it.
	manifest, err := store.ReadManifest(ctx, id)
	if err != nil {
		return err
	}
	recordProgress(ctx, 0)
	history, err := store.ReadHistory(ctx, series)
	if err != nil {
		return err
	}
	if head := history.Head.Manifest; len(history.Problems) > 0 || head == nil || head.GetLink() != manifest.GetLink() {
		return errors.Join(fmt.Errorf("the history does not end with snapshot %s: %w", id, base.ErrCorrupt), errors.Join(history.Problems...))
	}
	recordProgress(ctx, 0)
	return c.readAllPieces(ctx, store, location, manifest)
}

func (c *coordinator) verifySnapshot(ctx context.Context, verified *verifiedPieces, id string) error {
	stored := c.getCatalog()
	if !strings.HasPrefix(id, stored.Series+"-") {
		return c.verifyUnlistedSnapshot(ctx, &stored.Header, id)
	}
	snapshot, isListed := stored.FindSnapshot(id)
	if !isListed {
		return c.verifyUnlistedSnapshot(ctx, &stored.Header, id)
	}
	store, err := c.openRepository(ctx, stored.Repository)
	if err != nil {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, recordReadTimeout)
	defer cancel()
	manifest, err := store.ReadFailedManifest(readContext, id)
	if err == nil && manifest.GetLink() != snapshot.Link {
		err = fmt.Errorf("snapshots/%s.manifest has been replaced: %w", id, base.ErrCorrupt)
	}
	if repository.IsDamage(err) {
		err = c.handleCutDamage(readContext, store, cutDamage{}, err, nil)
	} else if err == nil {
		err = c.verifyCut(ctx, verified, manifest)
	}
	current := c.getCatalog()
	switch latest, isListed := current.FindSnapshot(id); {
	case current.Series != stored.Series:
		return fmt.Errorf("the series has changed during the verification of %s", id)
	case !isListed:
		return c.verifyUnlistedSnapshot(ctx, &current.Header, id)
	case err == nil && latest.HasLostData():
		return fmt.Errorf("the scrub has found damage in %s: %w", id, base.ErrCorrupt)
	default:
		return err
	}
}

// verifyUnlistedSnapshot reads the snapshot id in full, unless header or a deletion record shows that it was deleted. Its
// absence from the catalog does not, because a re-formed system group can have missed it.
func (c *coordinator) verifyUnlistedSnapshot(ctx context.Context, header *catalog.Header, id string) error {
	if header.IsBeingDeleted(id) {
		return nil
	}
	store, err := c.openRepository(ctx, header.Repository)
	if err != nil {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, recordReadTimeout)
	defer cancel()
	if isDeleted, err := store.IsDeleted(readContext, id); isDeleted || err != nil {
		return err
	}
	return c.verifySnapshotOfLeftSeries(ctx, header.Repository, id)
}

// verifySnapshotOfLeftSeries reads the snapshot id at location in full. It records no damage, because the catalog does
// not list id.
func (c *coordinator) verifySnapshotOfLeftSeries(ctx context.Context, location, id string) error {
	if err := fault.Inject(PointVerification); err != nil {
		return err
	}
	store, err := c.openRepository(ctx, location)
	if err != nil {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, recordReadTimeout)
	defer cancel()
	manifest, err := store.ReadManifest(readContext, id)
	if err != nil {
		return err
	}
	return c.readAllPieces(ctx, store, location, manifest)
}

// readAllPieces has the nodes read a cut that the catalog does not list. store is the repository at location.
func (c *coordinator) readAllPieces(ctx context.Context, store *repository.Repository, location string, manifest repository.Manifest) error {
	series, _, _ := repository.ParseID(manifest.ID) // ReadManifest has checked it.
	damage, err := c.readUnverifiedPieces(ctx, store, catalog.Target{Repository: location, Series: series}, manifest, newVerifiedPieces())
	if damage.paths != nil {
		return fmt.Errorf("%s: %w", damage.reason, base.ErrCorrupt)
	}
	return err
}
