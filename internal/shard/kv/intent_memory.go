package kv

import "github.com/lirawell/stillpoint/internal/base"

// intentChargeBytes is the unit in which a replica charges its intents, so that few entries write the shared account.
const intentChargeBytes = 16 << 10

func (s *shard) chargeIntentMemory(byteCount int64) {
	if byteCount == s.chargedIntentBytes.Load() {
		return
	}
	increase := byteCount - s.chargedIntentBytes.Swap(byteCount)
	if increase > 0 {
		s.service.config.IntentMemory.ChargeBytes(increase)
	} else {
		s.service.config.IntentMemory.ReleaseBytes(-increase)
	}
}

// releaseIntentMemory ends the charges of a replica that is replaced or removed. s may be nil.
func (s *shard) releaseIntentMemory() {
	if s != nil {
		s.chargeIntentMemory(0)
		s.setWatchMemory(0)
	}
}

// HasIntentMemory reports whether the leader of group may propose actions that add intents. A committed
// intent must be applied, so only a leader can bound them. Once Config.IntentMemory is full, a shard
// keeps an equal share of it, so that the stuck transactions of a few shards do not stop all others.
func (s *Service) HasIntentMemory(group base.GroupID) bool {
	account := s.config.IntentMemory
	if !account.IsFull() {
		return true
	}
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	local := s.shards[group]
	return local == nil || local.chargedIntentBytes.Load() < account.GetLimitBytes()/int64(len(s.shards))
}
