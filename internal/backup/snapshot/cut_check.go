package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// These bound the checks before a cut becomes a snapshot. The scrub covers what they have no time for.
const (
	// maxPresenceCheckDuration bounds the listings that show that the packs exist.
	maxPresenceCheckDuration = time.Second
	// Nodes get further pieces to read for pieceCheckDuration, and all reads end after pieceCheckTimeout.
	pieceCheckDuration = 3 * time.Second
	pieceCheckTimeout  = 8 * time.Second
	// The coordinator reads the batch of a node that is pieceCheckNodeTimeout later than the scrub's rate explains.
	pieceCheckNodeTimeout = 2 * time.Second
	pieceCheckBatchBytes  = 16 << 20
	pieceCheckBatchLength = 256
)

var errPieceCheckEnded = errors.New("the check has no time for further shards")

// cutDamage lists the packs of a cut that cannot be used, and the shards whose chains need them.
type cutDamage struct {
	paths  []string
	shards map[base.ShardID]bool
	reason string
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
func (c *coordinator) checkCutObjects(ctx context.Context, store *repository.Repository, manifest repository.Manifest, onDamage func(map[base.ShardID]bool)) error {
	damage, err := c.findMissingPacksInTime(ctx, store, manifest)
	if err == nil && damage.paths == nil {
		damage, err = c.findCorruptPacksInTime(ctx, store, manifest)
	}
	if damage.paths == nil && !repository.IsDamage(err) {
		return err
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
	return fmt.Errorf("%d shards need damaged packs: %s: %w", len(damage.shards), damage.reason, base.ErrCorrupt)
}

func (c *coordinator) findMissingPacksInTime(ctx context.Context, store *repository.Repository, manifest repository.Manifest) (cutDamage, error) {
	if c.isPresenceCheckSlow.Load() {
		return cutDamage{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxPresenceCheckDuration)
	defer cancel()
	damage, err := findMissingPacks(ctx, store, manifest)
	if ctx.Err() != nil {
		c.isPresenceCheckSlow.Store(true)
		return cutDamage{}, nil
	}
	return damage, err
}

// findMissingPacks uses listings alone.
func findMissingPacks(ctx context.Context, store *repository.Repository, manifest repository.Manifest) (damage cutDamage, err error) {
	shardsByPack := map[repository.Pack][]base.ShardID{}
	err = store.VisitShards(ctx, manifest, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			shardsByPack[piece.Pack] = append(shardsByPack[piece.Pack], shard.ID)
		}
		return nil
	})
	if err != nil {
		return damage, err
	}
	packs, err := store.FindMissingPacks(ctx, slices.Collect(maps.Keys(shardsByPack)))
	for _, pack := range packs {
		damage.addPack(pack, "the repository lacks "+pack.GetPath(), shardsByPack[pack]...)
	}
	return damage, err
}

// findCorruptPacksInTime has the nodes read the pieces of manifest. It starts with the shard at which the previous
// check ran out of time, and skips a piece that one node cannot read in time.
func (c *coordinator) findCorruptPacksInTime(ctx context.Context, store *repository.Repository, manifest repository.Manifest) (damage cutDamage, err error) {
	header, startTime := c.getHeader(), time.Now()
	checkContext, cancel := context.WithTimeout(ctx, pieceCheckTimeout)
	defer cancel()
	checker, maxPieceBytes := c.newPieceChecker(&header, true), header.Settings.ScrubBytesPerSecond*int64(pieceCheckDuration/time.Second)
	type owner struct {
		pack  repository.Pack
		shard base.ShardID
	}
	owners, isPartial := map[pieceKey]owner{}, false
	addShard := func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			if time.Since(startTime) > pieceCheckDuration {
				c.checkedShardCount.Store(int64(shard.ID))
				return errPieceCheckEnded
			}
			if piece.Length > maxPieceBytes {
				isPartial = true
				continue
			}
			owners[computePieceKey(&piece)] = owner{piece.Pack, shard.ID}
			if err := checker.addPiece(checkContext, piece); err != nil {
				return err
			}
		}
		return nil
	}
	first := base.ShardID(cmp.Or(c.checkedShardCount.Load(), rand.Int64())%int64(manifest.ShardCount) + 1)
	err = store.VisitShardRange(checkContext, manifest, first, base.ShardID(manifest.ShardCount), addShard)
	if err == nil && first > 1 {
		err = store.VisitShardRange(checkContext, manifest, 1, first-1, addShard)
	}
	if errors.Is(err, errPieceCheckEnded) {
		isPartial, err = true, nil
	}
	err = cmp.Or(err, checker.waitForBatches(checkContext))
	if err != nil && !repository.IsDamage(err) && time.Since(startTime) >= pieceCheckTimeout {
		isPartial, err = true, ctx.Err()
	}
	if isPartial {
		c.config.Logger.Info("the check of a new snapshot left some of its pieces to the scrub", "snapshot", manifest.ID, "checked_bytes", checker.checkedBytes)
	}
	for key, reason := range checker.damages {
		damage.addPack(owners[key].pack, reason, owners[key].shard)
	}
	return damage, err
}
