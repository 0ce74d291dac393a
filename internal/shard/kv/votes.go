package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// vote is the stored vote of this shard on one attempt. With its hash, it fills one cache line.
type vote struct {
	key AttemptKey
	// intent is set for record.VotePending.
	intent *intent
	// index is that of the entry that voted, or 0 if it was applied before OpenMachine.
	index, sequence uint64
	number          uint32
	state           record.VoteState
	// outcome is that of the intent, or 0. It can be known before it is logged, so no record depends on it.
	outcome record.Outcome
}

func (m *Machine) getVoteResult(v *vote) Result {
	switch v.state {
	case record.VotePending:
		return Result{Status: StatusPrepared, Number: v.sequence}
	case record.VoteCommitted:
		return Result{Status: StatusCommitted, Number: v.sequence}
	case record.VoteFailed:
		return m.failures[v.key]
	default:
		return Result{Status: StatusConflict}
	}
}

// findVote returns the result of every further request to vote on key, if there is one.
func (m *Machine) findVote(key AttemptKey) (result Result, found bool) {
	if existing := m.votes.find(key); existing != nil {
		return m.getVoteResult(existing), true
	}
	if watermark := m.watermarks[key.Coordinator]; key.Sequence < watermark {
		return Result{Status: StatusReclaimed, Number: watermark}, true
	}
	return Result{}, false
}

// requestVote executes an ActionPrepare or an ActionWrite.
func (m *Machine) requestVote(c *command) Result {
	action := &c.action
	if queued := m.findWaiter(action.Key); queued != nil {
		return Result{Status: StatusWaiting, Number: queued.sequence, Slot: queued.findContendedSlot()}
	}
	if result, found := m.findVote(action.Key); found {
		return result
	}
	for _, key := range action.Predecessors {
		if earlier := m.votes.find(key); m.findWaiter(key) == nil && (earlier == nil || earlier.state == record.VoteRefused) {
			return Result{Status: StatusOutOfOrder}
		}
	}
	result := m.executeOrWait(c, nil)
	if result.Status == StatusConflict || result.Status == StatusFenced {
		m.storeVote(action, &record.Intent{State: record.VoteRefused})
	}
	return result
}

// tryVote evaluates the action of c, unless it has to wait. self is the waiter of c, or nil on arrival.
func (m *Machine) tryVote(c *command, self *waiter) (result Result, isBlocked bool) {
	outcome := m.evaluateOperations(c.operations, self)
	stored := record.Intent{Effects: outcome.effects}
	switch {
	case outcome.isExpiring:
		m.storeVote(&c.action, &record.Intent{State: record.VoteRefused})
		return Result{Status: StatusExpiring}, false
	case outcome.isBlocked:
		return Result{}, true
	case outcome.failure != nil:
		stored = record.Intent{State: record.VoteFailed, FailureRank: outcome.failureRank, Failure: outcome.failure}
	case c.action.Kind == ActionWrite:
		stored = record.Intent{State: record.VoteCommitted}
		m.applyEffects(outcome.effects)
	case m.header.HasExpiries:
		stored.ClockMillis = m.header.ClockMillis
	}
	if stored.State.IsGrant() {
		m.storeWriteSet(&c.action)
	}
	result = m.storeVote(&c.action, &stored)
	result.Slot = outcome.failureSlot
	return result, false
}

// refuseAttempt votes against an attempt that has no vote, and returns the vote in force.
func (m *Machine) refuseAttempt(action *Action) Result {
	if queued := m.findWaiter(action.Key); queued != nil {
		m.cancelWaiter(queued.sequence)
		return Result{Status: StatusConflict}
	}
	if result, found := m.findVote(action.Key); found {
		return result
	}
	return m.storeVote(action, &record.Intent{State: record.VoteRefused})
}

// storeVote completes stored with the identity of action, and stores a copy of it.
func (m *Machine) storeVote(action *Action, stored *record.Intent) Result {
	stored.ID, stored.Coordinator, stored.Attempt = action.ID, action.Key.Coordinator, action.Key.GetAttempt(m.group)
	stored.Participant = record.Participant{Slot: m.startSlot, Sequence: m.allocateSequence()}
	number := m.recordNumbers.allocate()
	m.writeVote(number, stored)
	return m.getVoteResult(m.indexVote(action.Key, number, stored))
}

func (m *Machine) writeVote(number uint32, stored *record.Intent) {
	m.valueBuffer = record.AppendIntent(m.valueBuffer[:0], stored)
	m.entryOutputBytes += len(m.valueBuffer)
	m.writer.Set(m.formatNumberedKey(record.KindIntent, number), m.valueBuffer)
	if stored.State == record.VoteCommitted {
		m.evidence = record.AppendParticipantEvidence(m.beginEvidence(), stored.ID, stored.Attempt, stored.Participant.Sequence)
	}
}

// indexVote copies what it needs from stored.
func (m *Machine) indexVote(key AttemptKey, number uint32, stored *record.Intent) *vote {
	if m.votes.find(key) != nil {
		panic(fmt.Sprintf("%s has two votes on the attempt %+v", m.group, key))
	}
	var granted *intent
	if stored.State == record.VotePending {
		granted = m.newIntent(key, stored)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	added := m.votes.insert(key.computeHash())
	*added = vote{key: key, intent: granted, index: m.index, sequence: stored.Participant.Sequence, number: number, state: stored.State}
	switch stored.State {
	case record.VotePending:
		m.acquireLocks(granted)
	case record.VoteFailed:
		m.failures[key] = Result{Status: StatusFailed, Number: stored.FailureRank, Payload: bytes.Clone(stored.Failure)}
	}
	return added
}

// removeVoteLocked removes the vote on key, which exists.
func (m *Machine) removeVoteLocked(key AttemptKey) {
	removed, position := m.votes.findPosition(key)
	if removed.state == record.VoteFailed {
		delete(m.failures, key)
	}
	m.votes.remove(position)
}

// applyEffects commits effects that have no intent.
func (m *Machine) applyEffects(effects []record.Effect) {
	for index := range effects {
		m.applyEffect(&effects[index])
		if keyLock := m.locks.find(effects[index].Key); keyLock != nil && effects[index].IsWrite() {
			m.mutex.Lock()
			keyLock.lastCommitIndex = m.index
			m.mutex.Unlock()
		}
	}
}

func (m *Machine) applyEffect(effect *record.Effect) {
	if !effect.IsWrite() {
		return
	}
	var stored record.Value
	var found bool
	if effect.Kind != record.EffectSet {
		stored, found = m.loadValue(effect.Key)
	}
	value, exists, err := effect.ApplyWithBuffer(m.digits[:0], stored, found)
	m.fail(err)
	switch {
	case exists:
		m.setValue(effect.Key, value)
	case found:
		m.deleteValue(effect.Key)
	case m.isVersion3:
		m.invalidateWatches(effect.Key) // The transaction has set the key before deleting it.
	}
}

// resolveIntent applies or discards the intent of key. It reports false if there is none.
func (m *Machine) resolveIntent(key AttemptKey, isCommitted bool) bool {
	voted := m.votes.find(key)
	if voted == nil || voted.intent == nil {
		return false
	}
	resolved, number := voted.intent, voted.number
	for index := 0; isCommitted && index < len(resolved.holders); index++ {
		m.applyEffect(&resolved.holders[index].effect)
	}
	m.endIntent(voted, isCommitted)
	if resolved.key.Coordinator == 0 {
		m.deleteNumbered(record.KindIntent, number)
	} else {
		m.writeVote(number, &record.Intent{
			State: resolved.state, Coordinator: key.Coordinator, ID: resolved.id, Attempt: key.GetAttempt(m.group),
			Participant: record.Participant{Slot: m.startSlot, Sequence: resolved.sequence},
		})
	}
	var changed []*lock
	for index := range resolved.holders {
		if keyLock := resolved.holders[index].lock; len(keyLock.queue) > 0 {
			changed = append(changed, keyLock)
		}
	}
	m.resumeWaiters(changed)
	return true
}

// endIntent unlocks the keys of an intent for later commands. Readers see it until Publish. An intent
// of version 1 leaves no vote.
func (m *Machine) endIntent(voted *vote, isCommitted bool) {
	resolved := voted.intent
	m.mutex.Lock()
	resolved.state, resolved.resolveIndex = record.VoteRefused, m.index
	if isCommitted {
		resolved.state = record.VoteCommitted
	}
	m.setOutcomeLocked(voted, isCommitted)
	voted.intent, voted.state = nil, resolved.state
	if resolved.key.Coordinator == 0 {
		m.removeVoteLocked(resolved.key)
	}
	m.mutex.Unlock()
	for index := range resolved.holders {
		resolved.holders[index].lock.removeEffect(&resolved.holders[index].effect)
	}
	m.intentCount--
	m.unpublished = append(m.unpublished, resolved)
}

func (m *Machine) setOutcomeLocked(decided *vote, isCommitted bool) {
	if decided.outcome != 0 {
		return
	}
	decided.outcome = record.OutcomeAborted
	if isCommitted {
		decided.outcome = record.OutcomeCommitted
		m.noteCommitLocked(decided.intent)
	}
}

// getOutcomeLocked returns the outcome of granted, or 0 if it is not known yet.
func (m *Machine) getOutcomeLocked(granted *intent) record.Outcome {
	switch granted.state {
	case record.VotePending:
		return m.votes.find(granted.key).outcome
	case record.VoteCommitted:
		return record.OutcomeCommitted
	default:
		return record.OutcomeAborted
	}
}

// releaseVote executes an ActionRelease. The watermark takes over from the vote: it keeps a late
// duplicate of the request from being evaluated.
func (m *Machine) releaseVote(key AttemptKey) {
	released := m.votes.find(key)
	if released == nil || released.intent != nil {
		return
	}
	m.raiseWatermark(key)
	m.deleteVote(released)
}

// deleteVote needs a vote that is no intent.
func (m *Machine) deleteVote(deleted *vote) {
	m.deleteNumbered(record.KindIntent, deleted.number)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeVoteLocked(deleted.key)
}

func (m *Machine) raiseWatermark(key AttemptKey) {
	if !slices.Contains(m.changedWatermarks, key.Coordinator) {
		m.changedWatermarks = append(m.changedWatermarks, key.Coordinator)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watermarks[key.Coordinator] = max(m.watermarks[key.Coordinator], key.Sequence+1)
}

func (m *Machine) storeWatermarks() {
	for _, coordinator := range m.changedWatermarks {
		m.valueBuffer = binary.AppendUvarint(append(m.valueBuffer[:0], commandVersion), m.watermarks[coordinator])
		m.writer.Set(m.formatNumberedKey(record.KindWatermark, uint32(coordinator)), m.valueBuffer)
	}
	m.changedWatermarks = m.changedWatermarks[:0]
}
