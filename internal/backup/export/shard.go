package export

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// A point read is charged to the pacer as the bytes that a scan exports in the same time. The
	// limit keeps reads that wait for the disk from starving the export.
	scanTimePerByte    = 4 * time.Nanosecond
	maxLookupCostBytes = 2 << 10
	// The size of an increment is estimated from its first exactSampleCount keys and from every
	// sampleInterval-th later one.
	exactSampleCount = 32
	sampleInterval   = 16
	// minMeasuredGain is the factor by which a shard's measured size must exceed the estimate to
	// postpone a re-base. It keeps measurements rare.
	minMeasuredGain = 1.03
)

// The kinds of export of one shard.
const (
	kindUnchanged = "unchanged"
	kindIncrement = "increment"
	kindMerge     = "merge"
	kindRebase    = "rebase"
	// kindFull has no usable base, and kindGap a change log that does not reach back to its base.
	kindFull = "full"
	kindGap  = "gap"
)

var shardsCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stillpoint_export_shards_total",
	Help: "Exported shards, by kind: unchanged, increment, merge, rebase, full or gap.",
}, []string{"kind"})

// shardPlan says how to export one shard.
type shardPlan struct {
	kind string
	// kept has the earlier pieces that stay in the chain. If it is empty, the new piece is a full one.
	kept []repository.Piece
	// afterIndex is the index whose state kept represents, and liveBytes the shard's estimated size.
	afterIndex uint64
	liveBytes  int64
}

// planShard decides how to export group, which is pinned at appliedIndex, given its previous export.
func (e *exporter) planShard(group base.GroupID, appliedIndex uint64, previous repository.Shard) (shardPlan, error) {
	if previous.AppliedIndex == 0 || previous.AppliedIndex > appliedIndex || len(previous.Pieces) == 0 ||
		!repository.CanExtend(previous.Pieces, e.Recipients) {
		return shardPlan{kind: kindFull}, nil
	}
	changeLogStart, err := e.Pin.GetChangeLogStart(group)
	if err != nil || previous.AppliedIndex < changeLogStart {
		return shardPlan{kind: kindGap}, err
	}
	changes, err := e.estimateChanges(group, previous.AppliedIndex)
	if err != nil || changes.count == 0 {
		return shardPlan{kind: kindUnchanged, kept: previous.Pieces}, err
	}
	current := chain{previous.ID, previous.Pieces, e.rewriteCount*rewriteBudgetDivisor >= len(e.Shards)}
	liveBytes := current.estimateLiveBytes(changes)
	if seemsTooLarge := current.isTooLarge(changes, liveBytes); seemsTooLarge || current.isMeasurementDue(changes) {
		// The estimate misses growth, so it is checked before it causes an upload.
		estimatedBytes := liveBytes
		if liveBytes, err = e.measureLiveBytes(group); err != nil {
			return shardPlan{}, err
		}
		if current.isTooLarge(changes, liveBytes) || seemsTooLarge && float64(liveBytes) < minMeasuredGain*float64(estimatedBytes) {
			return shardPlan{kind: kindRebase}, nil
		}
	}
	switch keptCount := current.selectKeptCount(changeLogStart); keptCount {
	case 0:
		return shardPlan{kind: kindGap}, nil
	case len(previous.Pieces):
		return shardPlan{kindIncrement, previous.Pieces, previous.AppliedIndex, liveBytes}, nil
	default:
		// A merge reads the pin, not the repository, so it needs no decryption key.
		return shardPlan{kindMerge, previous.Pieces[:keptCount], previous.Pieces[keptCount-1].AppliedIndex, liveBytes}, nil
	}
}

// estimateChanges counts the keys changed after afterIndex, and estimates their bytes from a sample.
func (e *exporter) estimateChanges(group base.GroupID, afterIndex uint64) (totals recordTotals, err error) {
	reader := e.Pin.GetReader(group)
	var sampled recordTotals
	err = e.scanChanges(group, afterIndex, func(key []byte) error {
		totals.count++
		if totals.count > exactSampleCount && totals.count%sampleInterval != 0 {
			return e.recordWork(len(key))
		}
		value, _, err := e.readValue(reader, key)
		if err != nil {
			return err
		}
		if byteCount := int64(len(key) + len(value)); totals.count <= exactSampleCount {
			totals.bytes += byteCount
		} else {
			sampled.count, sampled.bytes = sampled.count+1, sampled.bytes+byteCount
		}
		return nil
	})
	if sampled.count > 0 {
		totals.bytes += sampled.bytes / sampled.count * (totals.count - exactSampleCount)
	} else if totals.count > exactSampleCount {
		totals.bytes = totals.bytes * totals.count / exactSampleCount
	}
	return totals, err
}

func (e *exporter) measureLiveBytes(group base.GroupID) (liveBytes int64, err error) {
	err = e.scanRecords(group, func(key, value []byte) error {
		liveBytes += int64(len(key) + len(value))
		return nil
	})
	return liveBytes, err
}

// writeChanges adds the pinned value, or a tombstone, of each key changed after afterIndex.
func (e *exporter) writeChanges(group base.GroupID, afterIndex uint64) error {
	reader := e.Pin.GetReader(group)
	return e.scanChanges(group, afterIndex, func(key []byte) error {
		value, found, err := e.readValue(reader, key)
		if err != nil {
			return err
		}
		if !found {
			return e.writer.AddTombstone(key)
		}
		return e.writer.Add(key, value)
	})
}

// readValue is a paced reader.Get.
func (e *exporter) readValue(reader storage.Reader, key []byte) (value []byte, found bool, err error) {
	start := time.Now()
	if value, found, err = reader.Get(key); err != nil {
		return nil, false, err
	}
	return value, found, e.recordWork(min(int(time.Since(start)/scanTimePerByte), maxLookupCostBytes) + len(key) + len(value))
}

func (e *exporter) scanChanges(group base.GroupID, afterIndex uint64, visit func(key []byte) error) error {
	var visitErr error
	scanErr := e.Pin.ScanChanges(group, afterIndex, func(key []byte) bool {
		visitErr = visit(key)
		return visitErr == nil
	})
	return errors.Join(scanErr, visitErr)
}

// scanRecords visits all records of group, paced.
func (e *exporter) scanRecords(group base.GroupID, visit func(key, value []byte) error) error {
	var visitErr error
	scanErr := e.Pin.GetReader(group).Scan(nil, nil, func(key, value []byte) bool {
		if visitErr = visit(key, value); visitErr == nil {
			visitErr = e.recordWork(len(key) + len(value))
		}
		return visitErr == nil
	})
	return errors.Join(scanErr, visitErr)
}
