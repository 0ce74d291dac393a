package storage

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// A value is never split between blocks, so the memory of flushes, compactions and scans grows with the size of
// the values. While large ones are written, less of that work runs at once. Each kind gets 1/workDivisor of
// Options.MemoryBytes, but always enough for one.
const (
	largeValueBytes   = 64 << 10
	largeValueTimeout = time.Minute
	workDivisor       = 4
	// An sstable writer holds about writerCopyCount copies of a block, and a reader readerCopyCount.
	writerCopyCount, readerCopyCount = 8, 2
	// A compaction may have to read minLargeRunCount runs with large values, however large those are.
	minLargeRunCount    = 6
	compactionCopyCount = writerCopyCount + minLargeRunCount*readerCopyCount
)

// largeValueTracker remembers the largest value of about the last largeValueTimeout. Concurrent updates may be lost.
type largeValueTracker struct {
	byteCount atomic.Int64
	expiry    atomic.Pointer[time.Time]
	// uncoveredBytes is the memory for work on large values that the block cache cannot provide.
	uncoveredBytes atomic.Int64

	// mutex guards the part of the block cache that is reserved for work on large values.
	mutex         sync.Mutex
	reservedBytes int64
	releaseCache  func()
}

func (e *Engine) observeValue(value []byte) {
	t := &e.largeValues
	if len(value) > largeValueBytes && int64(len(value)) > t.getLargestBytes()/2 {
		t.byteCount.Store(max(t.getLargestBytes(), int64(len(value))))
		t.expiry.Store(new(time.Now().Add(largeValueTimeout)))
		e.resizeBlockCache()
	}
}

// resizeBlockCache takes the memory of one flush and one compaction of large values from the block cache, which
// could hold only a few of them anyway.
func (e *Engine) resizeBlockCache() {
	t, cache := &e.largeValues, e.pebbleOptions.Cache
	t.mutex.Lock()
	defer t.mutex.Unlock()
	workBytes := t.getLargestBytes() * (writerCopyCount + compactionCopyCount)
	byteCount := min(workBytes, cache.MaxSize()*7/8)
	t.uncoveredBytes.Store(workBytes - byteCount)
	if byteCount == t.reservedBytes {
		return
	}
	if t.releaseCache != nil {
		defer t.releaseCache()
	}
	t.reservedBytes, t.releaseCache = byteCount, cache.Reserve(int(byteCount))
}

// getLargestBytes returns 0 if no recent value was large.
func (t *largeValueTracker) getLargestBytes() int64 {
	if expiry := t.expiry.Load(); expiry == nil || time.Now().After(*expiry) {
		return 0
	}
	return t.byteCount.Load()
}

// limitConcurrency returns how many tasks fit in memory if each holds copyCount of the largest recent values.
func (e *Engine) limitConcurrency(copyCount int64) int {
	largestBytes := e.largeValues.getLargestBytes()
	if largestBytes == 0 {
		return math.MaxInt
	}
	return int(max(e.options.MemoryBytes/workDivisor/(copyCount*largestBytes), 1))
}

// estimateLargeValueBytes returns the size of the large values or blocks that a read of space may meet, or 0.
func (e *Engine) estimateLargeValueBytes(space keyspace) int64 {
	size := e.sizes.Load().byKeyspace[space]
	if valueBytes := min(max(size.largestMeanValueBytes, e.largeValues.getLargestBytes()), size.rawValueBytes); valueBytes > largeValueBytes {
		return valueBytes
	}
	if size.hasLongKeys {
		return pebbleutil.LongKeyReadBytes
	}
	return 0
}

// reserveScanMemory reserves a block for each level of space, if its values are large. It returns what the caller releases.
func (e *Engine) reserveScanMemory(space keyspace) (byteCount int64) {
	valueBytes := e.estimateLargeValueBytes(space)
	if valueBytes == 0 {
		return 0
	}
	size := e.sizes.Load().byKeyspace[space]
	byteCount = min(size.sortedRunCount*valueBytes, size.rawValueBytes)
	e.scanMemory.reserveBytes(e.lifetime, byteCount)
	return byteCount
}
