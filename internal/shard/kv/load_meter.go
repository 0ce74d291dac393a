package kv

import "github.com/lirawell/stillpoint/internal/base"

// GetRequestCounts returns the reads that the local replica of group has served, and the keys that it has written and scanned.
func (s *Service) GetRequestCounts(group base.GroupID) (readCount, writeCount, scannedKeyCount int64) {
	local := s.getShard(group)
	if local == nil {
		return 0, 0, 0
	}
	return local.readCount.Load(), local.values.writeCount.Load(), local.scannedKeyCount.Load()
}
