package legacy

import (
	"bytes"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// attempt is a transaction attempt that is waiting or prepared on this shard.
type attempt struct {
	id       []byte
	sequence uint64
	// waiter is nil once the attempt is prepared. effects and number then describe its intent.
	waiter  *waiter
	effects []record.Effect
	number  uint32
}

// setAttempt removes the attempt if pending is nil.
func (m *Machine) setAttempt(key AttemptKey, pending *attempt) {
	if pending == nil {
		delete(m.attempts, key)
	} else {
		m.attempts[key] = pending
	}
}

// tryPrepare executes c, unless it has to wait. self is the waiter of c, or nil on arrival.
func (m *Machine) tryPrepare(c *command, self *waiter) (result Result, isBlocked bool) {
	if pending := m.attempts[c.attemptKey]; pending != nil && self == nil {
		if pending.waiter != nil {
			return Result{Status: StatusWaiting, Number: pending.sequence}, false
		}
		return Result{Status: StatusPrepared, Number: pending.sequence}, false
	}
	if c.prepare.Mode == PrepareAndCommit {
		return m.tryPrepareAndCommit(c, self)
	}
	outcome := m.evaluateSteps(c, self)
	if outcome.isBlocked || outcome.failure != nil {
		return Result{Status: StatusFailed, Number: outcome.failureRank, Payload: outcome.failure}, outcome.isBlocked
	}
	intent := record.Intent{ID: c.prepare.ID, Attempt: c.prepare.Attempt, Effects: outcome.effects}
	intent.Participant.Slot = m.startSlot
	if self != nil {
		intent.Participant.Sequence = self.sequence
	} else {
		intent.Participant.Sequence = m.allocateSequence()
	}
	m.valueBuffer = record.AppendIntent(m.valueBuffer[:0], &intent)
	m.fail(m.indexIntent(m.storeNumbered(record.KindIntent, m.valueBuffer), bytes.Clone(m.valueBuffer)))
	return Result{Status: StatusPrepared, Number: intent.Participant.Sequence}, false
}

func (m *Machine) tryPrepareAndCommit(c *command, self *waiter) (result Result, isBlocked bool) {
	if existing, data := m.loadTransaction(c.prepare.ID); existing.IsFinal() {
		return Result{Status: StatusRecorded, Payload: data}, false
	}
	outcome := m.evaluateSteps(c, self)
	if outcome.isBlocked {
		return Result{}, true
	}
	transaction := record.Transaction{Outcome: record.OutcomeFailed, Attempt: c.prepare.Attempt, Digest: c.prepare.Digest, Failure: outcome.failure}
	if outcome.failure == nil {
		transaction.Outcome = record.OutcomeCommitted
		m.applyEffects(outcome.effects)
	}
	return Result{Status: StatusRecorded, Payload: m.storeTransaction(c.prepare.ID, &transaction)}, false
}

// indexIntent takes ownership of data.
func (m *Machine) indexIntent(number uint32, data []byte) error {
	intent, err := record.DecodeIntent(data)
	if err != nil {
		return err
	}
	for index := range intent.Effects {
		keyLock := m.getOrAddLock(intent.Effects[index].Key)
		keyLock.holders = append(keyLock.holders, &intent.Effects[index])
	}
	key := AttemptKey{Slot: base.ComputeSlot(intent.ID), Attempt: intent.Attempt}
	m.setAttempt(key, &attempt{id: intent.ID, sequence: intent.Participant.Sequence, effects: intent.Effects, number: number})
	return nil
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
		if m.fail(err); exists {
			m.setValue(effect.Key, value)
		} else if found {
			m.deleteValue(effect.Key)
		}
	}
}

func (m *Machine) resolve(key AttemptKey, committedSequence uint64) {
	pending := m.attempts[key]
	if pending == nil {
		return
	}
	if pending.waiter != nil {
		m.cancelWaiter(pending.sequence)
		return
	}
	if pending.sequence == committedSequence {
		m.applyEffects(pending.effects)
	}
	m.setAttempt(key, nil)
	m.deleteNumbered(record.KindIntent, pending.number)
	changed := make([]*lock, 0, 4)
	for index := range pending.effects {
		effect := &pending.effects[index]
		keyLock := m.locks[string(effect.Key)]
		position := slices.Index(keyLock.holders, effect)
		keyLock.holders = slices.Delete(keyLock.holders, position, position+1)
		changed = append(changed, keyLock)
	}
	m.resumeWaiters(changed)
}

// decide stores proposed as the record of id, unless the id has a final outcome or the attempt
// was aborted before.
func (m *Machine) decide(id []byte, proposed *record.Transaction) Result {
	if m.header.IsFenced && proposed.IsFinal() {
		return Result{Status: StatusFenced}
	}
	current, data := m.loadTransaction(id)
	if !current.IsFinal() && (data == nil || proposed.Attempt.Compare(current.Attempt) > 0) {
		current = *proposed
		if proposed.Attempt.Compare(m.header.ReclaimedAttempt) <= 0 {
			current = record.Transaction{Outcome: record.OutcomeAborted, Attempt: proposed.Attempt}
		}
		data = m.storeTransaction(id, &current)
	}
	committedSequence, _ := current.FindCommitted(proposed.Attempt, m.startSlot)
	m.resolve(AttemptKey{Slot: base.ComputeSlot(id), Attempt: proposed.Attempt}, committedSequence)
	return Result{Status: StatusRecorded, Payload: data}
}

func (m *Machine) forget(barred record.Attempt, ids []RecordedID) {
	if barred.Compare(m.header.ReclaimedAttempt) > 0 {
		m.header.ReclaimedAttempt = barred
		m.storeHeader()
	}
	for _, id := range ids {
		if current, data := m.loadTransaction(id.ID); data != nil && current.Attempt == id.Attempt {
			m.keyBuffer = record.AppendTransactionKey(m.keyBuffer[:0], id.ID)
			m.writer.Delete(m.keyBuffer)
		}
	}
}

// loadTransaction returns the record of id and its encoding, which is nil if there is no record.
func (m *Machine) loadTransaction(id []byte) (record.Transaction, []byte) {
	m.keyBuffer = record.AppendTransactionKey(m.keyBuffer[:0], id)
	transaction, data, err := readTransactionRecord(m.writer, m.keyBuffer)
	m.fail(err)
	return transaction, data
}

func readTransactionRecord(reader storage.Reader, recordKey []byte) (record.Transaction, []byte, error) {
	data, found, err := reader.Get(recordKey)
	if err != nil || !found {
		return record.Transaction{}, nil, err
	}
	transaction, err := record.DecodeTransaction(data)
	return transaction, data, err
}

func (m *Machine) storeTransaction(id []byte, transaction *record.Transaction) (data []byte) {
	transaction.IsLegacy, transaction.RetentionStartMillis = true, m.header.Retention.NextMillis
	data = record.AppendTransaction(make([]byte, 0, 80), transaction)
	m.keyBuffer = record.AppendTransactionKey(m.keyBuffer[:0], id)
	m.writer.Set(m.keyBuffer, data)
	return data
}
