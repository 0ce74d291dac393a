package cutserver

import (
	"context"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

const (
	valueCacheBytes = 128 << 20
	// minScanCount raises the COUNT of a scan, because each page reads a block of every piece of its shard.
	minScanCount = 1000
)

// store implements frontend.Store and frontend.Transactions for a front end that refuses writes.
type store struct {
	kv.ImmutableState
	ctx       context.Context
	cut       *contents.Snapshot
	values    *repository.Cache[string, cachedValue]
	keyCounts *repository.Cache[base.Generation, int64]
}

type cachedValue struct {
	// value is nil for a missing key.
	value *record.Value
	// byteCount includes the key.
	byteCount int64
}

func newStore(ctx context.Context, cut *contents.Snapshot) *store {
	s := &store{
		ctx: ctx, cut: cut,
		values:    repository.NewCache[string](valueCacheBytes, func(cached cachedValue) int64 { return cached.byteCount }),
		keyCounts: repository.NewCache[base.Generation](0, func(int64) int64 { return 0 }),
	}
	s.ImmutableState = kv.ImmutableState{TimeMillis: cut.Manifest.CutTime.UnixMilli(), GetValue: s.loadValue, ScanValues: s.scanCut}
	return s
}

// describeReadError keeps only the text of err. The front end would report a damaged cut as TRYAGAIN, without the cause.
func describeReadError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New("cannot read the repository: " + err.Error())
}

func (s *store) loadValue(key []byte) (*record.Value, error) {
	cached, err := s.values.LoadValue(string(key), func() (cachedValue, error) {
		entry, found, err := s.cut.Get(s.ctx, key)
		loaded := cachedValue{byteCount: int64(len(key) + len(entry.Value))}
		if found {
			loaded.value = &record.Value{Data: entry.Value, ExpiresAtMillis: entry.ExpiresAtMillis}
		}
		return loaded, err
	})
	return cached.value, describeReadError(err)
}

func (s *store) scanCut(start kv.ScanPosition, endSlot base.Slot, prefix []byte, visit func(key, value []byte) bool) (kv.ScanPosition, error) {
	next, err := s.cut.ScanShardEntries(s.ctx, start, endSlot, prefix, func(entry contents.Entry) bool { return visit(entry.Key, entry.Value) })
	return next, describeReadError(err)
}

func (s *store) ScanKeys(scan kv.KeyScan) (kv.KeyPage, error) {
	scan.Count = max(scan.Count, minScanCount)
	return s.ImmutableState.ScanKeys(scan)
}

func (s *store) CountKeys(ctx context.Context, generation base.Generation) (int64, error) {
	count, err := s.keyCounts.LoadValue(generation, func() (int64, error) { return s.cut.CountKeys(ctx) })
	return count, describeReadError(err)
}

func (s *store) SubmitTransactionStatus(request *kv.Request, id []byte) {
	outcome, err := s.cut.GetOutcome(s.ctx, id)
	request.Replies, request.Err = append(request.Replies[:0], kv.FormatTransactionStatus(outcome)), describeReadError(err)
	request.Done.Complete()
}

// Begin executes a TXN that has only GET operations.
func (s *store) Begin(request *txn.Request) *txn.Transaction {
	read := kv.Operation{Code: kv.CodeMultiGet}
	for index := range request.Steps {
		read.Keys = append(read.Keys, request.Steps[index].Key)
	}
	replies, _, err := s.ExecuteReads([]kv.Operation{read}, kv.MaxReplyBytes)
	request.Reply, request.Err = replies[0], err
	request.Done.Complete()
	return nil
}

// No key changes, so a watch needs no state, and no request goes through a log.

func (*store) AddWatch(base.GroupID, [][]byte, *kv.WatchOwner) (kv.Watch, error) {
	return kv.Watch{}, nil
}
func (*store) BeginExec(*kv.Request) func(context.Context) { return nil }
func (*store) EndExec(*kv.Request)                         {}
func (*store) Unwatch([]kv.Watch)                          {}
func (*store) AbandonWatches([]kv.Watch)                   {}
func (*store) MeasureValues(*kv.Request) int               { return 0 }
func (*store) IsEmpty(base.GroupID) bool                   { return false }
func (*store) Flush()                                      {}
