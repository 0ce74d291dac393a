package kv

import (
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
