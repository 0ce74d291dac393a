package contents

import (
	"bytes"
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Query selects records that the recovery rule needs from the shard that owns Slot: the one with
// RecordKey or, if that is empty, the header, the votes and record.DueKeys.
type Query struct {
	Slot      base.Slot
	RecordKey []byte
}

// StoredRecord is the encoded value of a record, as it was at the cut.
type StoredRecord struct {
	Kind record.Kind
	Data []byte
}

// QueryFunc returns the records that query selects. It is safe for concurrent use.
type QueryFunc func(ctx context.Context, query Query) ([]StoredRecord, error)

// DelegateQueries makes s send its queries to delegate instead of the repository. Call it before any read.
//
// It is for processes that divide a pass by slots and answer each other with AnswerQuery. The
// transactions in flight of any share refer to nearly all packs, which each process would otherwise read.
func (s *Snapshot) DelegateQueries(delegate QueryFunc) { s.delegate = delegate }

func (s *Snapshot) sendQuery(ctx context.Context, query Query) ([]StoredRecord, error) {
	if s.delegate != nil {
		return s.delegate(ctx, query)
	}
	return s.AnswerQuery(ctx, query)
}

// AnswerQuery is the QueryFunc that reads the repository.
func (s *Snapshot) AnswerQuery(ctx context.Context, query Query) ([]StoredRecord, error) {
	shard, err := s.ReadShard(ctx, s.findShard(query.Slot))
	if err != nil {
		return nil, err
	}
	if len(query.RecordKey) == 0 {
		return s.readHeaderAndVotes(ctx, shard)
	}
	_, kind, _, err := record.ParseKey(query.RecordKey)
	if err != nil {
		return nil, err
	}
	data, found, err := repository.NewPieceReader(s.repository).LookUpRecord(ctx, shard.Pieces, query.RecordKey)
	if !found {
		return nil, err
	}
	return []StoredRecord{{kind, data}}, nil
}

func (s *Snapshot) readHeaderAndVotes(ctx context.Context, shard repository.Shard) (records []StoredRecord, err error) {
	firstSlot, byteCount := s.getSlotRange(shard.ID).start, int64(0)
	upperBound, dueKeysKey := record.AppendKey(nil, firstSlot, record.KindValue, nil), record.AppendDueKeysKey(nil, firstSlot)
	iterator := repository.NewPieceReader(s.repository).NewLookupIterator(ctx, shard.Pieces)
	for iterator.Next() && bytes.Compare(iterator.Key(), upperBound) < 0 {
		slot, kind, name, err := record.ParseKey(iterator.Key())
		switch {
		case err != nil || iterator.IsTombstone():
		case slot != firstSlot:
			err = fmt.Errorf("a record of slot %d precedes the first slot %d: %w", slot, firstSlot, base.ErrCorrupt)
		case kind == record.KindHeader && len(name) > 0:
			err = fmt.Errorf("the header has a name of %d bytes: %w", len(name), base.ErrCorrupt)
		case byteCount > maxIntentBytes:
			err = fmt.Errorf("the votes of the shard exceed the limit of %d bytes", maxIntentBytes)
		case kind == record.KindHeader && shard.ClockMillis != 0:
			var header record.Header
			header, err = record.DecodeHeader(iterator.Value())
			header.ClockMillis = max(header.ClockMillis, shard.ClockMillis)
			records = append(records, StoredRecord{kind, record.AppendHeader(nil, header)})
		case kind == record.KindHeader || kind == record.KindIntent || bytes.Equal(iterator.Key(), dueKeysKey):
			records, byteCount = append(records, StoredRecord{kind, bytes.Clone(iterator.Value())}), byteCount+int64(len(iterator.Key())+len(iterator.Value()))
		}
		if err != nil {
			return nil, err
		}
	}
	return records, iterator.Err()
}
