package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const chunkBytes = 256 << 10

var storedChanges = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stillpoint_standby_changes_total",
	Help: "Changed keys and transaction ids that this node has read from the primary's cuts.",
})

// chunkWriter stores the changes of one shard for one step. Each leg has two passes: the first deletes ids, and the
// second has all else, because an id that moves to another bucket is deleted under one key and set under another.
type chunkWriter struct {
	shardLeader
	id uint64

	// mutex guards the remaining fields.
	mutex  sync.Mutex
	chunks [kv.ChunkPassCount]kv.ChangeChunk
	// err is that of the first failed command.
	err error
}

func (l shardLeader) storeChanges(ctx context.Context) error {
	w := &chunkWriter{shardLeader: l, id: rand.Uint64() | 1}
	if isStored, err := l.executeCommand(ctx, kv.StandbyCommand{Action: kv.StandbyBegin, WriterID: w.id}); isStored || err != nil {
		return err
	}
	if err := w.writeLegs(ctx); endsRound(err) {
		return err
	} else if errors.Is(err, repository.ErrWrongKey) {
		return fmt.Errorf("%w: %s; every server needs the key in its --identity-file", errRead, err.Error())
	} else if err != nil {
		return cmp.Or(w.err, ctx.Err(), fmt.Errorf("%w: %s", errRead, err.Error()))
	}
	for pass := range w.chunks {
		w.flushChunk(ctx, pass)
	}
	if err := cmp.Or(w.err, fault.Inject("follow.member.store")); err != nil {
		return err
	}
	_, err := l.executeCommand(ctx, kv.StandbyCommand{Action: kv.StandbyEnd, WriterID: w.id})
	return err
}

func (w *chunkWriter) writeLegs(ctx context.Context) error {
	legs := w.request.Legs
	target, err := w.cuts.openCut(ctx, legs[len(legs)-1].After)
	if err != nil {
		return err
	}
	if err := w.addBuckets(ctx, target); err != nil {
		return err
	}
	for index, leg := range legs {
		before, beforeErr := w.cuts.openCut(ctx, leg.Before)
		after, afterErr := w.cuts.openCut(ctx, leg.After)
		if err := cmp.Or(beforeErr, afterErr); err != nil {
			return err
		}
		if err := w.checkRetiredIDs(ctx, before, after); err != nil {
			return err
		}
		options := contents.ChangeOptions{StartSlot: w.start, EndSlot: w.end, IncludesIDs: true, MayRepeat: true, AvoidsBefore: true}
		err := contents.ScanChanges(ctx, before, after, options, func(changes iter.Seq[*contents.Change]) error { return w.addChanges(ctx, 2*index, changes) })
		if err != nil {
			return err
		}
	}
	return nil
}

// addBuckets passes on which ids the source shards still retain at target.
func (w *chunkWriter) addBuckets(ctx context.Context, target *contents.Snapshot) error {
	headers, err := target.ListHeaders(ctx, w.start, w.end)
	if err != nil {
		return err
	}
	var buckets []record.Bucket
	oldestUsed := record.Bucket(math.MaxUint32)
	for _, header := range headers {
		buckets = append(buckets, header.OpenBucket)
		for _, closed := range header.ClosedBuckets {
			buckets = append(buckets, closed.Bucket)
		}
		if len(header.ClosedBuckets) > 0 || header.HasStoredIDs() && !header.IsOpenBucketEmpty {
			oldestUsed = min(oldestUsed, header.GetOldestBucket())
		}
	}
	slices.Sort(buckets)
	if len(w.request.Legs) > 1 {
		w.chunks[0] = w.chunks[0].AppendRewind(buckets[len(buckets)-1], time.Now().UnixMilli())
	}
	w.chunks[0] = w.chunks[0].AppendBuckets(slices.Compact(buckets), oldestUsed)
	return nil
}

// checkRetiredIDs fails if a source shard has gone back by more than the retention of ids. This shard may still have
// ids of the discarded history that before has retired, and no change would delete them.
func (w *chunkWriter) checkRetiredIDs(ctx context.Context, before, after *contents.Snapshot) error {
	earlier, beforeErr := before.ListHeaders(ctx, w.start, w.end)
	later, afterErr := after.ListHeaders(ctx, w.start, w.end)
	for index := range min(len(earlier), len(later)) {
		if open, oldest := later[index].OpenBucket, earlier[index].GetOldestBucket(); open < oldest {
			return fmt.Errorf("%w: cut %s ends at id bucket %d, and the applied cut starts at %d", errNeedsCopy, after.Manifest.ID, open, oldest)
		}
	}
	return cmp.Or(beforeErr, afterErr)
}

func (w *chunkWriter) addChanges(ctx context.Context, firstPass int, changes iter.Seq[*contents.Change]) (err error) {
	changeCount := 0
	for change := range changes {
		data, pass := change.After.Encoded, firstPass+1
		if change.Kind.IsTransaction() && data == nil {
			pass = firstPass
		} else if change.Kind.IsTransaction() {
			data, err = clearLaterAttempt(data, w.group.Generation())
		}
		if err == nil {
			err = w.addRecord(ctx, pass, change.RecordKey, data)
		}
		if err != nil {
			break
		}
		changeCount++
	}
	storedChanges.Add(float64(changeCount))
	return err
}

// clearLaterAttempt keeps the record of another cluster from matching an attempt that generation may start after a promotion.
func clearLaterAttempt(data []byte, generation base.Generation) ([]byte, error) {
	transaction, err := record.DecodeTransaction(data)
	if err != nil || transaction.Attempt.Generation < generation {
		return data, err
	}
	transaction.Attempt = record.Attempt{}
	return record.AppendTransaction(make([]byte, 0, len(data)), &transaction), nil
}

func (w *chunkWriter) addRecord(ctx context.Context, pass int, recordKey, data []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.chunks[pass] = w.chunks[pass].AppendRecord(recordKey, data)
	if len(w.chunks[pass]) >= chunkBytes {
		w.flushChunk(ctx, pass)
	}
	return w.err
}

func (w *chunkWriter) flushChunk(ctx context.Context, pass int) {
	if len(w.chunks[pass]) > 0 && w.err == nil {
		_, w.err = w.executeCommand(ctx, kv.StandbyCommand{Action: kv.StandbyStore, WriterID: w.id, Pass: uint8(pass), Chunk: w.chunks[pass]})
		w.chunks[pass] = w.chunks[pass][:0]
	}
}
