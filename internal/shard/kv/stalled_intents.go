package kv

import (
	"math"
	"slices"
	"time"
)

// A read blocks its connection during a probe. So an intent whose shards do not answer makes only one
// read wait. Later ones fail at once, until a probe in the background is answered. A lost shard stalls
// many intents, so that read also starts background probes of all other intents on the node.

// A node is in an outage for outageRetention after each failed probe. Its reads then wait at most outageProbeTimeout for a probe.
const outageRetention, outageProbeTimeout = 2 * time.Second, 50 * time.Millisecond

// probeSweepInterval is the least time between two runs of probeAllIntents.
const probeSweepInterval = time.Second

type probeState uint8

const (
	probeStateResponsive probeState = iota
	// probeStateOverdue means that a probe is running for which no read waits.
	probeStateOverdue
	probeStateFailed
)

// visitProbeStates calls visit, with the mutex, for each of intents that has no outcome.
func (t *voteTable) visitProbeStates(intents []Pending, visit func(pending Pending, state *probeState)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pending := range intents {
		if undecided := t.findUndecidedLocked(pending.Key); undecided != nil {
			visit(pending, &undecided.probeState)
		}
	}
}

// hasStalledIntent reports whether one of intents has an unanswered probe, and repeats those that have failed.
func (s *shard) hasStalledIntent(intents []Pending) (isStalled bool) {
	var failed []Pending
	s.votes.visitProbeStates(intents, func(pending Pending, state *probeState) {
		isStalled = isStalled || *state != probeStateResponsive
		if *state == probeStateFailed {
			*state, failed = probeStateOverdue, append(failed, pending)
		}
	})
	if len(failed) > 0 {
		s.startProbe(failed)
	}
	return isStalled
}

// startProbe returns a channel for the result of probeIntents.
func (s *shard) startProbe(intents []Pending) <-chan error {
	done := make(chan error, 1)
	s.service.getTransactionHandler().Probe(s.group, intents, func(hasCommit bool, err error) {
		finalState := probeStateResponsive
		if err != nil {
			finalState = probeStateFailed
			s.service.probeFailureTime.Store(new(time.Now()))
		} else if hasCommit {
			err = errOutdatedView
		}
		// The result comes first, so that probeIntents cannot overwrite finalState.
		done <- err
		s.votes.visitProbeStates(intents, func(_ Pending, state *probeState) { *state = finalState })
	})
	return done
}

// probeIntents returns nil if all of intents are undecided, and errOutdatedView if outcomes have been stored instead.
func (s *shard) probeIntents(intents []Pending) error {
	startTime, done, ticker := time.Now(), s.startProbe(intents), time.NewTicker(outcomeWaitTimeout)
	defer ticker.Stop()
	for {
		select {
		case err := <-done:
			return err
		case <-ticker.C:
		}
		if !slices.ContainsFunc(intents, s.IsUndecided) {
			return errOutdatedView
		}
		failureTime := s.service.probeFailureTime.Load()
		isInOutage := failureTime != nil && time.Since(*failureTime) < outageRetention
		if isInOutage && time.Since(startTime) >= outageProbeTimeout {
			s.markOverdue(intents, done)
			s.service.probeAllIntents()
			return ErrUndecided
		}
	}
}

// markOverdue makes the reads of intents fail at once, unless their probe has sent its result to done.
func (s *shard) markOverdue(intents []Pending, done <-chan error) {
	s.votes.visitProbeStates(intents, func(_ Pending, state *probeState) {
		if len(done) == 0 {
			*state = probeStateOverdue
		}
	})
}

// probeAllIntents finds the stalled intents of all served shards concurrently, within outageProbeTimeout.
func (s *Service) probeAllIntents() {
	previous := s.probeSweepTime.Load()
	if (previous != nil && time.Since(*previous) < probeSweepInterval) || !s.probeSweepTime.CompareAndSwap(previous, new(time.Now())) {
		return
	}
	for _, local := range s.listShards() {
		if !s.isServing(local.group) {
			continue
		}
		var unprobed []Pending
		all, _ := local.ListPending(PendingSelection{MaxIndex: math.MaxUint64})
		local.votes.visitProbeStates(all, func(pending Pending, state *probeState) {
			if *state == probeStateResponsive {
				unprobed = append(unprobed, pending)
			}
		})
		for intents := range slices.Chunk(unprobed, 1) {
			done := local.startProbe(intents)
			time.AfterFunc(outageProbeTimeout, func() { local.markOverdue(intents, done) })
		}
	}
}
