// Package export writes the changes or the whole state of shards to a repository, as pieces in a few packs.
package export

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	defaultPackBytes = 256 << 20
	// stepBytes is the work between two calls of the pacer. It takes about 0.1 ms of CPU.
	stepBytes = 32 << 10
	// omittedCostDivisor scales the work of a value that is only skipped. Evidence is most of a payment's changes.
	omittedCostDivisor = 16
)

var (
	exportedShards = promauto.NewCounterVec(prometheus.CounterOpts{Name: "stillpoint_export_shards_total",
		Help: "Exported shards, by kind: unchanged, increment, rebase, full or gap."}, []string{"kind"})
	uploadedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "stillpoint_export_uploaded_bytes_total",
		Help: "Bytes of the packs that this node stored in a repository."})
)

// Range selects what to export of one shard.
type Range struct {
	Shard base.ShardID
	// AfterIndex is the Raft index after which changes are exported. If it is 0, or the change log
	// does not reach back to it, the whole state is exported as a base.
	AfterIndex uint64
	// The replica must have applied MinIndex, and an entry of MinTerm or a later term.
	MinIndex, MinTerm uint64
	// MaxBaseBytes, unless 0, makes the export measure the shard, and write a base if it is no larger.
	MaxBaseBytes int64
}

// Result describes the export of a Range. It has no piece if nothing changed, or if the shard is
// empty and both indexes of the range are 0. Otherwise it has one.
type Result struct {
	repository.Shard
	// LiveBytes and LiveRecordCount are set if the shard was measured.
	LiveBytes       int64 `json:"live_bytes,omitempty"`
	LiveRecordCount int64 `json:"live_record_count,omitempty"`
	// SizeDeviation is the root of the summed squared differences between the records' sizes and their mean.
	// It is set if the whole state was read.
	SizeDeviation int64 `json:"size_deviation,omitempty"`
}

// Request describes one node's part of an upload.
type Request struct {
	// Pin includes the groups of all Ranges. Each is released once it is read, and the caller closes
	// the pin. If Pin is nil, each group of Engine is pinned only while it is read.
	Pin        *storage.Pin
	Engine     *storage.Engine
	Repository *repository.Repository
	SnapshotID string
	Node       base.NodeID
	Generation base.Generation
	// Recipients are the age public keys for which packs are encrypted.
	Recipients []string
	Pacer      *pace.Pacer
	Priority   pace.Priority
	Ranges     []Range
	// WorkerCount ranges are exported at once. The default is 1.
	WorkerCount int
	// PackBytes is the size from which a pack takes no further piece. The default is 256 MiB.
	PackBytes int64
	// MaxBytes, unless 0, is the work after which no further range is started.
	MaxBytes int64
	// GetDueKeys, unless nil, returns the encoded record.DueKeys that an increment of group up to appliedIndex includes.
	GetDueKeys func(ctx context.Context, group base.GroupID, appliedIndex uint64) (encoded base.Record, isKnown bool)
	// IsAborted, unless nil, selects the intents that are exported as refusals.
	IsAborted func(*record.Intent) bool
	// CheckRepository, unless nil, is called before the first pack.
	CheckRepository func(context.Context) error
	// OnProgress, unless nil, receives the bytes of work done since its previous call. Each worker calls it, and
	// so does the repository's driver, with 0, while it sends buffered bytes.
	OnProgress func(byteCount int)
}

// job is the state that the workers of one WriteRanges share.
type job struct {
	Request
	// results[i] belongs to the worker that started Ranges[i].
	results []Result
	// startedCount can exceed the number of ranges.
	startedCount, doneBytes atomic.Int64
	checkRepositoryOnce     func() error
}

// exporter is one worker of a job. It writes its own packs.
type exporter struct {
	*job
	writer *repository.PackWriter
	// pendingIndexes has the indexes of the results whose pieces are in writer, in order.
	pendingIndexes []int
	unpacedBytes   int
}

// WriteRanges returns one result for each range that it started, once all their pieces are durable.
func WriteRanges(ctx context.Context, request Request) ([]Result, error) {
	if request.PackBytes <= 0 {
		request.PackBytes = defaultPackBytes
	}
	if request.OnProgress != nil {
		ctx = driver.WithTransferProgress(ctx, func() { request.OnProgress(0) })
	}
	workers, ctx := errgroup.WithContext(ctx)
	shared := &job{Request: request, results: make([]Result, len(request.Ranges))}
	if request.CheckRepository != nil {
		shared.checkRepositoryOnce = sync.OnceValue(func() error { return request.CheckRepository(ctx) })
	}
	for range max(request.WorkerCount, 1) {
		workers.Go(func() error { return (&exporter{job: shared}).exportRanges(ctx) })
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	return shared.results[:min(int(shared.startedCount.Load()), len(shared.results))], nil
}

func (e *exporter) exportRanges(ctx context.Context) error {
	defer func() {
		if e.writer != nil {
			e.writer.Abort()
		}
	}()
	for e.MaxBytes == 0 || e.doneBytes.Load()+int64(e.unpacedBytes) < e.MaxBytes {
		index := int(e.startedCount.Add(1)) - 1
		if index >= len(e.Ranges) {
			break
		}
		if err := e.exportShard(ctx, index); err != nil {
			return fmt.Errorf("export shard %d: %w", e.Ranges[index].Shard, err)
		}
		if e.writer != nil && e.writer.Size() >= e.PackBytes {
			if err := e.commitPack(); err != nil {
				return err
			}
		}
	}
	return e.commitPack()
}

func (e *exporter) exportShard(ctx context.Context, index int) (err error) {
	planned := e.Ranges[index]
	group, pin := base.NewGroupID(e.Generation, planned.Shard), e.Pin
	if pin == nil {
		pin, err = e.Engine.Pin([]base.GroupID{group})
		if err != nil {
			return err
		}
		defer pin.Close()
	}
	defer pin.Release(group)
	applied, err := pin.GetApplied(group)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	if minIndex := max(planned.MinIndex, planned.AfterIndex); applied.Index < minIndex || applied.Term < planned.MinTerm {
		return fmt.Errorf("the replica is at index %d of term %d, expected at least index %d and term %d", applied.Index, applied.Term, minIndex, planned.MinTerm)
	}
	result := Result{Shard: repository.Shard{ID: planned.Shard, AfterIndex: planned.AfterIndex, AppliedIndex: applied.Index, Term: applied.Term, Node: e.Node}}
	source, kind, err := e.selectSource(ctx, pin, planned, &result)
	if err != nil {
		return err
	}
	hasPiece, err := e.writePiece(ctx, source, &result, result.AfterIndex == 0 && max(planned.AfterIndex, planned.MinIndex) > 0)
	if hasPiece {
		e.pendingIndexes = append(e.pendingIndexes, index)
	} else {
		kind = "unchanged"
	}
	e.results[index] = result
	exportedShards.WithLabelValues(kind).Inc()
	return err
}

// selectSource returns the changes of a shard, or its state, in which case it clears result.AfterIndex.
func (e *exporter) selectSource(ctx context.Context, pin *storage.Pin, planned Range, result *Result) (source base.Source, kind string, err error) {
	group, kind := base.NewGroupID(e.Generation, planned.Shard), "full"
	if planned.MaxBaseBytes > 0 {
		err = e.openState(pin, group, result)(ctx, func(stored base.Record) error {
			result.LiveBytes += int64(len(stored.Key) + len(stored.Value))
			result.LiveRecordCount++
			return nil
		})
		if err != nil {
			return nil, "", err
		}
		if result.LiveBytes <= planned.MaxBaseBytes {
			result.AfterIndex, kind = 0, "rebase"
		}
	}
	if result.AfterIndex > 0 {
		source, err = pin.OpenChanges(group, result.AfterIndex)
		if result.InheritsBase() {
			source = addHeader(source, pin.OpenState(group))
		}
		if !errors.Is(err, storage.ErrChangeLogGap) {
			return e.addDueKeys(ctx, e.wrapSource(source), group, result.AppliedIndex), "increment", err
		}
		result.AfterIndex, kind = 0, "gap"
	}
	return e.openState(pin, group, result), kind, nil
}

// openState returns all records of group. Reading them sets result.SizeDeviation.
func (e *exporter) openState(pin *storage.Pin, group base.GroupID, result *Result) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		var count, sum, squareSum float64
		err := e.wrapSource(openStateWithoutEvidence(pin, group))(ctx, func(stored base.Record) error {
			size := float64(len(stored.Key) + len(stored.Value))
			count, sum, squareSum = count+1, sum+size, squareSum+size*size
			return visit(stored)
		})
		result.SizeDeviation = int64(math.Sqrt(max(squareSum-sum*sum/max(count, 1), 0)))
		return err
	}
}

var errHasEvidence = errors.New("the source has reached the evidence")

// openStateWithoutEvidence seeks past the shard's evidence, which can be most of its bytes and is in no backup.
func openStateWithoutEvidence(pin *storage.Pin, group base.GroupID) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		var resumeKey []byte
		err := pin.OpenState(group)(ctx, func(stored base.Record) error {
			if len(stored.Key) >= record.PrefixLength && record.Kind(stored.Key[2]) == record.KindEvidence {
				resumeKey = []byte{stored.Key[0], stored.Key[1], byte(record.KindEvidence + 1)}
				return errHasEvidence
			}
			return visit(stored)
		})
		if !errors.Is(err, errHasEvidence) {
			return err
		}
		return pin.OpenRange(group, resumeKey, nil)(ctx, visit)
	}
}

// wrapSource paces source, and leaves out the records that no backup holds. A shard's header sorts first.
func (e *exporter) wrapSource(source base.Source) base.Source {
	return func(ctx context.Context, visit func(base.Record) error) error {
		var header record.Header
		return source(ctx, func(stored base.Record) (err error) {
			if len(stored.Key) == record.PrefixLength && record.Kind(stored.Key[2]) == record.KindHeader && !stored.IsTombstone {
				header, err = record.DecodeHeader(stored.Value)
			}
			if err == nil && e.IsAborted != nil && len(stored.Key) >= record.PrefixLength && !stored.IsTombstone {
				stored.Value, err = record.RefuseIntents(record.Kind(stored.Key[2]), stored.Value, e.IsAborted)
			}
			if err != nil {
				return err
			}
			if header.IsOmitted(stored.Key) {
				return e.recordWork(ctx, len(stored.Key)+len(stored.Value)/omittedCostDivisor)
			}
			memory.WaitForCollection(int64(len(stored.Value)))
			if err := visit(stored); err != nil {
				return err
			}
			return e.recordWork(ctx, len(stored.Key)+len(stored.Value))
		})
	}
}

var errHasRecord = errors.New("the source has a record")

// writePiece writes nothing for an empty source, unless isRequired. It then opens no pack either, so
// that an idle node sends no request.
func (e *exporter) writePiece(ctx context.Context, source base.Source, result *Result, isRequired bool) (hasPiece bool, err error) {
	if !isRequired && (e.writer == nil || result.AfterIndex == 0) {
		if err := source(ctx, func(base.Record) error { return errHasRecord }); !errors.Is(err, errHasRecord) {
			return false, err
		}
	}
	if err := e.openPack(ctx); err != nil {
		return false, err
	}
	recordCount, err := e.writer.WritePiece(ctx, source, result.AfterIndex, result.AppliedIndex)
	return recordCount > 0 || result.AfterIndex == 0, err
}

func (e *exporter) openPack(ctx context.Context) (err error) {
	if e.checkRepositoryOnce != nil {
		err = e.checkRepositoryOnce()
	}
	if err == nil && e.writer == nil {
		e.writer, err = e.Repository.NewPackWriter(ctx, e.SnapshotID, repository.NewPackName(e.Node), e.Recipients)
	}
	return err
}

// commitPack makes the open pack durable, if there is one.
func (e *exporter) commitPack() error {
	if e.writer == nil {
		return nil
	}
	pieces, err := e.writer.Commit()
	if err != nil {
		return err
	}
	for position, index := range e.pendingIndexes {
		e.results[index].Pieces = pieces[position : position+1 : position+1]
	}
	uploadedBytes.Add(float64(pieces[0].Pack.Size))
	e.writer, e.pendingIndexes = nil, nil
	return nil
}

// recordWork accounts for byteCount bytes of work, and waits for the pacer at the end of a step.
func (e *exporter) recordWork(ctx context.Context, byteCount int) error {
	e.unpacedBytes += byteCount
	if e.unpacedBytes < stepBytes {
		return nil
	}
	byteCount, e.unpacedBytes = e.unpacedBytes, 0
	e.doneBytes.Add(int64(byteCount))
	if e.OnProgress != nil {
		e.OnProgress(byteCount)
	}
	return e.Pacer.WaitForBytes(ctx, e.Priority, byteCount)
}
