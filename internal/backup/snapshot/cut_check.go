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

// These bound the checks of a new cut. The scrub covers what they have no time for.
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
	// maxAwaitedTableBytes is the size of the shard tables of about 8,000 pieces.
	maxAwaitedTableBytes = 512 << 10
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

// checkScope limits a check. duration and timeout limit its reads.
type checkScope struct {
	duration, timeout time.Duration
	// maxNodeCount, unless 0, limits the nodes that read.
	maxNodeCount int
	// listingCycle paces the listing of the packs. It is nil if a cut or a command waits for the check.
	listingCycle *dutyCycle
	// isAddedOnly selects the pieces that the cut has added to its chains.
	isAddedOnly bool
	// isShardSkipped, unless nil, selects chains whose pieces are not read. It gets repository.ParentShard for those of an ancestor.
	isShardSkipped func(base.ShardID) bool
	// intactKeys has pieces that are not read again, and the check adds those that it finds intact. It is nil
	// for the last check of a cut, which leaves the rest to the scrub.
	intactKeys map[pieceKey]bool
}

var fullCheckScope = checkScope{duration: pieceCheckDuration, timeout: pieceCheckTimeout}

// checkResult is the outcome of inspectCut. err can prove the damage of a shard table.
type checkResult struct {
	damage cutDamage
	err    error
	// isFinished is false if the check has run out of time, or has met an error that proves nothing.
	isFinished bool
	// failingPaths lists the objects whose reads still failed at pieceCheckTimeout.
	failingPaths []string
}

func (r *checkResult) hasDamage() bool { return r.damage.paths != nil || repository.IsDamage(r.err) }

// inspectCut lists the packs of manifest, and has the nodes read its pieces. It changes nothing.
func (c *coordinator) inspectCut(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope) checkResult {
	store = cacheSmallTables(store, manifest)
	var listed checkResult
	var listing sync.WaitGroup
	startTime := time.Now()
	listing.Go(func() {
		listed.damage, listed.isFinished, listed.err = findMissingPacksInTime(ctx, store, manifest, scope, scope.timeout)
	})
	result := c.findCorruptPacksInTime(ctx, store, manifest, scope)
	listing.Wait()
	if listed.hasDamage() {
		result = listed
	}
	result.isFinished = result.isFinished && listed.isFinished && listed.err == nil
	if time.Since(startTime) >= pieceCheckTimeout { // Otherwise each failed read of this check has had its verdict.
		result.failingPaths = store.ListFailingObjects(startTime)
	}
	return result
}

// checkCutObjects returns an error for which repository.IsDamage is true if manifest needs a lost or corrupt
// object. It asks for a scrub of that object, and passes the shards with damaged packs to onDamage, unless that is nil.
// A new cut waits for the scrub of an object whose reads still fail at the end of the check.
func (c *coordinator) checkCutObjects(ctx context.Context, store *repository.Repository, manifest repository.Manifest, onDamage func(map[base.ShardID]bool)) error {
	result := c.inspectCut(ctx, store, manifest, fullCheckScope)
	if err := c.handleCutDamage(ctx, store, result.damage, result.err, onDamage); err != nil || len(result.failingPaths) == 0 {
		return err
	}
	if err := c.addSuspectedPaths(ctx, result.failingPaths); err != nil {
		return err
	}
	if onDamage == nil {
		return fmt.Errorf("reads of %s fail; repeat the command when the scrub has judged that object", result.failingPaths[0])
	}
	return c.waitForClearedChains(ctx)
}

// hasLargeTables reports whether manifest has so many pieces that no cut waits for a check of all of them.
func hasLargeTables(manifest repository.Manifest) bool {
	var byteCount int64
	for _, table := range listNeededTables(manifest) {
		byteCount += table.Size
	}
	return byteCount > maxAwaitedTableBytes
}

// cacheSmallTables returns a client for one check of manifest. It reads all small tables in one round trip, and only once.
func cacheSmallTables(store *repository.Repository, manifest repository.Manifest) *repository.Repository {
	if hasLargeTables(manifest) {
		return store
	}
	return store.WithCache(2 * maxAwaitedTableBytes)
}

// listNeededTables returns the shard tables of manifest and of its ancestors.
func listNeededTables(manifest repository.Manifest) (tables []repository.TableReference) {
	for cut := &manifest; cut != nil; cut = cut.Parent {
		tables = append(tables, cut.Tables...)
	}
	return tables
}

// checkPointObjects is checkCutObjects for a recovery point. It reads no pack, and does nothing until a check is due.
// A point with large tables does not wait for the result.
func (c *coordinator) checkPointObjects(ctx context.Context, store *repository.Repository, manifest repository.Manifest) error {
	startTime := c.getMonotonicTime()
	if c.isPresenceCheckSlow.Load() || int64(startTime) < c.pointCheckTime.Load() {
		return nil
	}
	if !hasLargeTables(manifest) {
		return c.checkPacksOfPoint(ctx, store, manifest, checkScope{}, c.resetChains)
	}
	c.pointCheckTime.Store(int64(startTime + scrubCheckInterval))
	go func() {
		c.logFailure("a recovery point needs a lost object", c.checkPacksOfPoint(c.ctx, store, manifest, checkScope{listingCycle: c.newBackgroundDutyCycle()}, nil))
	}()
	return nil
}

// checkPacksOfPoint is the check of checkPointObjects. It sets the time of the next one.
func (c *coordinator) checkPacksOfPoint(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope, onDamage func(map[base.ShardID]bool)) error {
	startTime := c.getMonotonicTime()
	missing, isComplete, err := findMissingPacksInTime(ctx, cacheSmallTables(store, manifest), manifest, scope, maxPresenceCheckDuration)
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
	return c.handleCutDamage(ctx, store, missing, err, onDamage)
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
	visitChains := store.VisitNeededChains
	if scope.isAddedOnly {
		visitChains = store.VisitAddedPieces
	}
	err = visitChains(ctx, manifest, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			shardsByPack[piece.Pack], isListed[piece.Pack.SnapshotID] = append(shardsByPack[piece.Pack], shard.ID), true
		}
		return scope.listingCycle.pauseIfDue(ctx)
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
func (c *coordinator) findCorruptPacksInTime(ctx context.Context, store *repository.Repository, manifest repository.Manifest, scope checkScope) (result checkResult) {
	header, startTime := c.getHeader(), time.Now()
	checkContext, cancel := context.WithTimeout(ctx, scope.timeout)
	defer cancel()
	checker := c.newPieceChecker(&header, true)
	maxPieceBytes := checker.batch.BytesPerSecond * int64(pieceCheckDuration/time.Second)
	if scope.maxNodeCount > 0 {
		checker.limitNodeCount(scope.maxNodeCount)
	}
	var intactKeys []pieceKey
	checker.onChecked = func(piece *repository.Piece, damage string) {
		if damage == "" && scope.intactKeys != nil {
			intactKeys = append(intactKeys, computePieceKey(piece))
		}
	}
	if c.hasPieceCheckTimedOut.Load() {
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
		if scope.isShardSkipped != nil && scope.isShardSkipped(ownerID) {
			return nil
		}
		for _, piece := range shard.Pieces {
			if scope.intactKeys[computePieceKey(&piece)] {
				continue
			}
			if time.Since(startTime) > scope.duration || ctx.Err() != nil {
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
	var err error
	if scope.isAddedOnly {
		err = store.VisitAddedPieces(checkContext, manifest, addShard)
	}
	first := base.ShardID(cmp.Or(c.checkedShardCount.Load(), rand.Int64())%int64(manifest.ShardCount) + 1)
	for cut := &manifest; cut != nil && err == nil && !scope.isAddedOnly; cut, isAncestor = cut.Parent, true {
		err = store.VisitShardRange(checkContext, *cut, first, base.ShardID(manifest.ShardCount), addShard)
		if err == nil && first > 1 {
			err = store.VisitShardRange(checkContext, *cut, 1, first-1, addShard)
		}
	}
	hasEndedEarly := errors.Is(err, errPieceCheckEnded)
	if hasEndedEarly {
		err = nil
	}
	err = cmp.Or(err, checker.waitForBatches(checkContext))
	result.isFinished = err == nil && !hasEndedEarly
	hasTimedOut := err != nil && !repository.IsDamage(err) && time.Since(startTime) >= scope.timeout
	if hasTimedOut {
		err = ctx.Err()
	}
	if isLastCheck := scope.intactKeys == nil; isLastCheck {
		c.hasPieceCheckTimedOut.Store(hasTimedOut && scope.timeout == pieceCheckTimeout)
		if isPartial || hasEndedEarly || hasTimedOut {
			c.config.Logger.Info("the check of a new snapshot left some of its pieces to the scrub", "snapshot", manifest.ID, "checked_bytes", checker.checkedBytes)
		}
	} else if isPartial && c.hasPieceCheckTimedOut.Load() {
		result.isFinished = false // Only the last check lifts the lower limit.
	}
	for _, key := range intactKeys {
		scope.intactKeys[key] = true
	}
	for key, reason := range checker.damages {
		result.damage.addPack(owners[key].pack, reason, owners[key].shard)
	}
	result.err = err
	return result
}
