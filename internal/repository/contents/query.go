package contents

import (
	"context"
	"maps"
	"slices"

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
	data, found, err := s.lookUpRecord(ctx, shard.Pieces, query.RecordKey)
	if !found {
		return nil, err
	}
	return []StoredRecord{{kind, data}}, nil
}

func (s *Snapshot) readHeaderAndVotes(ctx context.Context, shard repository.Shard) ([]StoredRecord, error) {
	recordsByKey, err := s.readShardRecords(ctx, shard)
	if err != nil {
		return nil, err
	}
	return listStoredRecords(shard, recordsByKey)
}

// listStoredRecords returns the records in key order, with the clock that shard has in its cut.
func listStoredRecords(shard repository.Shard, recordsByKey shardRecords) ([]StoredRecord, error) {
	records := make([]StoredRecord, 0, len(recordsByKey))
	for _, key := range slices.Sorted(maps.Keys(recordsByKey)) {
		stored := StoredRecord{record.Kind(key[record.PrefixLength-1]), recordsByKey[key]}
		if stored.Kind == record.KindHeader && shard.ClockMillis != 0 {
			header, err := record.DecodeHeader(stored.Data)
			if err != nil {
				return nil, err
			}
			header.ClockMillis = max(header.ClockMillis, shard.ClockMillis)
			stored.Data = record.AppendHeader(nil, header)
		}
		records = append(records, stored)
	}
	return records, nil
}
