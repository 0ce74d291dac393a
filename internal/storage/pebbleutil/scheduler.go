package pebbleutil

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// CompactionScheduler starts the compactions of a Level0Planner and those that Pebble picks, up to Pebble's own
// concurrency limit. It has no ticker, which would cost an idle node 0.4% of a core. The zero value is ready.
type CompactionScheduler struct {
	granters   sync.WaitGroup
	delayNanos atomic.Int64

	// mutex is never held during a call that takes Pebble's mutex.
	mutex sync.Mutex
	// database and plan are set once, by Start.
	database       *pebble.DB
	plan           Level0Planner
	runningCount   int
	isUnregistered bool
	// isGranting means that runGranter is running, and isWoken that it must look for compactions again.
	isGranting, isWoken bool
}

// Start looks for compactions of the open database in the background. Only the arguments of the first call count.
func (s *CompactionScheduler) Start(database *pebble.DB, plan Level0Planner) {
	s.mutex.Lock()
	if s.database == nil {
		s.database, s.plan = database, plan
	}
	s.mutex.Unlock()
	s.wake()
}

// Register implements pebble.CompactionScheduler.
func (*CompactionScheduler) Register(int, pebble.DBForCompaction) {}

// Unregister implements pebble.CompactionScheduler.
func (s *CompactionScheduler) Unregister() {
	s.mutex.Lock()
	s.isUnregistered = true
	s.mutex.Unlock()
	s.granters.Wait()
}

// TrySchedule implements pebble.CompactionScheduler. It makes Pebble wait, so that the planner can go first.
func (s *CompactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.wake()
	return false, nil
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (s *CompactionScheduler) UpdateGetAllowedWithoutPermission() { s.wake() }

// wake looks for compactions in the background. The caller may hold Pebble's mutex.
func (s *CompactionScheduler) wake() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWoken = true
	if !s.isGranting && !s.isUnregistered && s.database != nil {
		s.isGranting = true
		s.granters.Go(s.runGranter)
	}
}

func (s *CompactionScheduler) runGranter() {
	for s.takeWakeup() {
		for s.tryGrant() {
			isWaiting, _ := s.database.GetWaitingCompaction()
			isQueued := queueLevel0Compaction(s.database, s.plan, isWaiting)
			if s.runWaitingCompaction() {
				continue
			}
			s.releaseGrant()
			if !isQueued {
				break
			}
		}
	}
}

// runWaitingCompaction is pebble.DB.Schedule. Pebble 2.1 keeps its pick of a manual compaction after that is cancelled, and
// panics when it is to run. It has then dropped the pick, released its locks and changed nothing else.
func (s *CompactionScheduler) runWaitingCompaction() (isStarted bool) {
	defer func() {
		cause := recover()
		if err, isError := cause.(error); isError && strings.HasPrefix(err.Error(), "did not find manual compaction") {
			s.wake()
		} else if cause != nil {
			panic(cause)
		}
	}()
	return s.database.Schedule(s)
}

func (s *CompactionScheduler) takeWakeup() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isGranting, s.isWoken = s.isWoken, false
	return s.isGranting
}

func (s *CompactionScheduler) tryGrant() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUnregistered || s.runningCount >= s.database.GetAllowedWithoutPermission() {
		return false
	}
	s.runningCount++
	return true
}

func (s *CompactionScheduler) releaseGrant() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
}

// DelayRetry makes the compaction that is ending keep its grant for delay. A failed compaction of level 0 is otherwise repeated at once.
func (s *CompactionScheduler) DelayRetry(delay time.Duration) { s.delayNanos.Store(int64(delay)) }

// Done implements pebble.CompactionGrantHandle.
func (s *CompactionScheduler) Done() {
	time.Sleep(time.Duration(s.delayNanos.Swap(0)))
	s.releaseGrant()
	s.wake()
}

// Started implements pebble.CompactionGrantHandle. The scheduler needs no measurements.
func (*CompactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*CompactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*CompactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
