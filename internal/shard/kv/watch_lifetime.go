package kv

import (
	"context"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// watchRetention is how long after a WATCH, its loss or its EXEC a shard expects a resend. A client may learn
	// of a silent node only from TCP, which gives up after about 16 minutes.
	watchRetention = 20 * time.Minute
	// minWatchRetention replaces watchRetention where the watches of closed connections would fill the table: for a finished
	// one, and past maxDisconnectedWatchCount for one that has a later one of its user and slot.
	minWatchRetention         = time.Minute
	maxDisconnectedWatchCount = 4096
	// watchSweepInterval is the time between two calls of sweepWatches that act, and maxSweptWatchCount bounds their proposals.
	watchSweepInterval, maxSweptWatchCount = idleTimerInterval, 8192
)

// lifetimeState is what one replica knows about the client of a watch. It is not replicated, and its times are monotonic.
type lifetimeState struct {
	// startTime is when the replica loaded the watch, or learnt of its loss.
	startTime time.Time
	// isLost means that its leader or its connection has ended, and isDisconnected the latter.
	isLost, isDisconnected bool
	// hasExec means that its EXEC has arrived. isEnded means that it is finished or released, or that its client has asked for its release.
	hasExec, isEnded bool
}

// refusesExec reports whether an EXEC on another connection may have lost the watch. A client
// that has sent the EXEC of a watch sends no further WATCH in that transaction.
func (s lifetimeState) refusesExec(isInherited, isExecWatched bool) bool {
	return !s.isEnded && (!isExecWatched || !s.hasExec) && s.getAge(isInherited) < watchRetention
}

// mayEndSoon reports whether an EXEC should wait for the watch, which is of the current leader.
func (s lifetimeState) mayEndSoon() bool {
	return !s.isDisconnected && (s.hasExec || s.getAge(false) < maxAwaitedWatchAge)
}

// getAge is 0 for a watch of a former leader until sweepWatches has recorded its loss.
func (s lifetimeState) getAge(isInherited bool) time.Duration {
	if isInherited && !s.isLost {
		return 0
	}
	return time.Since(s.startTime)
}

// watchLifetime is shared by all states of one watch. It is safe for concurrent use.
type watchLifetime struct {
	mutex sync.Mutex
	state lifetimeState
	// changed, unless nil, is closed by the next update.
	changed chan struct{}
}

func (l *watchLifetime) getState() lifetimeState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

func (l *watchLifetime) updateState(update func(*lifetimeState)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.state)
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

func markEnded(state *lifetimeState) { state.isEnded = true }

func markLost(state *lifetimeState) {
	if !state.isLost {
		state.isLost, state.startTime = true, time.Now()
	}
}

// waitWhile blocks until condition is false or ctx ends.
func (l *watchLifetime) waitWhile(ctx context.Context, condition func(lifetimeState) bool) {
	for ctx.Err() == nil {
		l.mutex.Lock()
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		state, changed := l.state, l.changed
		l.mutex.Unlock()
		if !condition(state) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// updateWatchLifetime does nothing unless the local replica of group has the watch with sequence.
func (s *Service) updateWatchLifetime(group base.GroupID, sequence uint64, update func(*lifetimeState)) {
	if local := s.getShard(group); local != nil {
		if existing := local.watches.find(sequence); existing != nil {
			existing.lifetime.updateState(update)
		}
	}
}

// AbandonWatches releases the watches of a connection that has ended, once its client can no longer resend their EXEC.
func (s *Service) AbandonWatches(watches []Watch) {
	for _, abandoned := range watches {
		if !abandoned.hasOwner {
			s.releaseWatch(abandoned.group, abandoned.sequence)
			continue
		}
		s.updateWatchLifetime(abandoned.group, abandoned.sequence, func(state *lifetimeState) {
			state.isLost, state.isDisconnected, state.startTime = true, true, time.Now()
		})
	}
}

// sweepWatches records the loss of the watches of leaders before term, and drops the lost watches and the digests
// whose retention has ended. The next call repeats a proposal that has failed. Only the expiry timer calls it.
func (s *Service) sweepWatches(local *shard, term uint64) {
	if term == local.watchSweepTerm && time.Since(local.watchSweepTime) < watchSweepInterval {
		return
	}
	local.watchSweepTerm, local.watchSweepTime = term, time.Now()
	for _, command := range local.execDigests.encodeDueCommands() {
		s.proposeAndIgnore(local.group, command)
	}
	owned := local.watches.listOwned()
	for _, listed := range owned {
		if listed.term != term {
			listed.lifetime.updateState(markLost)
		}
	}
	expired := listExpiredWatches(owned)
	for _, sequence := range expired[:min(len(expired), maxSweptWatchCount)] {
		s.proposeAndIgnore(local.group, encodeNumberCommand(commandUnwatch, sequence))
	}
}

// listExpiredWatches returns the sequences of those watches that are lost, and past their retention.
func listExpiredWatches(watches []*watch) (sequences []uint64) {
	states, disconnectedCount := make([]lifetimeState, len(watches)), 0
	lastLossTimes := map[userSlot]time.Time{}
	for index, listed := range watches {
		state := listed.lifetime.getState()
		states[index] = state
		if state.isDisconnected && !state.isEnded {
			disconnectedCount++
			if name := listed.getUserSlot(); state.startTime.After(lastLossTimes[name]) {
				lastLossTimes[name] = state.startTime
			}
		}
	}
	for index, state := range states {
		retention := watchRetention
		if state.isDisconnected && (state.isEnded || disconnectedCount > maxDisconnectedWatchCount && state.startTime.Before(lastLossTimes[watches[index].getUserSlot()])) {
			retention = minWatchRetention
		}
		if state.isLost && time.Since(state.startTime) >= retention {
			sequences = append(sequences, watches[index].sequence)
		}
	}
	return sequences
}
