package kv

import (
	"bytes"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A transaction commits when its staged record and its last grant are applied, and its shards learn
// that later. A read may omit an intent without asking for its outcome only if nothing that the read
// must agree with can include the commit. models/transactions checks this rule.

const (
	// visibleReadTimeout bounds all views of one read.
	visibleReadTimeout = 1300 * time.Millisecond
	// A read hold must outlast the pending transactions, which take a few round trips. So within these bounds
	// its timeout is slotHoldFactor times the duration of the read's earlier probes.
	slotHoldTimeout, maxSlotHoldTimeout = 60 * time.Millisecond, 600 * time.Millisecond
	slotHoldFactor                      = 4
	// A read that meets over maxEagerProbeCount new intents first waits up to outcomeWaitTimeout for their outcomes.
	maxEagerProbeCount                      = 16
	outcomeWaitTimeout, outcomePollInterval = 10 * time.Millisecond, 500 * time.Microsecond
)

// needsProbe reports whether a read of selection must ask for the outcome of granted, which holds keyLock.
func (m *Machine) needsProbe(selection *Selection, keyLock *lock, granted *intent) bool {
	switch {
	case granted.term < selection.Term:
		return true // Another leader may have acknowledged the commit.
	case selection.IsListing:
		return false
	case selection.hasSeveralKeys() || granted.index <= keyLock.lastCommitIndex:
		return true // The read may show a later write that depends on the commit.
	default:
		return m.hasBarrierSince(granted) // A cut may have it.
	}
}

func (m *Machine) hasBarrierSince(granted *intent) bool {
	return m.GetBarrierVersion != nil && granted.barrierVersion != m.GetBarrierVersion()
}

// describeIntent returns granted as the leader of term sees it.
func (m *Machine) describeIntent(granted *intent, term uint64) Pending {
	return Pending{Key: granted.key, ID: bytes.Clone(granted.id), Sequence: granted.sequence, IsOutsideCuts: granted.term == term && !m.hasBarrierSince(granted)}
}

// MayHaveVoted reports whether the shard can have a vote on key once it has applied commands, which must
// include all that follow the applied state.
func (r *Replica) MayHaveVoted(key AttemptKey, commands [][]byte) bool {
	if slices.ContainsFunc(commands, func(encoded []byte) bool { return mayVoteOn(encoded, key) }) {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.votes.find(key) != nil || r.waiters.find(key) != nil
}

// mayVoteOn is false only for a valid command that has no action of the attempt key.
func mayVoteOn(encoded []byte, key AttemptKey) bool {
	var decoded command
	if decoded.decode(encoded) != nil || decoded.kind == commandRedo {
		return true
	}
	for decoder := base.NewDecoder(decoded.actions); decoder.Len() > 0; {
		decoded.readAction(&decoder)
		if decoder.Err() != nil || decoded.action.Key == key {
			return true
		}
	}
	return false
}

// hasOneReply reports whether operations are a GET whose reply does not depend on the outcome of its
// key's intent, such as one that only renews the expiry.
func (v *viewSource) hasOneReply(operations []Operation) bool {
	if len(operations) != 1 || operations[0].Code != CodeGet {
		return false
	}
	key := operations[0].Key
	value, found := v.getValue(key)
	nowMillis := v.local.estimateTimeMillis()
	v.local.mutex.Lock()
	defer v.local.mutex.Unlock()
	voted := v.local.votes.find(v.view.Undecided[0].Key)
	hasIntent := voted != nil && voted.intent != nil
	return found && hasIntent && slices.ContainsFunc(voted.intent.holders, func(held holder) bool {
		setsKey := held.effect.Kind == record.EffectSet && bytes.Equal(held.effect.Key, key)
		return setsKey && bytes.Equal(held.effect.Value.Data, value.Data) && !held.effect.Value.IsExpired(nowMillis)
	})
}

func (s *Selection) hasSeveralKeys() bool {
	return s.IsRange || len(s.Operations) > 1 || len(s.Operations[0].Keys) > 1
}

// findSlot returns the slot of all keys of a plain read that is no listing.
func (s *Selection) findSlot() base.Slot {
	key := s.KeyPrefix
	if !s.IsRange {
		s.Operations[0].VisitKeys(func(visited []byte) { key = visited })
	}
	return base.ComputeSlot(key)
}

// intentResolver follows one plain read through its views, until one lacks no commit. On busy keys that
// takes a read hold, because new intents would commit during every probe.
type intentResolver struct {
	local *shard
	// startTime is that of the first view with undecided intents.
	startTime time.Time
	// endHold is nil before the first read hold, and idempotent.
	endHold      func()
	holdDeadline time.Time
}

// resolveIntents returns nil if all of view.Undecided are undecided, and errOutdatedView if the read needs a new view.
func (r *intentResolver) resolveIntents(view *View, selection *Selection) error {
	isFirstView, hasManyIntents := r.startTime.IsZero(), view.unprobedCount > maxEagerProbeCount
	if isFirstView {
		r.startTime = time.Now()
	}
	elapsed := time.Since(r.startTime)
	if elapsed >= visibleReadTimeout {
		return ErrUndecided
	}
	if !selection.IsListing && (!isFirstView || hasManyIntents) {
		r.renewHold(selection.findSlot())
		if hasManyIntents && elapsed < outcomeWaitTimeout && !r.local.service.hasHeldSince(r.startTime) {
			time.Sleep(outcomePollInterval)
			return errOutdatedView
		}
	}
	return r.local.probeIntents(view.Undecided)
}

// probeIntents returns nil if all of intents are undecided, and errOutdatedView if outcomes have been stored instead.
func (s *shard) probeIntents(intents []Pending) error {
	done := make(chan error, 1)
	s.service.getTransactionHandler().Probe(s.group, intents, func(hasCommit bool, err error) {
		if err == nil && hasCommit {
			err = errOutdatedView
		}
		done <- err
	})
	s.markProbed(intents)
	ticker := time.NewTicker(outcomeWaitTimeout)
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
	}
}

func (r *Replica) markProbed(intents []Pending) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range intents {
		if undecided := r.votes.findUndecidedLocked(intents[index].Key); undecided != nil {
			undecided.wasProbed = true
		}
	}
}

// IsUndecided reports whether pending is still an intent without a known outcome.
func (r *Replica) IsUndecided(pending Pending) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.votes.findUndecidedLocked(pending.Key) != nil
}

func (r *intentResolver) renewHold(slot base.Slot) {
	if r.endHold != nil && time.Now().Before(r.holdDeadline) {
		return
	}
	r.close()
	local, session := r.local, &ReadSession{replica: r.local.Replica, slot: slot, holdsSlot: true}
	session.StartHold()
	release := func() {
		session.EndHold()
		local.service.getTransactionHandler().HandleEvents(local.group, Events{HasEndedHold: true})
	}
	timeout := min(max(slotHoldTimeout, slotHoldFactor*time.Since(r.startTime)), maxSlotHoldTimeout)
	timer := time.AfterFunc(timeout, release)
	r.holdDeadline, r.endHold = time.Now().Add(timeout), func() {
		if timer.Stop() {
			release()
		}
	}
}

func (r *intentResolver) close() {
	if r.endHold != nil {
		r.endHold()
	}
}
