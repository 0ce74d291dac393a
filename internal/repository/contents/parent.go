package contents

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// In this package, a chain that inherits its base starts with a parent piece: a base at repository.StagedIndex that has no
// pack, and stands for the resolved records of the same shard in the parent cut. So plans and estimates treat all chains alike.

func startsWithParent(pieces []repository.Piece) bool {
	return len(pieces) > 0 && pieces[0].Pack.Name == ""
}

// addParentPiece returns shard with a copy of its pieces, which starts with a parent piece if it inherits its base.
func (s *Snapshot) addParentPiece(ctx context.Context, shard repository.Shard) (repository.Shard, error) {
	if !shard.InheritsBase() {
		shard.Pieces = slices.Clone(shard.Pieces) // The array also holds the dropped pieces.
		return shard, nil
	}
	piece, err := s.parent.parentPieces[shard.ID-1].loadValue(func() (repository.Piece, error) {
		inherited, err := s.parent.ReadShard(ctx, shard.ID)
		total := repository.Piece{Pack: repository.Pack{SnapshotID: s.parent.Manifest.ID}, AppliedIndex: repository.StagedIndex}
		for _, piece := range inherited.Pieces {
			total.Pack.KeyID = piece.Pack.KeyID
			total.Length += piece.Length
			total.RecordCount += piece.RecordCount
			total.LogicalBytes += piece.LogicalBytes
		}
		total.MemoryBytes = EstimateScanBytes(inherited) / 2 // An estimate counts MemoryBytes twice.
		return total, err
	})
	shard.AfterIndex, shard.Pieces = 0, slices.Concat([]repository.Piece{piece}, shard.Pieces)
	return shard, err
}

// lookUpRecord returns the stored value of recordKey in the whole chain pieces.
func (s *Snapshot) lookUpRecord(ctx context.Context, pieces []repository.Piece, recordKey []byte) (data []byte, isFound bool, err error) {
	inheritsBase := startsWithParent(pieces)
	if inheritsBase {
		pieces = pieces[1:]
	}
	switch found, err := repository.NewPieceReader(s.repository).FindRecord(ctx, pieces, recordKey); {
	case found != nil:
		return found.Value(), !found.IsTombstone(), nil
	case err != nil || !inheritsBase:
		return nil, false, err
	}
	return s.parent.lookUpResolvedRecord(ctx, recordKey)
}

// lookUpResolvedRecord returns what ScanRecords gives for recordKey.
func (s *Snapshot) lookUpResolvedRecord(ctx context.Context, recordKey []byte) (data []byte, isFound bool, err error) {
	slot, kind, name, err := record.ParseKey(recordKey)
	if err != nil || kind.IsShardLevel() {
		return nil, false, err
	}
	if kind == record.KindValue {
		entry, isFound, err := s.Get(ctx, name)
		return record.AppendValue(nil, record.Value{Data: entry.Value, ExpiresAtMillis: entry.ExpiresAtMillis}), isFound, err
	}
	cut := cutReader{ctx, s}
	state, err := cut.GetShardState(slot)
	if err != nil || state.Header.IsOmitted(recordKey) {
		return nil, false, err
	}
	data, isFound, err = cut.Get(recordKey)
	if !isFound {
		return nil, false, err
	}
	data, err = record.ResolveTransaction(cut, slot, data)
	return data, data != nil && err == nil, err
}

// chainIterator is a repository.Iterator over consecutive pieces, of which the first may be a parent piece.
type chainIterator struct {
	own *repository.Iterator
	// inherited is nil without a parent piece. The other fields are then unused.
	inherited                       *cursor
	isStarted, hasOwn, hasInherited bool
	// isInherited is true if the current record is that of inherited.
	isInherited bool
}

// newChainIterator returns an iterator for the records of slots. With readsEveryRecord, it reads ahead up to upperBound, which may be nil.
func (s *Snapshot) newChainIterator(ctx context.Context, pieces []repository.Piece, slots slotRange, pattern readPattern, upperBound []byte) *chainIterator {
	iterator := &chainIterator{}
	if startsWithParent(pieces) {
		iterator.inherited, pieces = s.parent.newCursor(ctx, slots, pattern), pieces[1:]
	}
	if pattern == readsEveryRecord {
		iterator.own = s.newPieceReader(pieces).NewScanIterator(ctx, pieces, upperBound, cmp.Or(s.scanBufferBytes, DefaultScanBufferBytes))
	} else {
		iterator.own = repository.NewPieceReader(s.repository).NewIterator(ctx, pieces)
	}
	return iterator
}

func (c *chainIterator) SeekGE(target []byte) bool {
	if c.inherited == nil {
		return c.own.SeekGE(target)
	}
	c.hasOwn = c.own.SeekGE(target)
	if !c.isStarted {
		// The shard-level records of the parent are not inherited.
		target = slices.MaxFunc([][]byte{target, record.AppendKey(nil, c.inherited.slots.start, record.KindValue, nil)}, bytes.Compare)
	}
	if !c.isStarted || c.hasInherited && bytes.Compare(c.inherited.recordKey, target) < 0 {
		c.inherited.seek(target)
		c.isStarted, c.hasInherited = true, c.inherited.nextRecord()
	}
	return c.selectRecord()
}

func (c *chainIterator) Next() bool {
	switch {
	case c.inherited == nil:
		return c.own.Next()
	case !c.isStarted:
		return c.SeekGE(nil)
	case c.isInherited || c.hasInherited && bytes.Equal(c.inherited.recordKey, c.own.Key()):
		c.hasInherited = c.inherited.nextRecord()
	}
	if !c.isInherited {
		c.hasOwn = c.own.Next()
	}
	return c.selectRecord()
}

// selectRecord makes the lower of the two records the current one, and reports whether there is one.
func (c *chainIterator) selectRecord() bool {
	c.isInherited = c.hasInherited && (!c.hasOwn || bytes.Compare(c.inherited.recordKey, c.own.Key()) < 0)
	return (c.hasOwn || c.hasInherited) && c.own.Err() == nil && c.inherited.err == nil
}

func (c *chainIterator) Key() []byte {
	if c.isInherited {
		return c.inherited.recordKey
	}
	return c.own.Key()
}

func (c *chainIterator) Value() []byte {
	if c.isInherited {
		return c.inherited.recordValue
	}
	return c.own.Value()
}

func (c *chainIterator) IsTombstone() bool { return !c.isInherited && c.own.IsTombstone() }

func (c *chainIterator) Err() error {
	if c.inherited == nil {
		return c.own.Err()
	}
	return cmp.Or(c.own.Err(), c.inherited.err)
}
