package contents

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// EarlierState has the stored records of a shard at a Raft entry that a cut includes.
type EarlierState interface {
	record.Scanner
	// ListDueKeys returns at least the record key of each value that expires at or before clockMillis.
	// isComplete is false if they need more than maxBytes of memory.
	ListDueKeys(clockMillis, maxBytes int64) (keys [][]byte, isComplete bool, err error)
}

// ErrTooManyDueKeys is the result of a Delta.WritePatch that has written nothing, because of its maxDueBytes.
var ErrTooManyDueKeys = errors.New("the keys that have expired since the earlier state exceed the memory limit")

// PatchWriter receives ascending keys and ranges. DeleteRange does not affect the keys that it is given.
type PatchWriter interface {
	Set(recordKey, value []byte) error
	Delete(recordKey []byte) error
	DeleteRange(lower, upper []byte) error
}

// Delta is a shard of a cut, as the increments that follow an EarlierState. It is safe for concurrent use.
type Delta struct {
	// Earlier must be set before the first read.
	Earlier  EarlierState
	snapshot *Snapshot
	shard    repository.Shard
	pieces   []repository.Piece
}

// FindDelta returns the Delta of the shard id for a state that has applied the entry at index, of term. The caller vouches
// that the cut is one of that replica's cluster and generation. The result is nil if the cut does not include that
// entry, or if only a base, which lacks the tombstones, has some of the later changes.
func (s *Snapshot) FindDelta(ctx context.Context, id base.ShardID, index, term uint64) (*Delta, error) {
	shard, err := s.ReadShard(ctx, id)
	index = max(index, repository.StagedIndex)
	pieces := shard.Pieces
	if err != nil || !includesEntry(shard, index, term) || len(pieces) == 0 {
		return nil, s.wrapError(id, err)
	}
	if pieces[0].AppliedIndex > index && pieces[0].Length >= s.minSkippedBaseBytes {
		pieces, err = s.extendPreviousChain(ctx, shard)
	}
	if len(pieces) == 0 || pieces[0].AppliedIndex > index {
		return nil, s.wrapError(id, err)
	}
	return &Delta{snapshot: s, shard: shard, pieces: selectPiecesAfter(pieces, index)}, nil
}

// includesEntry reports whether the log of shard had the entry at index, of term. `shard recover` may have discarded
// any entry from before the terms that it skips.
func includesEntry(shard repository.Shard, index, term uint64) bool {
	return index <= shard.AppliedIndex && term <= shard.Term && shard.Term-term < kv.ReformedTermGap
}

func selectPiecesAfter(pieces []repository.Piece, index uint64) []repository.Piece {
	return slices.DeleteFunc(slices.Clone(pieces), func(piece repository.Piece) bool { return piece.AppliedIndex <= index })
}

// EstimateScanBytes returns the memory of one call of WritePatch, without its maxDueBytes.
func (d *Delta) EstimateScanBytes() int64 {
	return repository.EstimateScanBytes(d.pieces, min(DefaultScanBufferBytes, countLogicalBytes(d.pieces)))
}

// AnswerQuery is Snapshot.AnswerQuery for a slot of the shard.
func (d *Delta) AnswerQuery(ctx context.Context, query Query) ([]StoredRecord, error) {
	if len(query.RecordKey) == 0 {
		return d.readHeaderAndVotes(ctx)
	}
	_, kind, _, err := record.ParseKey(query.RecordKey)
	if err != nil {
		return nil, err
	}
	changed, err := repository.NewPieceReader(d.snapshot.repository).FindRecord(ctx, d.pieces, query.RecordKey)
	if err != nil {
		return nil, err
	}
	data, isFound, err := d.readRecord(query.RecordKey, changed)
	if !isFound {
		return nil, err
	}
	return []StoredRecord{{kind, data}}, nil
}

// readRecord returns the stored value of recordKey at the cut. changed is at that key, or is nil if no increment has it.
func (d *Delta) readRecord(recordKey []byte, changed *repository.Iterator) (data []byte, isFound bool, err error) {
	if changed != nil {
		return changed.Value(), !changed.IsTombstone(), nil
	}
	return d.Earlier.Get(recordKey)
}

func (d *Delta) readHeaderAndVotes(ctx context.Context) ([]StoredRecord, error) {
	records, firstSlot := shardRecords{}, d.snapshot.getSlotRange(d.shard.ID).start
	err := d.Earlier.Scan(record.AppendKey(nil, firstSlot, record.KindHeader, nil), record.AppendKey(nil, firstSlot, record.KindEvidence, nil), func(recordKey, data []byte) bool {
		records[string(recordKey)] = bytes.Clone(data)
		return true
	})
	if err == nil {
		records, err = d.snapshot.applyShardRecords(ctx, records, d.shard.ID, d.pieces)
	}
	if err != nil {
		return nil, err
	}
	return listStoredRecords(d.shard, records)
}

// ListGrantedIDs returns the transaction ids for which the shard id has a grant.
func (s *Snapshot) ListGrantedIDs(ctx context.Context, id base.ShardID) (ids [][]byte, err error) {
	state, err := s.getState(ctx, id)
	if err != nil {
		return nil, err
	}
	for granted := range state.ListGrantedIDs() {
		ids = append(ids, []byte(granted))
	}
	return ids, nil
}

// WritePatch writes what turns Earlier into header and the records of ScanRecords. grantedIDs has the ids of the shard
// that ListGrantedIDs returns for any shard. It scans only the increments. maxDueBytes bounds its list of expired keys.
//
// One difference can remain: a record that is staged in both states, and that no shard has granted. No index finds it.
// The recovery rule and record.Transaction.IsAbandoned both treat it as absent.
func (d *Delta) WritePatch(ctx context.Context, header []byte, grantedIDs [][]byte, maxDueBytes int64, patch PatchWriter) error {
	s, slots := d.snapshot, d.snapshot.getSlotRange(d.shard.ID)
	state, err := s.getPendingState(ctx, d.shard.ID)
	if err != nil {
		return err
	}
	writer := patchBuilder{delta: d, patch: patch, retiredSlot: slots.start, resolver: recordResolver{slots: slots, state: &state.ShardState, cut: cutReader{ctx, s}}}
	if writer.resolver.resolution, err = s.getResolution(ctx, d.shard.ID, state); err != nil {
		return err
	}
	unloggedKeys, err := writer.listUnloggedKeys(grantedIDs, maxDueBytes)
	headerKey := record.AppendKey(nil, slots.start, record.KindHeader, nil)
	if err == nil {
		err = patch.DeleteRange(headerKey, record.AppendKey(nil, slots.start, record.KindValue, nil))
	}
	if err == nil {
		err = patch.Set(headerKey, header)
	}
	if err == nil {
		err = writer.writeRecords(ctx, unloggedKeys)
	}
	return s.wrapError(d.shard.ID, err)
}

// patchBuilder is the state of one WritePatch.
type patchBuilder struct {
	delta    *Delta
	patch    PatchWriter
	resolver recordResolver
	// retiredSlot is the first slot whose retired ids are not deleted yet.
	retiredSlot base.Slot
}

// listUnloggedKeys returns the sorted keys of the records that can differ from Earlier although no increment has them.
func (b *patchBuilder) listUnloggedKeys(grantedIDs [][]byte, maxDueBytes int64) ([][]byte, error) {
	header := &b.resolver.state.Header
	keys, isComplete, err := b.delta.Earlier.ListDueKeys(header.ClockMillis, maxDueBytes)
	if !isComplete {
		return nil, cmp.Or(err, ErrTooManyDueKeys)
	}
	for _, pending := range b.resolver.effects {
		keys = append(keys, pending.recordKey)
	}
	for _, id := range grantedIDs {
		data, bucket, findErr := header.FindTransaction(b.delta.Earlier, nil, id)
		if err = cmp.Or(err, findErr); data != nil {
			keys = append(keys, bucket.AppendKey(nil, base.ComputeSlot(id), id))
		}
	}
	return sortKeys(keys), err
}

// writeRecords writes the resolved state of each record of the increments and of unloggedKeys.
func (b *patchBuilder) writeRecords(ctx context.Context, unloggedKeys [][]byte) (err error) {
	changes := repository.NewPieceReader(b.delta.snapshot.repository).NewScanIterator(ctx, b.delta.pieces, nil, DefaultScanBufferBytes)
	hasChange := changes.SeekGE(record.AppendKey(nil, b.resolver.slots.start, record.KindValue, nil))
	for err == nil && changes.Err() == nil {
		switch {
		case hasChange && len(unloggedKeys) > 0 && bytes.Equal(changes.Key(), unloggedKeys[0]):
			unloggedKeys = unloggedKeys[1:]
		case hasChange && (len(unloggedKeys) == 0 || bytes.Compare(changes.Key(), unloggedKeys[0]) < 0):
			err = b.writeRecord(changes.Key(), changes)
			hasChange = changes.Next()
		case len(unloggedKeys) > 0:
			err, unloggedKeys = cmp.Or(ctx.Err(), b.writeRecord(unloggedKeys[0], nil)), unloggedKeys[1:]
		default:
			return b.deleteRetiredIDs(b.resolver.slots.end)
		}
	}
	return cmp.Or(err, changes.Err())
}

func (b *patchBuilder) writeRecord(recordKey []byte, changed *repository.Iterator) error {
	resolver := &b.resolver
	data, isStored, err := b.delta.readRecord(recordKey, changed)
	if err != nil {
		return err
	}
	resolver.moveTo(recordKey)
	exists, err := resolver.resolveValue(data, isStored)
	retiredEnd := resolver.slot
	if resolver.kind.IsTransaction() {
		retiredEnd++
	}
	if err == nil {
		err = b.deleteRetiredIDs(retiredEnd)
	}
	switch {
	case err != nil:
		return err
	case exists:
		return b.patch.Set(recordKey, resolver.recordValue)
	default:
		return b.patch.Delete(recordKey)
	}
}

// deleteRetiredIDs deletes the retired buckets of the slots before end. No increment records their removal.
func (b *patchBuilder) deleteRetiredIDs(end base.Slot) (err error) {
	oldest := b.resolver.state.Header.GetOldestBucket()
	for ; b.retiredSlot < end && oldest > 0 && err == nil; b.retiredSlot++ {
		err = b.patch.DeleteRange(record.Bucket(0).AppendKey(nil, b.retiredSlot, nil), oldest.AppendKey(nil, b.retiredSlot, nil))
	}
	return err
}
