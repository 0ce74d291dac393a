package storage

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A Prefetch has up to maxPrefetchDepth reads in progress, and all of an engine together have up
	// to maxPrefetchHelperCount beside those of their callers. Each blocks an operating system thread.
	maxPrefetchDepth       = 32
	maxPrefetchHelperCount = 128
	// readsPerHelperDuration is the least work for which a goroutine is started.
	readsPerHelperDuration = 100 * time.Microsecond
	// recentReadInterval is how long after a read from Pebble further ones are expected.
	recentReadInterval = 100 * time.Millisecond
	// readAverageWeight is the inverse of the weight of one read in a moving average.
	readAverageWeight = 16
)

// readStatistics describes the recent point reads from Pebble. Concurrent updates may be lost.
type readStatistics struct {
	origin time.Time
	// lastEnd is relative to origin.
	lastEnd, meanDuration, meanValueBytes atomic.Int64
}

func (s *readStatistics) record(start time.Time, valueBytes int) {
	duration := time.Since(start)
	s.lastEnd.Store(int64(start.Sub(s.origin) + duration))
	s.meanDuration.Add((int64(duration) - s.meanDuration.Load()) / readAverageWeight)
	s.meanValueBytes.Add((int64(valueBytes) - s.meanValueBytes.Load()) / readAverageWeight)
	storedReadsCounter.Inc()
	storedReadSecondsCounter.Add(duration.Seconds())
}

func (s *readStatistics) hasReadWithin(interval time.Duration) bool {
	lastEnd := time.Duration(s.lastEnd.Load())
	return lastEnd != 0 && time.Since(s.origin)-lastEnd < interval
}

// hasLargeValues reports that the row cache would not keep what is read. Concurrent reads of such
// values would also take unbounded memory.
func (s *readStatistics) hasLargeValues() bool { return s.meanValueBytes.Load() > maxCachedRowBytes }

// IsPrefetchUseful reports whether reads have recently missed the memtables and the row cache. If not,
// a Prefetch would only repeat their lookups.
func (e *Engine) IsPrefetchUseful() bool {
	return e.reads.hasReadWithin(recentReadInterval) && !e.reads.hasLargeValues()
}

// Prefetch loads keys into the row cache concurrently, so that a goroutine that then reads them one
// by one waits for the disk once. It changes no result. The zero value is empty.
type Prefetch struct {
	keys      []prefetchKey
	keyBuffer []byte
	nextIndex atomic.Int64
	helpers   sync.WaitGroup
}

type prefetchKey struct {
	group *Group
	key   []byte
}

// Add adds a copy of key, unless group has it in memory. All groups must belong to one engine.
func (p *Prefetch) Add(group *Group, key []byte) {
	tag := computeTag(key)
	group.mutex.Lock()
	isInMemory := group.findLatestLocked(tag, key) != nil
	group.mutex.Unlock()
	if !isInMemory {
		p.keyBuffer = append(p.keyBuffer, key...)
		p.keys = append(p.keys, prefetchKey{group, p.keyBuffer[len(p.keyBuffer)-len(key):]})
	}
}

// Run loads the added keys, and empties p. An error is left for the later read to report.
func (p *Prefetch) Run() {
	if len(p.keys) > 1 {
		e := p.keys[0].group.engine
		serialDuration := time.Duration(e.reads.meanDuration.Load()) * time.Duration(len(p.keys))
		helperCount := min(int(serialDuration/readsPerHelperDuration), len(p.keys), maxPrefetchDepth) - 1
		for range helperCount {
			if !e.prefetchHelpers.TryAcquire(1) {
				break
			}
			p.helpers.Go(func() {
				defer e.prefetchHelpers.Release(1)
				p.loadKeys()
			})
		}
		if helperCount > 0 {
			p.loadKeys()
			p.helpers.Wait()
		}
	}
	clear(p.keys)
	p.keys, p.keyBuffer = p.keys[:0], p.keyBuffer[:0]
	p.nextIndex.Store(0)
}

func (p *Prefetch) loadKeys() {
	for index := p.nextIndex.Add(1) - 1; index < int64(len(p.keys)); index = p.nextIndex.Add(1) - 1 {
		group := p.keys[index].group
		if group.engine.reads.hasLargeValues() {
			return
		}
		_, _, _ = group.getLatest(computeTag(p.keys[index].key), p.keys[index].key, nil)
	}
}
