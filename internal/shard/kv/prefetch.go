package kv

import (
	"iter"
	"sync/atomic"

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
				if keyCount++; keyCount <= maxPrefetchKeyCount {
					recordKey = record.AppendValueKey(recordKey[:0], key)
					prefetch.Add(local.stored, recordKey)
				}
			})
		}
	}
	prefetch.Run()
}

func (r *Request) usesLog() bool { return r.IsOrdered || len(r.Watches) > 0 || hasWrite(r.Operations) }

// entryPrefetcher bounds the goroutines that load the keys of log entries.
type entryPrefetcher struct{ activeCount atomic.Int32 }

// maxEntryPrefetchCount bounds the prefetches of log entries in progress. Each can block a thread.
const maxEntryPrefetchCount = 64

// Prefetch loads the keys that commands will read while their entries are being replicated, so that
// apply does not wait for the disk once per key. It does not block, and does nothing if the disk is behind.
func (s *shard) Prefetch(commands iter.Seq[[]byte]) {
	activeCount := &s.service.prefetcher.activeCount
	if activeCount.Add(1) > maxEntryPrefetchCount {
		activeCount.Add(-1)
		return
	}
	go func() {
		defer activeCount.Add(-1)
		var prefetch storage.Prefetch
		var recordKey []byte
		visitReadKeys(commands, func(key []byte) {
			recordKey = record.AppendValueKey(recordKey[:0], key)
			prefetch.Add(s.stored, recordKey)
		})
		prefetch.Run()
	}()
}

// visitReadKeys visits up to maxPrefetchKeyCount keys that applying commands can read.
func visitReadKeys(commands iter.Seq[[]byte], visit func(key []byte)) {
	var decoded command
	keyCount := 0
	for data := range commands {
		if decoded.decode(data) != nil || isPlainSet(decoded.operations, decoded.watches) {
			continue
		}
		decoded.visitKeys(func(key []byte) {
			keyCount++
			if keyCount <= maxPrefetchKeyCount {
				visit(key)
			}
		})
	}
}
