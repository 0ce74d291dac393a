package kv

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// watchedKeyOverheadBytes is about the memory of one key in a watchIndex and in its watch.
const watchedKeyOverheadBytes = 320

var errWatchMemoryFull = fmt.Errorf("%w: watched keys would exceed their share of --memory", multiraft.ErrNotProposed)

func measureWatchMemory(keys [][]byte) (byteCount int64) {
	for _, key := range keys {
		byteCount += int64(watchedKeyOverheadBytes + 2*len(key))
	}
	return max(byteCount, watchedKeyOverheadBytes)
}

// setWatchMemory replaces the part of Service.watchMemoryBytes that the stored watches of s take.
func (s *shard) setWatchMemory(byteCount int64) {
	if byteCount != s.storedWatchBytes.Load() {
		s.service.watchMemoryBytes.Add(byteCount - s.storedWatchBytes.Swap(byteCount))
	}
}

// addProposedWatchMemory charges, or if negative releases, the byteCount of a WATCH in flight.
func (s *shard) addProposedWatchMemory(byteCount int64) {
	s.proposedWatchBytes.Add(byteCount)
	s.service.watchMemoryBytes.Add(byteCount)
}

// hasWatchMemory bounds watches as HasIntentMemory bounds intents, by a separate limit of the same size.
func (s *Service) hasWatchMemory(local *shard, term uint64) bool {
	if s.config.IntentMemory == nil {
		return true
	}
	limitBytes, shardBytes := s.config.IntentMemory.GetLimitBytes(), local.proposedWatchBytes.Load()
	if local.watches.term.Load() == term { // Otherwise the WATCH drops them.
		shardBytes += local.storedWatchBytes.Load()
	}
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	return s.watchMemoryBytes.Load() <= limitBytes || shardBytes*int64(len(s.shards)) <= limitBytes
}
