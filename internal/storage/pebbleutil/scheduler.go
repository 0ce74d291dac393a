package pebbleutil

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// CompactionScheduler grants compactions up to Pebble's own concurrency limit. It is the default
// scheduler without the 100 ms ticker, which costs an idle node 0.4% of a core. The zero value is ready.
type CompactionScheduler struct {
	database   pebble.DBForCompaction
	granters   sync.WaitGroup
	delayNanos atomic.Int64

	// mutex is never held during a call that takes Pebble's mutex.
	mutex          sync.Mutex
	runningCount   int
	isUnregistered bool
}

// Register implements pebble.CompactionScheduler.
func (s *CompactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

// Unregister implements pebble.CompactionScheduler.
func (s *CompactionScheduler) Unregister() {
	s.mutex.Lock()
	s.isUnregistered = true
	s.mutex.Unlock()
	s.granters.Wait()
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *CompactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUnregistered || s.runningCount >= s.database.GetAllowedWithoutPermission() {
		return false, nil
	}
	s.runningCount++
	return true, s
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler. Pebble may hold its mutex.
func (s *CompactionScheduler) UpdateGetAllowedWithoutPermission() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isUnregistered && s.database != nil {
		s.granters.Go(s.grantWaitingCompactions)
	}
}

func (s *CompactionScheduler) grantWaitingCompactions() {
	for {
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting {
			return
		}
		if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		}
		if !s.database.Schedule(s) {
			s.releaseGrant()
		}
	}
}

func (s *CompactionScheduler) releaseGrant() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
}

// DelayRetry makes the compaction that is ending keep its grant for delay. Pebble repeats a failed compaction of L0 at once.
func (s *CompactionScheduler) DelayRetry(delay time.Duration) { s.delayNanos.Store(int64(delay)) }

// Done implements pebble.CompactionGrantHandle.
func (s *CompactionScheduler) Done() {
	time.Sleep(time.Duration(s.delayNanos.Swap(0)))
	s.releaseGrant()
	s.UpdateGetAllowedWithoutPermission()
}

// Started implements pebble.CompactionGrantHandle. The scheduler needs no measurements.
func (*CompactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*CompactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*CompactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
