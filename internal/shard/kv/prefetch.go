package kv

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxPrefetchKeyCount bounds the rows that one submission loads ahead of its reads, so that the row
// cache still has them when they are read.
const maxPrefetchKeyCount = 1024

// prefetchReads loads the keys of the plain reads among requests concurrently. Without it, a
// pipeline or an MGET would wait for the disk once per key.
func (s *Service) prefetchReads(requests []*Request, prefetch *storage.Prefetch) {
	var recordKey []byte
	keyCount := 0
	for _, request := range requests {
		if request.usesLog() {
			continue
		}
		local := s.getShard(request.Group)
		for index := 0; index < len(request.Operations) && local != nil; index++ {
			request.Operations[index].VisitKeys(func(key []byte) {
				keyCount++
				if keyCount <= maxPrefetchKeyCount {
					recordKey = record.AppendValueKey(recordKey[:0], key)
					prefetch.Add(local.stored, recordKey)
				}
			})
		}
	}
	prefetch.Run()
}

func (r *Request) usesLog() bool { return r.IsOrdered || len(r.Watches) > 0 || hasWrite(r.Operations) }

const (
	// maxEntryPrefetchCount bounds the prefetches of log entries in progress. Each can block a thread.
	maxEntryPrefetchCount = 64
	// A prefetch has waited for the disk if it took diskReadDuration more than cachedReadDuration for each key.
	diskReadDuration, cachedReadDuration = 80 * time.Microsecond, 5 * time.Microsecond
	// Such a prefetch adds diskReadScore to the score, and any other subtracts 1.
	diskReadScore, minUsefulScore, maxScore = 8, 32, 256
	// prefetchSampleInterval is the inverse of the share of entries that are prefetched below minUsefulScore.
	prefetchSampleInterval = 64
)

// entryPrefetcher decides whether to load the keys of log entries ahead of apply. That decodes each
// command twice, so it pays only while reads wait for the disk. Concurrent updates of score may be lost.
type entryPrefetcher struct {
	activeCount, score atomic.Int32
	// inputBlockCount is the result of countInputBlocks after the last slow prefetch.
	inputBlockCount atomic.Int64
}

// countInputBlocks returns the number of blocks that the process has read from storage, past the page cache.
func countInputBlocks() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return usage.Inblock
}

// estimateDiskWait returns duration, or 0 if nothing was read from storage. A prefetch is also slow on
// a busy processor, where more of them would only add to the load.
func (p *entryPrefetcher) estimateDiskWait(duration time.Duration, countBlocks func() int64) time.Duration {
	if duration <= diskReadDuration {
		return duration
	}
	blockCount := countBlocks()
	if p.inputBlockCount.Swap(blockCount) == blockCount {
		return 0
	}
	return duration
}

func (p *entryPrefetcher) tryStart() bool {
	isSelected := p.score.Load() >= minUsefulScore || rand.N(prefetchSampleInterval) == 0
	if !isSelected || p.activeCount.Load() >= maxEntryPrefetchCount {
		return false
	}
	p.activeCount.Add(1)
	return true
}

func (p *entryPrefetcher) finish(keyCount int, duration time.Duration) {
	p.activeCount.Add(-1)
	if duration > diskReadDuration+time.Duration(keyCount)*cachedReadDuration {
		p.score.Store(min(p.score.Load()+diskReadScore, maxScore))
	} else {
		p.score.Store(max(p.score.Load()-1, 0))
	}
}

// TryStartPrefetch implements multiraft.Prefetcher.
func (s *shard) TryStartPrefetch() bool { return s.service.prefetcher.tryStart() }

// Prefetch implements multiraft.Prefetcher. It loads the keys that commands will read while their
// entries are being replicated, so that apply does not wait for the disk once per key.
func (s *shard) Prefetch(commands iter.Seq[[]byte]) {
	prefetcher := &s.service.prefetcher
	go func() {
		var recordKeys [][]byte
		visitReadKeys(commands, func(key []byte) {
			recordKeys = append(recordKeys, record.AppendValueKey(make([]byte, 0, record.PrefixLength+len(key)), key))
		})
		startTime := time.Now()
		s.loadRecords(recordKeys)
		prefetcher.finish(len(recordKeys), prefetcher.estimateDiskWait(time.Since(startTime), countInputBlocks))
	}()
}

// loadRecords brings recordKeys into the row cache. An error is left for apply to report.
func (s *shard) loadRecords(recordKeys [][]byte) {
	var prefetch storage.Prefetch
	for _, recordKey := range recordKeys {
		prefetch.Add(s.stored, recordKey)
	}
	prefetch.Run() // It loads nothing unless there are enough keys for concurrent reads.
	_ = s.view(func(reader storage.Reader) error {
		for _, recordKey := range recordKeys {
			_, _, _ = reader.Get(recordKey)
		}
		return nil
	})
}

// visitReadKeys visits up to maxPrefetchKeyCount keys that applying commands can read.
func visitReadKeys(commands iter.Seq[[]byte], visit func(key []byte)) {
	var decoded command
	keyCount := 0
	for data := range commands {
		if decoded.decode(data) != nil {
			continue
		}
		decoded.operations = slices.DeleteFunc(decoded.operations, isBlindWrite)
		decoded.visitKeys(func(key []byte) {
			keyCount++
			if keyCount <= maxPrefetchKeyCount {
				visit(key)
			}
		})
	}
}

// isBlindWrite reports whether operation replaces its keys without reading them.
func isBlindWrite(operation Operation) bool {
	code := operation.Code
	return (code == CodeSet || code == CodeMultiSet || code == CodeMultiSetExpire) && operation.Flags&readingFlags == 0
}
