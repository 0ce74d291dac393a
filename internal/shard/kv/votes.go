package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// vote is the stored vote of this shard on one attempt.
type vote struct {
	record.Intent
	key    AttemptKey
	number uint32
	// outcome is 0 until it is known. It can be known before it is logged, so Apply never reads it.
	outcome record.Outcome
	// term and index are those of the entry that voted, or 0 if it was applied before OpenMachine.
	term, index uint64
	// resolveIndex is the index of the entry that resolved the intent, or 0.
	resolveIndex uint64
	holders      []holder
	// firstEffect and firstHolder save two allocations for an intent with one key.
	firstEffect [1]record.Effect
	firstHolder [1]holder
}

func (v *vote) getResult() Result {
	switch v.State {
	case record.VotePending:
		return Result{Status: StatusPrepared, Number: v.Participant.Sequence}
	case record.VoteCommitted:
		return Result{Status: StatusCommitted, Number: v.Participant.Sequence}
	case record.VoteFailed:
		return Result{Status: StatusFailed, Number: v.FailureRank, Payload: v.Failure}
	default:
		return Result{Status: StatusConflict}
	}
}

// findVote returns the result of every further request to vote on key, if there is one.
func (m *Machine) findVote(key AttemptKey) (result Result, found bool) {
	if existing := m.votes[key]; existing != nil {
		return existing.getResult(), true
	}
	if watermark := m.watermarks[key.Coordinator]; key.Sequence < watermark {
		return Result{Status: StatusReclaimed, Number: watermark}, true
	}
	return Result{}, false
}

// requestVote executes an ActionPrepare or an ActionWrite.
func (m *Machine) requestVote(c *command) Result {
	action := &c.action
	if queued := m.waitingAttempts[action.Key]; queued != nil {
		return Result{Status: StatusWaiting, Number: queued.sequence, Slot: queued.findContendedSlot()}
	}
	if result, found := m.findVote(action.Key); found {
		return result
	}
	for _, key := range action.Predecessors {
		if earlier := m.votes[key]; m.waitingAttempts[key] == nil && (earlier == nil || earlier.State == record.VoteRefused) {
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
	intent := record.Intent{Effects: outcome.effects}
	switch {
	case outcome.isBlocked:
		return Result{}, true
	case outcome.failure != nil:
		intent = record.Intent{State: record.VoteFailed, FailureRank: outcome.failureRank, Failure: outcome.failure}
	case c.action.Kind == ActionWrite:
		intent.State = record.VoteCommitted
		m.applyEffects(outcome.effects)
	case m.header.HasExpiries:
		intent.ClockMillis = m.header.ClockMillis
	}
	result = m.storeVote(&c.action, &intent)
	result.Slot = outcome.failureSlot
	return result, false
}

// refuseAttempt votes against an attempt that has no vote, and returns the vote in force.
func (m *Machine) refuseAttempt(action *Action) Result {
	if queued := m.waitingAttempts[action.Key]; queued != nil {
		m.cancelWaiter(queued.sequence)
		return Result{Status: StatusConflict}
	}
	if result, found := m.findVote(action.Key); found {
		return result
	}
	return m.storeVote(action, &record.Intent{State: record.VoteRefused})
}

// storeVote completes intent with the identity of action, and stores a copy of it.
func (m *Machine) storeVote(action *Action, intent *record.Intent) Result {
	intent.ID, intent.Coordinator, intent.Attempt = action.ID, action.Key.Coordinator, action.Key.GetAttempt(m.group)
	intent.Participant = record.Participant{Slot: m.startSlot, Sequence: m.allocateSequence()}
	m.valueBuffer = record.AppendIntent(m.valueBuffer[:0], intent)
	m.entryOutputBytes += len(m.valueBuffer)
	added, err := m.indexVote(m.storeNumbered(record.KindIntent, m.valueBuffer), bytes.Clone(m.valueBuffer))
	m.fail(err)
	return added.getResult()
}

// indexVote takes ownership of data.
func (m *Machine) indexVote(number uint32, data []byte) (*vote, error) {
	added := &vote{number: number, term: m.term, index: m.index}
	added.Effects = added.firstEffect[:0]
	if err := added.Decode(data); err != nil {
		return added, err
	}
	added.key = NewAttemptKey(added.ID, added.Attempt, added.Coordinator)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	voteCount := len(m.votes)
	m.votes[added.key] = added
	if len(m.votes) == voteCount {
		panic(fmt.Sprintf("%s has two votes on the attempt %+v", m.group, added.key))
	}
	if added.State == record.VotePending {
		m.acquireLocks(added)
	}
	return added, nil
}

func (m *Machine) applyEffects(effects []record.Effect) {
	for index := range effects {
		effect := &effects[index]
		if !effect.IsWrite() {
			continue
		}
		var stored record.Value
		var found bool
		if effect.Kind != record.EffectSet {
			stored, found = m.loadValue(effect.Key)
		}
		value, exists, err := effect.Apply(stored, found)
		m.fail(err)
		if exists {
			m.setValue(effect.Key, value)
		} else if found {
			m.deleteValue(effect.Key)
		}
	}
}

// resolveIntent applies or discards the intent of key. It reports false if there is none.
func (m *Machine) resolveIntent(key AttemptKey, isCommitted bool) bool {
	resolved := m.votes[key]
	if resolved == nil || resolved.State != record.VotePending {
		return false
	}
	if isCommitted {
		m.applyEffects(resolved.Effects)
	}
	m.endIntent(resolved, isCommitted)
	if resolved.IsLegacy() {
		m.deleteVote(resolved)
	} else {
		m.valueBuffer = record.AppendIntent(m.valueBuffer[:0], &resolved.Intent)
		m.writer.Set(m.formatNumberedKey(record.KindIntent, resolved.number), m.valueBuffer)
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

// endIntent unlocks the keys of resolved for later commands. Readers see it until Publish.
func (m *Machine) endIntent(resolved *vote, isCommitted bool) {
	m.mutex.Lock()
	resolved.State, resolved.resolveIndex = record.VoteRefused, m.index
	if isCommitted {
		resolved.State = record.VoteCommitted
	}
	m.setOutcomeLocked(resolved, isCommitted)
	m.mutex.Unlock()
	for index := range resolved.holders {
		resolved.holders[index].lock.removeEffect(resolved.holders[index].effect)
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
		m.noteCommitLocked(decided.Effects)
	}
}

func (m *Machine) deleteVote(deleted *vote) {
	m.mutex.Lock()
	delete(m.votes, deleted.key)
	m.mutex.Unlock()
	m.deleteNumbered(record.KindIntent, deleted.number)
}

// releaseVote executes an ActionRelease. The watermark takes over from the vote: it keeps a late
// duplicate of the request from being evaluated.
func (m *Machine) releaseVote(key AttemptKey) {
	released := m.votes[key]
	if released == nil || released.State == record.VotePending {
		return
	}
	if key.Sequence >= m.watermarks[key.Coordinator] {
		m.mutex.Lock()
		m.watermarks[key.Coordinator] = key.Sequence + 1
		m.mutex.Unlock()
		if !slices.Contains(m.changedWatermarks, key.Coordinator) {
			m.changedWatermarks = append(m.changedWatermarks, key.Coordinator)
		}
	}
	if released.State == record.VoteCommitted {
		m.valueBuffer = record.AppendIntent(m.valueBuffer[:0], &released.Intent)
		m.evidence = record.AppendParticipantEvidence(m.beginEvidence(), m.valueBuffer)
	}
	m.deleteVote(released)
}

func (m *Machine) storeWatermarks() {
	for _, coordinator := range m.changedWatermarks {
		m.valueBuffer = binary.AppendUvarint(append(m.valueBuffer[:0], commandVersion), m.watermarks[coordinator])
		m.writer.Set(m.formatNumberedKey(record.KindWatermark, uint32(coordinator)), m.valueBuffer)
	}
	m.changedWatermarks = m.changedWatermarks[:0]
}

// beginEvidence returns the evidence record of the executing command, for the caller to extend.
func (m *Machine) beginEvidence() []byte {
	if len(m.evidence) == 0 {
		return record.AppendEvidenceHeader(m.evidence, m.nowMillis)
	}
	return m.evidence
}

func (m *Machine) storeEvidence() {
	if len(m.evidence) > 0 {
		m.keyBuffer = record.AppendEvidenceKey(m.keyBuffer[:0], m.startSlot, m.allocateSequence())
		m.writer.Set(m.keyBuffer, m.evidence)
		m.evidence = m.evidence[:0]
	}
}
