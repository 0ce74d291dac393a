package contents

import (
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// With ChangeOptions.MayRepeat, the earlier states of a shard's records are read only if its whole chain is within the
// shard's share of exactComparisonBytes. Opening a piece counts as pieceOpenBytes.
const (
	exactComparisonBytes = 64 << 20
	pieceOpenBytes       = 8 << 10
)

// comparisonPlan says which records of two overlapping shards can differ.
type comparisonPlan struct {
	before, after *shardPlan
	// ancestors supplies further candidates if a restore lies between the cuts.
	ancestors []*shardPlan
}

// shardPlan is the part of a comparisonPlan for one cut. The candidates for a change are the records of the pieces
// from scanStart on, and unloggedKeys.
type shardPlan struct {
	snapshot *Snapshot
	shard    repository.Shard
	state    *pendingState
	resolution
	// stagedCommits has the result of findStagedCommits.
	stagedCommits map[string][]byte
	// unloggedKeys has the sorted keys of the records whose resolved state is not their stored one, or may not be: those
	// with a committed intent, those that are due, and stagedCommits. They can change while no piece has them.
	unloggedKeys [][]byte
	// The pieces before optionalEnd are read only for a record whose state must be known.
	optionalEnd, scanStart int
	// scansOnlyNewWrites is set if the leader of the other cut has exported the scanned piece. The change log of any
	// other replica may add records that were last written before that cut.
	scansOnlyNewWrites bool
}

func planComparison(ctx context.Context, before, after *Snapshot, slots slotRange, options ChangeOptions) (plan comparisonPlan, err error) {
	if plan.before, err = before.newShardPlan(ctx, slots, options.IncludesIDs); err != nil {
		return plan, err
	}
	if plan.after, err = after.newShardPlan(ctx, slots, options.IncludesIDs); err != nil {
		return plan, err
	}
	hasRetiredIDs := plan.hasRetiredLaterIDs() && before.Manifest.IsOfCluster(after.Manifest.GetSeries()) ||
		!options.IDsListedTime.IsZero() && plan.after.hasRetiredIDsSince(options.IDsListedTime)
	if options.RequiresAllIDs && hasRetiredIDs {
		return plan, ErrIDsExpired
	}
	if before.Manifest.Generation != after.Manifest.Generation {
		err = plan.narrowAcrossRestores(ctx, slots, options.IncludesIDs)
		return plan, err
	}
	older, newer := plan.before, plan.after
	// No piece records that a bucket of ids was retired.
	if options.IncludesIDs && plan.after.state.Header.GetOldestBucket() < plan.before.state.Header.GetOldestBucket() {
		return plan, nil
	}
	isNarrowed := narrowToIncrements(older, newer)
	if !isNarrowed || older.shard.AppliedIndex > newer.shard.AppliedIndex {
		return plan, nil
	}
	newer.optionalEnd = newer.scanStart
	if options.MayRepeat && !older.isSmall() {
		older.optionalEnd = older.scanStart
		if newer.scanStart < len(newer.shard.Pieces) {
			// A merged piece also has records from before the older cut, which must not be reported again.
			older.optionalEnd = older.findPiecesAfter(newer.shard.Pieces[newer.scanStart].AfterIndex)
			newer.scansOnlyNewWrites = newer.shard.Term == older.shard.Term && newer.shard.Pieces[newer.scanStart].Pack.SnapshotID == after.Manifest.ID
		}
	}
	return plan, nil
}

// hasRetiredLaterIDs reports whether c.after has retired a bucket that was open after the cut of c.before. A shard closes
// only a bucket that has an id.
func (c comparisonPlan) hasRetiredLaterIDs() bool {
	header, before := &c.after.state.Header, &c.before.snapshot.Manifest
	if !header.HasIDs || header.GetOldestBucket() <= c.before.state.Header.OpenBucket {
		return false
	}
	return before.Generation == c.after.snapshot.Manifest.Generation || c.after.hasRetiredIDsSince(before.CutTime)
}

// hasRetiredIDsSince reports whether the shard has retired a bucket that was open at startTime or later.
func (p *shardPlan) hasRetiredIDsSince(startTime time.Time) bool {
	header := &p.state.Header
	// A restore may bring higher buckets, whose times it sets to 0. A bucket that is opened later is numbered by the Unix time.
	hasRestoredBucket := header.OpenedMillis == 0 || len(header.ClosedBuckets) > 0 && header.ClosedBuckets[0].ClosedMillis == 0
	return header.HasIDs && !hasRestoredBucket && int64(header.GetOldestBucket()) > startTime.Unix()
}

// narrowToIncrements restricts two plans, in either order, to the pieces between their cuts. It reports whether that is possible.
func narrowToIncrements(older, newer *shardPlan) bool {
	if older.shard.AppliedIndex > newer.shard.AppliedIndex {
		older, newer = newer, older
	}
	if !newer.continuesChain(older) || !newer.listsExpiriesSince(older) {
		return false
	}
	// These pieces follow a shared one, so none is a base, which would lack the tombstones.
	newer.scanStart, older.scanStart = newer.findPiecesAfter(older.shard.AppliedIndex), len(older.shard.Pieces)
	return true
}

func (s *Snapshot) newShardPlan(ctx context.Context, slots slotRange, includesIDs bool) (plan *shardPlan, err error) {
	id, plan := s.findShard(slots.start), &shardPlan{snapshot: s}
	if plan.state, err = s.getPendingState(ctx, id); err != nil {
		return nil, err
	}
	if plan.resolution, err = s.getResolution(ctx, id, plan.state); err != nil {
		return nil, err
	}
	plan.shard, err = s.ReadShard(ctx, id)
	if err == nil && includesIDs {
		plan.stagedCommits, err = s.findStagedCommits(ctx, plan.shard.Pieces, &plan.state.Header, slots)
	}
	keys := slices.Collect(maps.Values(plan.stagedCommits))
	for _, pending := range plan.effects {
		keys = append(keys, pending.recordKey)
	}
	for _, key := range plan.state.due.Keys {
		keys = append(keys, record.AppendValueKey(nil, key))
	}
	plan.unloggedKeys = sortKeys(keys)
	return plan, s.wrapError(id, err)
}

// continuesChain reports whether the chains of p and older belong to one history. They do if they share a piece, because
// a restore, a rollback and a new series each start a chain anew.
func (p *shardPlan) continuesChain(older *shardPlan) bool {
	return p.snapshot.source == older.snapshot.source && slices.ContainsFunc(p.shard.Pieces, func(piece repository.Piece) bool {
		others := older.shard.Pieces
		index := sort.Search(len(others), func(index int) bool { return others[index].AppliedIndex >= piece.AppliedIndex })
		return index < len(others) && others[index] == piece
	})
}

// listsExpiriesSince reports whether unloggedKeys has every unwritten key that is expired in only one of p and older.
func (p *shardPlan) listsExpiriesSince(older *shardPlan) bool {
	header, olderHeader := &p.state.Header, &older.state.Header
	// An intent can stop the clock of its keys.
	hasSameClocks := header.ClockMillis == olderHeader.ClockMillis && len(p.state.Intents)+len(older.state.Intents) == 0
	if hasSameClocks || !header.HasExpiries && !olderHeader.HasExpiries {
		return true
	}
	return p.listsExpiriesUntil(max(header.ClockMillis, olderHeader.ClockMillis))
}

// listsExpiriesUntil reports whether unloggedKeys has every stored key that is expired at clockMillis.
func (p *shardPlan) listsExpiriesUntil(clockMillis int64) bool {
	due := &p.state.due
	isCurrent := due.AppliedIndex >= p.shard.Pieces[len(p.shard.Pieces)-1].AppliedIndex
	return isCurrent && due.NextExpiryMillis > clockMillis
}

// findPiecesAfter returns the start of the shortest suffix of the chain that has every write after appliedIndex.
func (p *shardPlan) findPiecesAfter(appliedIndex uint64) int {
	pieces := p.shard.Pieces
	start := len(pieces)
	for start > 0 && pieces[start-1].AppliedIndex > appliedIndex {
		start--
		// Every piece of format 1 has the AfterIndex 0.
		if afterIndex := pieces[start].AfterIndex; afterIndex > 0 && afterIndex <= appliedIndex {
			break
		}
	}
	return start
}

func (p *shardPlan) isSmall() bool {
	costBytes := countLogicalBytes(p.shard.Pieces) + pieceOpenBytes*int64(len(p.shard.Pieces))
	return costBytes <= p.snapshot.exactComparisonBytes/int64(p.snapshot.Manifest.ShardCount)
}

func countLogicalBytes(pieces []repository.Piece) (byteCount int64) {
	for _, piece := range pieces {
		byteCount += piece.LogicalBytes
	}
	return byteCount
}

func (c comparisonPlan) countScannedBytes() int64 {
	return countLogicalBytes(c.before.shard.Pieces[c.before.scanStart:]) + countLogicalBytes(c.after.shard.Pieces[c.after.scanStart:])
}

func (c comparisonPlan) estimateMemoryBytes() int64 {
	byteCount := int64(workerBytes)
	mayLookUp := !c.after.scansOnlyNewWrites || len(c.before.unloggedKeys)+len(c.after.unloggedKeys) > 0
	for _, plan := range []*shardPlan{c.before, c.after} {
		byteCount += repository.EstimateScanBytes(plan.shard.Pieces[plan.optionalEnd:], DefaultScanBufferBytes)
		for index := 0; index < plan.optionalEnd && mayLookUp; index++ {
			byteCount += plan.shard.Pieces[index].MemoryBytes
		}
	}
	return byteCount
}
