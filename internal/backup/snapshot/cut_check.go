package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// These bound the checks before a cut is decided. The scrub covers what they have no time for.
const (
	// maxPresenceCheckDuration bounds the listings that show that the packs of a recovery point exist. Those take
	// at most one part in pointCheckDivisor of the time, and there is one in each pointListingInterval on average.
	maxPresenceCheckDuration = time.Second
	pointCheckDivisor        = 10
	pointListingInterval     = 50 * time.Millisecond
	// billedListingInterval replaces pointListingInterval for S3, which bills a listing like an upload.
	billedListingInterval = 5 * time.Second
	// Together, the nodes may read a snapshot as fast as pieceCheckNodeCount nodes scrub, but each at most
	// maxPieceCheckSpeedup times as fast.
	pieceCheckNodeCount  = 128
	maxPieceCheckSpeedup = 16
	// Nodes get further pieces to read for pieceCheckDuration, and all reads and listings end after pieceCheckTimeout.
	pieceCheckDuration = 3 * time.Second
	pieceCheckTimeout  = 8 * time.Second
	// safetyCheckTimeout replaces both for a safety snapshot.
	safetyCheckTimeout = 2 * time.Second
	// The coordinator also reads the batch of a node that is pieceCheckNodeTimeout later than the scrub's rate explains.
	pieceCheckNodeTimeout    = 2 * time.Second
	pieceCheckBatchBytes     = 16 << 20
	pieceCheckBatchPackCount = 256
	// The check ends when an overloaded repository has refused one of its reads pieceCheckTryCount times.
	pieceCheckTryCount = 3
)

var errPieceCheckEnded = errors.New("the check has no time for further shards")

// cutDamage lists the packs of a cut that cannot be used, and the shards whose chains need them.
type cutDamage struct {
	paths  []string
	shards map[base.ShardID]bool
	reason string
	// listingCount is the number of listings that findMissingPacks has made.
	listingCount int
}

func (d *cutDamage) addPack(pack repository.Pack, reason string, shards ...base.ShardID) {
	if d.shards == nil {
		d.shards = map[base.ShardID]bool{}
	}
	d.paths, d.reason = append(d.paths, pack.GetPath()), reason
	for _, shard := range shards {
		d.shards[shard] = true
	}
}

// checkCutObjects returns an error for which repository.IsDamage is true if manifest needs a lost or corrupt
// object. It asks for a scrub of that object, and passes the shards with damaged packs to onDamage, unless that is nil.
// A new cut waits for the scrub of an object whose reads still fail at the end of the check.
func (c *coordinator) checkCutObjects(ctx context.Context, store *repository.Repository, manifest repository.Manifest, onDamage func(map[base.ShardID]bool)) error {
	scope := checkScope{duration: pieceCheckDuration, timeout: pieceCheckTimeout}
	if manifest.Kind == repository.KindSafety && onDamage != nil {
		// Clients are refused meanwhile, and the restore has the whole snapshot read before the replaced data is erased.
		scope.duration, scope.timeout = safetyCheckTimeout, safetyCheckTimeout
		_, scope.afterNumber, _ = repository.ParseID(c.getHeader().Head.Cut.ID) // It is 0 without a cut.
	}
	return c.checkObjectsInScope(ctx, store, manifest, scope, onDamage)
}

// checkScope limits a check to the packs of the uploads after afterNumber. duration and timeout limit its reads.
type checkScope struct {
	afterNumber       uint64
	duration, timeout time.Duration
}

func (s checkScope) hasPack(pack repository.Pack) bool {
	_, number, err := repository.ParseID(pack.SnapshotID)
	return err != nil || number > s.afterNumber
}

func (c *coordinator) checkObjectsInScope(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope, onDamage func(map[base.ShardID]bool)) error {
	var missing cutDamage
	var listErr error
	var listing sync.WaitGroup
	startTime := time.Now()
	listing.Go(func() { missing, _, listErr = findMissingPacksInTime(ctx, store, manifest, scope, scope.timeout) })
	damage, err := c.findCorruptPacksInTime(ctx, store, manifest, scope)
	listing.Wait()
	if repository.IsDamage(listErr) || missing.paths != nil {
		damage, err = missing, listErr
	}
	var failingPaths []string
	if time.Since(startTime) >= pieceCheckTimeout { // Otherwise each failed read of this check has had its verdict.
		failingPaths = store.ListFailingObjects(startTime)
	}
	if err := c.handleCutDamage(ctx, store, damage, err, onDamage); err != nil || len(failingPaths) == 0 {
		return err
	}
	if err := c.addSuspectedPaths(ctx, failingPaths); err != nil {
		return err
	}
	if onDamage == nil {
		return fmt.Errorf("reads of %s fail; repeat the command when the scrub has judged that object", failingPaths[0])
	}
	return c.waitForClearedChains(ctx)
}

// checkPointObjects is checkCutObjects for a recovery point. It reads no pack, and does nothing until a check is due.
func (c *coordinator) checkPointObjects(ctx context.Context, store *repository.Repository, manifest repository.Manifest) error {
	startTime := c.getMonotonicTime()
	if c.isPresenceCheckSlow.Load() || int64(startTime) < c.pointCheckTime.Load() {
		return nil
	}
	missing, isComplete, err := findMissingPacksInTime(ctx, store, manifest, checkScope{}, maxPresenceCheckDuration)
	listingInterval := pointListingInterval
	if driver.IsS3(c.getHeader().Repository) {
		listingInterval = billedListingInterval
	}
	delay := max(pointCheckDivisor*(c.getMonotonicTime()-startTime), time.Duration(missing.listingCount)*listingInterval)
	switch {
	case !isComplete:
		delay = scrubCheckInterval
	case err != nil || missing.paths != nil:
		delay = 0
	}
	c.pointCheckTime.Store(int64(startTime + delay))
	return c.handleCutDamage(ctx, store, missing, err, c.resetChains)
}

// handleCutDamage acts on the result of a check, as checkCutObjects describes.
func (c *coordinator) handleCutDamage(ctx context.Context, store *repository.Repository, damage cutDamage, err error, onDamage func(map[base.ShardID]bool)) error {
	if damage.paths == nil && !repository.IsDamage(err) {
		c.logFailure("the check of a cut was interrupted, and leaves the rest to the scrub", err)
		return ctx.Err()
	}
	header := c.getHeader()
	if err := store.CheckSequence(ctx, header.Series, header.Head.Number); err != nil {
		return err
	}
	if damage.paths == nil {
		return errors.Join(fmt.Errorf("%w: %w", repository.ErrChainDamaged, err), c.addSuspectedPaths(ctx, repository.ListNamedObjects(err.Error(), header.Series)))
	}
	if err := c.addSuspectedPaths(ctx, damage.paths); err != nil {
		return err
	}
	if onDamage != nil {
		onDamage(damage.shards)
	}
	if len(damage.shards) == 0 {
		return fmt.Errorf("%s: %w", damage.reason, base.ErrCorrupt)
	}
	return fmt.Errorf("%d shards need damaged packs: %s: %w", len(damage.shards), damage.reason, base.ErrCorrupt)
}

func findMissingPacksInTime(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope, timeout time.Duration) (_ cutDamage, isComplete bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	damage, err := findMissingPacks(ctx, store, manifest, scope)
	if ctx.Err() != nil {
		return cutDamage{}, false, nil
	}
	return damage, true, err
}

// findMissingPacks uses listings alone.
func findMissingPacks(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope) (damage cutDamage, err error) {
	shardsByPack, isListed := map[repository.Pack][]base.ShardID{}, map[string]bool{}
	err = store.VisitNeededChains(ctx, manifest, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			if scope.hasPack(piece.Pack) {
				shardsByPack[piece.Pack], isListed[piece.Pack.SnapshotID] = append(shardsByPack[piece.Pack], shard.ID), true
			}
		}
		return nil
	})
	if err != nil {
		return damage, err
	}
	damage.listingCount = len(isListed)
	packs, err := repository.NewPackChecker(store).FindMissingPacks(ctx, slices.Collect(maps.Keys(shardsByPack)))
	for _, pack := range packs {
		damage.addPack(pack, "the repository lacks "+pack.GetPath(), shardsByPack[pack]...)
	}
	return damage, err
}

// findCorruptPacksInTime has the nodes read the pieces of manifest. It starts with the shard at which the previous
// check ran out of time, and skips a piece that one node cannot read in time. After a timeout it skips
// all that take long at the scrub's rate, so that a slow repository still has its small pieces checked.
func (c *coordinator) findCorruptPacksInTime(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope) (damage cutDamage, err error) {
	header, startTime := c.getHeader(), time.Now()
	checkContext, cancel := context.WithTimeout(ctx, scope.timeout)
	defer cancel()
	checker := c.newPieceChecker(&header, true)
	maxPieceBytes := checker.batch.BytesPerSecond * int64(pieceCheckDuration/time.Second)
	if c.hasPieceCheckTimedOut.Swap(false) {
		maxPieceBytes = header.Settings.ScrubBytesPerSecond * int64(pieceCheckDuration/time.Second)
	}
	type owner struct {
		pack  repository.Pack
		shard base.ShardID
	}
	owners, isPartial := map[pieceKey]owner{}, false
	isAncestor := false
	addShard := func(shard repository.Shard) error {
		ownerID := shard.ID
		if isAncestor {
			ownerID = repository.ParentShard
		}
		for _, piece := range shard.Pieces {
			if !scope.hasPack(piece.Pack) {
				continue
			}
			if time.Since(startTime) > scope.duration {
				c.checkedShardCount.Store(int64(shard.ID))
				return errPieceCheckEnded
			}
			if piece.Length > maxPieceBytes {
				isPartial = true
				continue
			}
			owners[computePieceKey(&piece)] = owner{piece.Pack, ownerID}
			if err := checker.addPiece(checkContext, piece); err != nil {
				c.checkedShardCount.Store(int64(shard.ID))
				return err
			}
		}
		return nil
	}
	first := base.ShardID(cmp.Or(c.checkedShardCount.Load(), rand.Int64())%int64(manifest.ShardCount) + 1)
	for cut := &manifest; cut != nil && err == nil; cut, isAncestor = cut.Parent, true {
		err = store.VisitShardRange(checkContext, *cut, first, base.ShardID(manifest.ShardCount), addShard)
		if err == nil && first > 1 {
			err = store.VisitShardRange(checkContext, *cut, 1, first-1, addShard)
		}
	}
	if errors.Is(err, errPieceCheckEnded) {
		isPartial, err = true, nil
	}
	err = cmp.Or(err, checker.waitForBatches(checkContext))
	if err != nil && !repository.IsDamage(err) && time.Since(startTime) >= scope.timeout {
		isPartial, err = true, ctx.Err()
		c.hasPieceCheckTimedOut.Store(scope.timeout == pieceCheckTimeout)
	}
	if isPartial {
		c.config.Logger.Info("the check of a new snapshot left some of its pieces to the scrub", "snapshot", manifest.ID, "checked_bytes", checker.checkedBytes)
	}
	for key, reason := range checker.damages {
		damage.addPack(owners[key].pack, reason, owners[key].shard)
	}
	return damage, err
}
