package kv

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// advanceRetentionClock ends the interval that ends at endMillis. A late or repeated command names
// an earlier interval, and changes nothing.
func (m *Machine) advanceRetentionClock(endMillis, nextIntervalMillis int64) {
	if m.header.Retention.NextMillis == endMillis {
		m.header.Retention = record.RetentionClock{NowMillis: endMillis, NextMillis: endMillis + nextIntervalMillis}
		m.storeHeader()
	}
}

// AdvanceRetentionClock ends the current interval of the retention clock of group, and starts one
// of nextInterval. It does nothing unless this process has seen the current interval for its whole
// length, by its monotonic clock, and the shard has a transaction record.
func (s *Service) AdvanceRetentionClock(group base.GroupID, nextInterval time.Duration) error {
	local, _, err := s.getServingShard(group)
	if err != nil {
		return err
	}
	local.mutex.Lock()
	clock, elapsed := local.retentionClock, time.Since(local.retentionClockTime)
	local.mutex.Unlock()
	if elapsed.Milliseconds() < clock.NextMillis-clock.NowMillis {
		return nil
	}
	var firstKey []byte
	err = local.view(func(reader storage.Reader) (err error) {
		selection := RecordRange{Kind: record.KindTransaction, StartSlot: local.startSlot, EndSlot: local.endSlot}
		firstKey, err = ScanRecords(reader, selection, func(_, _ []byte) (bool, error) { return false, nil })
		return err
	})
	if err == nil && firstKey != nil {
		_, err = s.Execute(group, encodeAdvanceCommand(clock.NextMillis, nextInterval.Milliseconds()))
	}
	return err
}
