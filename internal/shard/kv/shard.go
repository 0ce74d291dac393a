package kv

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// shard is a local replica: its machine, and the state that the service keeps outside the log.
type shard struct {
	*Replica
	stored   *storage.Group
	service  *Service
	expiry   expiryState
	keyCount cachedKeyCount
	// chargedIntentBytes is its part of Config.IntentMemory.
	chargedIntentBytes atomic.Int64
	// These are its parts of Service.watchMemoryBytes.
	storedWatchBytes, proposedWatchBytes atomic.Int64
	watchClaims                          watchClaims
	// These belong to sweepWatches.
	watchSweepTerm uint64
	watchSweepTime time.Time
	// publishedClockMillis is the replicated clock as of the last Publish.
	publishedClockMillis atomic.Int64
	// publishedIndex is the applied index as of the last Publish.
	publishedIndex atomic.Uint64
	mark           atomic.Pointer[holdMark]

	clockMutex sync.Mutex
	// The replicated clock was at anchorMillis at anchorTime.
	anchorMillis int64
	anchorTime   time.Time
}

func newShard(service *Service, machine *Machine, stored *storage.Group) *shard {
	machine.HandleEvents, machine.sessions.readHoldCount = service.handleEvents, &service.readHoldCount
	machine.GetBarrierVersion = func() int64 { return service.host.GetLastHoldTime().UnixNano() }
	local := &shard{Replica: NewReplica(machine, groupStore{stored}), stored: stored, service: service}
	local.initializeExpiry()
	local.Publish()
	return local
}

// Publish implements multiraft.StateMachine.
func (s *shard) Publish() {
	s.Machine.Publish()
	s.publishedIndex.Store(s.GetAppliedIndex())
	s.setWatchMemory(s.watches.memoryBytes)
	if proposed := s.watches.takeProposed(); len(proposed) > 0 {
		s.releaseWatches(s.watchClaims.addWatches(proposed))
	}
	s.chargeIntentMemory(s.votes.intentBytes &^ (intentChargeBytes - 1))
	if clockMillis := s.records.header.ClockMillis; clockMillis != s.publishedClockMillis.Load() {
		s.publishedClockMillis.Store(clockMillis)
		s.clockMutex.Lock()
		if clockMillis > s.extrapolateClockLocked() {
			s.anchorMillis, s.anchorTime = clockMillis, time.Now()
		}
		s.clockMutex.Unlock()
	}
	if expiry := s.values.takeEarliestExpiry(); expiry != math.MaxInt64 {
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

// estimateTimeMillis returns the time to put in a command, or 0 if this node does not lead the shard
// yet. It is the wall time that a majority of the replicas has reached, unless that is behind the
// replicated clock: keys must keep expiring after the clocks were set back.
func (s *shard) estimateTimeMillis() int64 {
	wallMillis, isKnown := s.service.host.GetTimeMillis(s.group)
	if !isKnown {
		return 0
	}
	s.clockMutex.Lock()
	defer s.clockMutex.Unlock()
	return max(wallMillis, s.extrapolateClockLocked())
}

// groupStore reports a removed replica as a lost leadership.
type groupStore struct{ *storage.Group }

// View implements Store.
func (s groupStore) View(read func(storage.Reader) error) error {
	err := s.Group.View(read)
	if errors.Is(err, storage.ErrNoGroup) || errors.Is(err, storage.ErrClosed) {
		return multiraft.ErrNotLeader
	}
	return err
}

func (s *shard) view(read func(storage.Reader) error) error { return s.ViewRecords(read) }

func (s *shard) selectValues(resumeKey []byte) RecordRange {
	return RecordRange{Kind: record.KindValue, StartSlot: s.startSlot, EndSlot: s.endSlot, ResumeKey: resumeKey}
}
