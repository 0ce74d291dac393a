package kv

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// shard is a local replica: its machine, and the state that the service keeps outside the log.
type shard struct {
	*Machine
	stored   *storage.Group
	service  *Service
	expiry   expiryState
	keyCount cachedKeyCount
	// publishedClockMillis is the replicated clock as of the last Publish.
	publishedClockMillis atomic.Int64

	mutex sync.Mutex
	// The replicated clock was at anchorMillis at anchorTime.
	anchorMillis int64
	anchorTime   time.Time
	// retentionClock was first seen at retentionClockTime. Publish reads it without the mutex.
	retentionClock     record.RetentionClock
	retentionClockTime time.Time
}

func newShard(service *Service, machine *Machine, stored *storage.Group) *shard {
	local := &shard{Machine: machine, stored: stored, service: service}
	local.initializeExpiry()
	local.Publish()
	return local
}

// Publish implements multiraft.StateMachine.
func (s *shard) Publish() {
	if clockMillis := s.header.ClockMillis; clockMillis != s.publishedClockMillis.Load() {
		s.publishedClockMillis.Store(clockMillis)
		s.mutex.Lock()
		if clockMillis > s.extrapolateClockLocked() {
			s.anchorMillis, s.anchorTime = clockMillis, time.Now()
		}
		s.mutex.Unlock()
	}
	if s.header.Retention != s.retentionClock {
		s.mutex.Lock()
		s.retentionClock, s.retentionClockTime = s.header.Retention, time.Now()
		s.mutex.Unlock()
	}
	if expiry := s.takeEarliestExpiry(); expiry != math.MaxInt64 {
		s.noteExpiry(expiry)
	}
}

// extrapolateClockLocked runs at 7/8 of real time, so that a correct wall clock catches up.
func (s *shard) extrapolateClockLocked() int64 {
	if s.anchorMillis == 0 {
		return 0
	}
	return s.anchorMillis + (time.Since(s.anchorTime) / 8 * 7).Milliseconds()
}

// estimateTimeMillis returns the time to put in a command. It is the wall clock, unless that is
// behind the replicated clock: keys must keep expiring after a clock was set back.
func (s *shard) estimateTimeMillis() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(fault.Now().UnixMilli(), s.extrapolateClockLocked())
}

func (s *shard) view(read func(storage.Reader) error) error {
	err := s.stored.View(read)
	if errors.Is(err, storage.ErrNoGroup) || errors.Is(err, storage.ErrClosed) {
		return multiraft.ErrNotLeader
	}
	return err
}

// viewRange calls read with the state of local as clients see it, for the keys that start with keyPrefix.
func (s *Service) viewRange(local *shard, _ []byte, read func(storage.Reader) error) error { //nolint:unused // For range reads.
	return local.view(read)
}

func (s *shard) selectValues(resumeKey []byte) RecordRange {
	return RecordRange{Kind: record.KindValue, StartSlot: s.startSlot, EndSlot: s.endSlot, ResumeKey: resumeKey}
}

// ReadHeader returns the header of the shard that starts at startSlot.
func ReadHeader(reader storage.Reader, startSlot base.Slot) (record.Header, error) {
	data, found, err := reader.Get(record.AppendKey(nil, startSlot, record.KindHeader, nil))
	if err != nil || !found {
		return record.Header{}, err
	}
	return record.DecodeHeader(data)
}

// visitValues scans from resumeKey in one view, and returns the key at which visit returned false.
func (s *shard) visitValues(resumeKey []byte, visit func(key []byte, value record.Value, isExpired bool) bool) (nextKey []byte, err error) {
	err = s.view(func(reader storage.Reader) error {
		header, err := ReadHeader(reader, s.startSlot)
		if err != nil {
			return err
		}
		nextKey, err = ScanRecords(reader, s.selectValues(resumeKey), func(key, data []byte) (bool, error) {
			value, err := record.DecodeValue(data)
			return err == nil && visit(key, value, value.IsExpired(header.ClockMillis)), err
		})
		return err
	})
	return nextKey, err
}
