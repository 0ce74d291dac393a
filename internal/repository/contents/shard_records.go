package contents

import (
	"bytes"
	"context"
	"fmt"
	"maps"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	chainBatchCount      = 32
	chainBatchCacheBytes = 256 << 20
)

// shardRecords has the header, the votes and record.DueKeys of a chain, by record key. It is read-only.
type shardRecords map[string][]byte

// FollowCut prepares s for a reader of consecutive cuts, before any read. previous is the cut before it, or nil. Any piece
// of a chain may have a vote, so s would open them all. It now starts from what previous has read, and keeps its own result.
func (s *Snapshot) FollowCut(previous *Snapshot) {
	s.shardRecords = repository.NewCache[repository.Piece](intentCacheBytes, func(records shardRecords) (byteCount int64) {
		for key, data := range records {
			byteCount += int64(len(key) + len(data) + effectBytes)
		}
		return byteCount
	})
	s.chainBatches = repository.NewCache[base.ShardID](chainBatchCacheBytes, func(shards []repository.Shard) (byteCount int64) {
		for _, shard := range shards {
			byteCount += pieceBytes * int64(len(shard.Pieces))
		}
		return byteCount
	})
	if previous != nil {
		s.inheritedRecords = previous.shardRecords
		if s.parent != nil && previous.parent != nil && s.parent.Manifest.ID == previous.parent.Manifest.ID {
			s.parent = previous.parent
		}
	}
}

// readShardInBatch also reads the chains of the adjacent shards. A lookup of each would scan a block of every table again.
func (s *Snapshot) readShardInBatch(ctx context.Context, id base.ShardID) (repository.Shard, error) {
	first := id - (id-1)%chainBatchCount
	shards, err := s.chainBatches.LoadValue(first, func() (shards []repository.Shard, err error) {
		last := min(first+chainBatchCount-1, base.ShardID(s.Manifest.ShardCount))
		err = s.repository.VisitShardRange(ctx, s.Manifest, first, last, func(shard repository.Shard) error {
			shard, err := s.addParentPiece(ctx, shard)
			shards = append(shards, shard)
			return err
		})
		return shards, err
	})
	if err != nil {
		return repository.Shard{}, err
	}
	return shards[id-first], nil
}

// readShardRecords reads only the pieces after the newest one at which the cut before s ended.
func (s *Snapshot) readShardRecords(ctx context.Context, shard repository.Shard) (shardRecords, error) {
	if len(shard.Pieces) == 0 {
		return nil, nil
	}
	return s.shardRecords.LoadValue(shard.Pieces[len(shard.Pieces)-1], func() (shardRecords, error) {
		for end := len(shard.Pieces); end > 0 && s.inheritedRecords != nil; end-- {
			if inherited := s.inheritedRecords.GetValue(shard.Pieces[end-1]); inherited != nil {
				return s.applyShardRecords(ctx, maps.Clone(inherited), shard.ID, shard.Pieces[end:])
			}
		}
		return s.applyShardRecords(ctx, shardRecords{}, shard.ID, shard.Pieces)
	})
}

// applyShardRecords updates records with those of pieces, and returns it.
func (s *Snapshot) applyShardRecords(ctx context.Context, records shardRecords, id base.ShardID, pieces []repository.Piece) (shardRecords, error) {
	firstSlot, byteCount := s.getSlotRange(id).start, int64(0)
	upperBound, dueKeysKey := record.AppendKey(nil, firstSlot, record.KindValue, nil), record.AppendDueKeysKey(nil, firstSlot)
	if startsWithParent(pieces) {
		pieces = pieces[1:] // It has no shard-level record.
	}
	iterator := s.newPieceReader(pieces).NewLookupIterator(ctx, pieces)
	for iterator.Next() && bytes.Compare(iterator.Key(), upperBound) < 0 {
		slot, kind, name, err := record.ParseKey(iterator.Key())
		switch {
		case err != nil:
		case iterator.IsTombstone():
			delete(records, string(iterator.Key()))
		case slot != firstSlot:
			err = fmt.Errorf("a record of slot %d precedes the first slot %d: %w", slot, firstSlot, base.ErrCorrupt)
		case kind == record.KindHeader && len(name) > 0:
			err = fmt.Errorf("the header has a name of %d bytes: %w", len(name), base.ErrCorrupt)
		case byteCount > maxIntentBytes:
			err = fmt.Errorf("the votes of the shard exceed the limit of %d bytes", maxIntentBytes)
		case kind == record.KindHeader || kind.HasVotes() || bytes.Equal(iterator.Key(), dueKeysKey):
			records[string(iterator.Key())] = bytes.Clone(iterator.Value())
			byteCount += int64(len(iterator.Key()) + len(iterator.Value()))
		}
		if err != nil {
			return nil, err
		}
	}
	return records, iterator.Err()
}

// newPieceReader returns a reader for pieces. A cut that follows another reads the increment of every shard, and
// those of one node are adjacent in its pack.
func (s *Snapshot) newPieceReader(pieces []repository.Piece) repository.PieceReader {
	reader := repository.NewPieceReader(s.repository)
	if s.inheritedRecords != nil && len(pieces) == 1 {
		return reader.WithSharedReads(pieces[0])
	}
	return reader
}
