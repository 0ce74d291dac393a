package kv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// The replicated clock of a slow shard lags by the time that its entries take to commit. A cut must not
// use the leader's time instead: an entry in flight may still extend a due key, and a read may
// still return it. So the leader logs the time of the cut, and until that entry is applied it records
// the earliest expiry time of any value that a command uses. No client can see the keys that expire
// before both times again, so the cut treats them as expired (journal/expiry-in-cuts.md).
// A listing does not count: it follows the replicated clock, and the cut completes only after that has advanced.

const (
	// maxCutClockLag is how long a key may have been due before its cut needs a cutClock.
	maxCutClockLag = 2 * reclaimInterval
	// cutClockTimeout is below barrier.StallTimeout.
	cutClockTimeout = 10 * time.Second
)

// ErrClockBehind means that a shard with overdue keys could not log the time of a cut.
var ErrClockBehind = errors.New("the shard has overdue keys, and could not advance its clock")

// cutClock is the time up to which the keys of one shard count as expired in one cut.
type cutClock struct {
	// startMillis is at most the replicated clock at the cut. Keys up to it have expired already.
	startMillis int64
	// startIndex is at most the applied index of the cut.
	startIndex uint64
	// millis starts as the leader's time at the cut, and only decreases.
	millis atomic.Int64
	// views is held for reading by each View that reports to the clock. None starts once isFinal is set.
	views   sync.RWMutex
	isFinal atomic.Bool
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// noteLiveExpiry records that a command may have used a value that expires at expiresAtMillis. c may be nil.
func (c *cutClock) noteLiveExpiry(expiresAtMillis int64) {
	if c != nil && expiresAtMillis > c.startMillis {
		storeMinimum(&c.millis, expiresAtMillis-1)
	}
}

// storeMinimum lowers target to value, and reports whether it was higher.
func storeMinimum(target *atomic.Int64, value int64) bool {
	for current := target.Load(); value < current; current = target.Load() {
		if target.CompareAndSwap(current, value) {
			return true
		}
	}
	return false
}

// beginView reports whether a View must report to c, which may be nil, and then call c.views.RUnlock.
func (c *cutClock) beginView() bool { return c != nil && !c.isFinal.Load() && c.views.TryRLock() }

// CutClocks has the clocks of the shards that had overdue keys at one cut.
type CutClocks map[base.GroupID]*cutClock

// StartCutClocks must be called just before the apply gate closes for a cut. It does not block, and
// its work ends by itself. A late leader calls it after the cut, so no clock passes earliestTime, which precedes the cut.
func (s *Service) StartCutClocks(earliestTime time.Time) CutClocks {
	clocks := CutClocks{}
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	for group, local := range s.shards {
		term, isServing := s.host.GetServingTerm(group)
		if !isServing || !local.records.getPublishedHeader().HasExpiries || s.isRedoPending(group) {
			continue
		}
		dueMillis := min(local.locks.findEarliestExpiry(), local.expiry.findEarliestMillis())
		startMillis, nowMillis := local.publishedClockMillis.Load(), local.estimateTimeMillis()-time.Since(earliestTime).Milliseconds()
		if nowMillis-max(dueMillis, startMillis) <= maxCutClockLag.Milliseconds() {
			continue
		}
		clock := &cutClock{startMillis: startMillis, startIndex: local.GetAppliedIndex(), done: make(chan struct{})}
		clock.millis.Store(nowMillis)
		local.values.cutClock.Store(clock)
		clocks[group] = clock
		s.background.Go(func() {
			clock.err = s.finishCutClock(local, clock, term, nowMillis)
			close(clock.done)
		})
	}
	return clocks
}

// WaitForTime returns the time up to which the keys of group have expired in the cut, or 0 if the
// replicated clock decides that.
func (c CutClocks) WaitForTime(ctx context.Context, group base.GroupID) (clockMillis int64, err error) {
	clock := c[group]
	if clock == nil {
		return 0, nil
	}
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-clock.done:
	}
	if clock.err != nil {
		return 0, fmt.Errorf("shard %d: %w: %w", group.Shard(), ErrClockBehind, clock.err)
	}
	return clock.millis.Load(), nil
}

// finishCutClock advances the replicated clock to cutMillis within term, so that every later leader starts from it.
func (s *Service) finishCutClock(local *shard, clock *cutClock, term uint64, cutMillis int64) error {
	defer clock.isFinal.Store(true)
	ctx, cancel := context.WithTimeout(s.lifetime, cutClockTimeout)
	defer cancel()
	for local.publishedClockMillis.Load() < cutMillis {
		if currentTerm, isServing := s.host.GetServingTerm(local.group); !isServing || currentTerm != term {
			return multiraft.ErrNotLeader
		}
		if _, err := s.Execute(local.group, encodeReclaimCommand(cutMillis, nil)); err != nil && syncutil.Sleep(ctx, minTimerInterval) != nil {
			return err
		}
	}
	if local.stored.GetApplied().Term != term || local.values.cutClock.Load() != clock {
		return multiraft.ErrNotLeader
	}
	// An intent keeps its key alive after this, even one that has not read it. The cut decides its own intents.
	err := local.View(new(View), &Selection{IsRange: true, firstIndex: clock.startIndex + 1}, func(view *View) error {
		for recordKey, pending := range view.patches {
			if pending.clockMillis >= cutMillis {
				continue
			}
			if _, _, err := view.Get([]byte(recordKey)); err != nil {
				return err
			}
		}
		return nil
	})
	clock.isFinal.Store(true)
	clock.views.Lock() // It waits for the views of earlier states.
	defer clock.views.Unlock()
	return err
}
