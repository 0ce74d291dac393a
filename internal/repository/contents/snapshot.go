// Package contents gives the resolved view of a snapshot: chains merged, transactions in flight
// decided by the recovery rule, and expired keys dropped. Dump, verify, get, diff, sum and restore
// all read through it, so they agree.
package contents

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// readerCacheBytes is the default for repository.WithReaderCaches.
	readerCacheBytes = 192 << 20
	chainCacheBytes  = 16 << 20
	// pieceBytes approximates the memory of a repository.Piece.
	pieceBytes = 256
	// DefaultScanBufferBytes is the buffer of one scan of a chain.
	DefaultScanBufferBytes = 8 << 20
	// lookupParallelism bounds the concurrent lookups of transaction records, and so their memory.
	lookupParallelism = 8
)

// Snapshot is an open snapshot or recovery point. It needs no closing and is safe for concurrent use.
type Snapshot struct {
	Manifest repository.Manifest

	// repository is source with caches.
	source, repository *repository.Repository
	chains             *repository.Cache[base.ShardID, repository.Shard]
	states             []lazyValue[*record.ShardState]
	pendingStates      *repository.Cache[base.ShardID, *pendingState]
	grantedIDs         lazyValue[[][]byte]
	recentPoints       lazyValue[[]repository.Manifest]
	// statementHash is zero unless SetStatementHash has set it.
	statementHash repository.Hash
	// These caches are nil without FollowCut. The keys of chainBatches are first shards, and the others the last pieces of chains.
	chainBatches                   *repository.Cache[base.ShardID, []repository.Shard]
	shardRecords, inheritedRecords *repository.Cache[repository.Piece, shardRecords]
	// parent is the open Manifest.Parent, or nil. parentPieces is set in a parent, and has the piece that stands for each of its shards.
	parent       *Snapshot
	parentPieces []lazyValue[repository.Piece]
	// scanBufferBytes is 0 unless SetScanBufferBytes has set it.
	scanBufferBytes int64
	// These are the constants of the same names, except in tests.
	exactComparisonBytes, minSkippedBaseBytes int64
	// format1Shards has all shards of format 1, whose tables can only be read whole.
	format1Shards []repository.Shard
	lookupTokens  chan struct{}
	// delegate is nil unless DelegateQueries has set it.
	delegate QueryFunc
}

// Entry is one key of a snapshot. In a callback, its slices are valid during the call only.
type Entry struct {
	Key, Value []byte
	// ExpiresAtMillis is a Unix time in milliseconds, or 0 if the key does not expire.
	ExpiresAtMillis int64
}

// Open opens the cut that selector stands for: an id, repository.Latest or @TIME.
func Open(ctx context.Context, source *repository.Repository, selector string) (*Snapshot, error) {
	manifest, err := repository.NewSelector(source).Resolve(ctx, selector, "")
	if err != nil {
		return nil, err
	}
	return OpenManifest(ctx, source, manifest)
}

// OpenLink opens the cut whose manifest has link, unless it has expired or been deleted.
func OpenLink(ctx context.Context, source *repository.Repository, link repository.Link) (*Snapshot, error) {
	manifest, err := source.ReadLinkedManifest(ctx, link)
	if err != nil {
		return nil, err
	}
	return OpenManifest(ctx, source, manifest)
}

// OpenManifest opens a cut whose manifest was read from source. Snapshots share the reader caches of
// source, if it has any.
func OpenManifest(ctx context.Context, source *repository.Repository, manifest repository.Manifest) (*Snapshot, error) {
	snapshot := &Snapshot{
		Manifest: manifest, source: source, repository: source.WithReaderCaches(readerCacheBytes), exactComparisonBytes: exactComparisonBytes,
		minSkippedBaseBytes: MinSkippedBaseBytes,
		chains:              repository.NewCache[base.ShardID](chainCacheBytes, func(shard repository.Shard) int64 { return pieceBytes * int64(len(shard.Pieces)) }),
		pendingStates:       repository.NewCache[base.ShardID](intentCacheBytes, func(state *pendingState) int64 { return state.byteCount }),
		states:              make([]lazyValue[*record.ShardState], manifest.ShardCount), lookupTokens: make(chan struct{}, lookupParallelism),
	}
	if manifest.Parent != nil {
		parent, err := OpenManifest(ctx, snapshot.repository, *manifest.Parent)
		if err != nil {
			return nil, err
		}
		snapshot.parent, parent.source, parent.parentPieces = parent, source, make([]lazyValue[repository.Piece], manifest.ShardCount)
	}
	if len(manifest.Tables) > 0 {
		return snapshot, nil
	}
	shards, err := source.ReadShards(ctx, manifest)
	if err != nil {
		return nil, fmt.Errorf("snapshot %s: %w", manifest.ID, err)
	}
	snapshot.format1Shards = shards
	return snapshot, nil
}

// ReadShard returns a shard with its whole chain, which is read-only. Its base has no pack if it is inherited from a parent cut.
func (s *Snapshot) ReadShard(ctx context.Context, id base.ShardID) (repository.Shard, error) {
	if id >= 1 && int(id) <= len(s.format1Shards) {
		return s.format1Shards[id-1], nil
	}
	if s.chainBatches != nil {
		return s.readShardInBatch(ctx, id)
	}
	return s.chains.LoadValue(id, func() (repository.Shard, error) {
		shard, err := s.repository.ReadShard(ctx, s.Manifest, id)
		if err != nil {
			return shard, err
		}
		return s.addParentPiece(ctx, shard)
	})
}

// VisitShards calls visit for each shard in order, with its whole chain.
func (s *Snapshot) VisitShards(ctx context.Context, visit func(repository.Shard) error) (err error) {
	if s.format1Shards == nil {
		return s.repository.VisitShards(ctx, s.Manifest, func(shard repository.Shard) error {
			shard, err := s.addParentPiece(ctx, shard)
			if err != nil {
				return err
			}
			return visit(shard)
		})
	}
	for index := 0; index < len(s.format1Shards) && err == nil; index++ {
		err = visit(s.format1Shards[index])
	}
	return err
}

// VisitStoredChains passes every stored piece that the cut needs, as repository.VisitNeededChains does.
func (s *Snapshot) VisitStoredChains(ctx context.Context, visit func(repository.Shard) error) error {
	if s.format1Shards != nil {
		return s.VisitShards(ctx, visit)
	}
	return s.repository.VisitNeededChains(ctx, s.Manifest, visit)
}

// SetScanBufferBytes replaces DefaultScanBufferBytes, and so sets the size of the reads. Call it before any scan.
func (s *Snapshot) SetScanBufferBytes(bufferBytes int64) {
	for cut := s; cut != nil; cut = cut.parent {
		cut.scanBufferBytes = bufferBytes
	}
}

// EstimateScanBytes returns the memory of one call of ScanRecords while it reads shard.
func EstimateScanBytes(shard repository.Shard) int64 {
	return repository.EstimateScanBytes(shard.Pieces, DefaultScanBufferBytes)
}

// CheckPacks returns an error unless every pack exists with its expected size. It reads none of them.
func (s *Snapshot) CheckPacks(ctx context.Context) error {
	packs := make(map[repository.Pack]struct{})
	err := s.VisitStoredChains(ctx, func(shard repository.Shard) error {
		for _, piece := range shard.Pieces {
			packs[piece.Pack] = struct{}{}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("snapshot %s: %w", s.Manifest.ID, err)
	}
	missing, err := repository.NewPackChecker(s.repository).FindMissingPacks(ctx, slices.Collect(maps.Keys(packs)))
	if len(missing) > 0 {
		return fmt.Errorf("snapshot %s is damaged: %s is missing or does not have the expected size of %d bytes: %w",
			s.Manifest.ID, missing[0].GetPath(), missing[0].Size, base.ErrCorrupt)
	}
	return err
}

// CheckPacksWithin is CheckPacks, but returns nil if it has not finished after timeout. That check makes one
// listing for each merge in the chains, and a week of merges on 400 nodes is 270,000.
func (s *Snapshot) CheckPacksWithin(ctx context.Context, timeout time.Duration) error {
	checkContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := s.CheckPacks(checkContext); checkContext.Err() == nil {
		return err
	}
	return ctx.Err()
}

// OpenShardState returns the stored records of a shard as they were at the cut: with its header and its
// unresolved intents, and with the values that had expired.
func (s *Snapshot) OpenShardState(id base.ShardID) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		shard, err := s.ReadShard(ctx, id)
		if err != nil {
			return s.wrapError(id, err)
		}
		state, err := s.getState(ctx, id)
		if err != nil {
			return err
		}
		iterator := s.newChainIterator(ctx, shard.Pieces, s.getSlotRange(id), readsEveryRecord, nil)
		for iterator.Next() {
			if iterator.IsTombstone() || state.Header.IsOmitted(iterator.Key()) {
				continue
			}
			if err := visit(base.Record{Key: iterator.Key(), Value: iterator.Value()}); err != nil {
				return err
			}
		}
		return s.wrapError(id, iterator.Err())
	}
}

func (s *Snapshot) findShard(slot base.Slot) base.ShardID {
	return base.FindShard(slot, s.Manifest.ShardCount)
}

func (s *Snapshot) getSlotRange(id base.ShardID) slotRange {
	start, end := base.GetSlotRange(id, s.Manifest.ShardCount)
	return slotRange{start, end}
}

// splitByShard divides slots into ranges that each lie within one shard.
func (s *Snapshot) splitByShard(slots slotRange) []slotRange {
	var ranges []slotRange
	for start := slots.start; start < min(slots.end, base.SlotCount); {
		end := min(slots.end, s.getSlotRange(s.findShard(start)).end)
		ranges = append(ranges, slotRange{start, end})
		start = end
	}
	return ranges
}

// wrapError adds the snapshot and the shard to a non-nil err.
func (s *Snapshot) wrapError(id base.ShardID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("snapshot %s, shard %d: %w", s.Manifest.ID, id, err)
}

// GetHeader combines the headers of the shards that overlap the slots [start, end): the earliest
// ClockMillis, at which no key of ScanRecords has expired, and what Header.AddRestoreSource adds.
func (s *Snapshot) GetHeader(ctx context.Context, start, end base.Slot) (record.Header, error) {
	var combined record.Header
	for index, slots := range s.splitByShard(slotRange{start, end}) {
		state, err := s.getState(ctx, s.findShard(slots.start))
		if err != nil {
			return record.Header{}, err
		}
		if index == 0 || state.Header.ClockMillis < combined.ClockMillis {
			combined.ClockMillis = state.Header.ClockMillis
		}
		combined.AddRestoreSource(state.Header)
	}
	return combined, nil
}

// ScanRecords visits the resolved records of the slots [start, end) in record-key order: the values
// and the transaction records, and no shard-level record. It checks every byte that it uses. The
// arguments of visit are valid during the call only. An error from visit is returned unchanged.
func (s *Snapshot) ScanRecords(ctx context.Context, start, end base.Slot, visit func(recordKey, value []byte) error) error {
	for _, slots := range s.splitByShard(slotRange{start, end}) {
		records := s.newCursor(ctx, slots, readsEveryRecord)
		for records.nextRecord() {
			if err := visit(records.recordKey, records.recordValue); err != nil {
				return err
			}
		}
		if records.err != nil {
			return records.err
		}
	}
	return nil
}
