package kv

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// tryExecute runs the ActionExecute of c, unless it has to wait. Its result is StatusCommitted, or
// else the record in force.
func (m *Machine) tryExecute(c *command, self *waiter) (result Result, isBlocked bool) {
	action := &c.action
	if _, data, _ := m.claimID(action); data != nil {
		return Result{Status: StatusRecorded, Payload: data}, false
	}
	outcome := m.evaluateOperations(c.operations, self)
	if outcome.isBlocked {
		return Result{}, true
	}
	transaction := record.Transaction{Outcome: record.OutcomeCommitted, Attempt: action.Key.GetAttempt(m.group), Digest: action.Digest}
	if outcome.failure != nil {
		transaction.Outcome, transaction.Failure = record.OutcomeFailed, outcome.failure
		m.storeTransaction(action, &transaction)
		return Result{Status: StatusRecorded, Payload: record.AppendTransaction(nil, &transaction)}, false
	}
	m.applyEffects(outcome.effects)
	m.storeTransaction(action, &transaction)
	return Result{Status: StatusCommitted}, false
}

// stageAttempt returns StatusDone if the attempt is staged, and otherwise the record in force.
func (m *Machine) stageAttempt(action *Action) Result {
	staged := record.Transaction{
		Outcome: record.OutcomeStaged, Attempt: action.Key.GetAttempt(m.group), Digest: action.Digest,
		Coordinator: action.Key.Coordinator, Participants: action.Participants,
	}
	switch existing, data, _ := m.claimID(action); {
	case existing.IsStaged(staged.Attempt):
	case m.header.IsFenced:
		return Result{Status: StatusFenced}
	case data != nil:
		return Result{Status: StatusRecorded, Payload: data}
	case m.term != action.Key.Term:
		// The leader of an intermediate term may have reported the attempt as aborted.
		return Result{Status: StatusConflict}
	default:
		m.storeTransaction(action, &staged)
		m.storeWriteSet(action)
	}
	return Result{}
}

// finalizeAttempt returns StatusDone if it changed the record, and otherwise the record in force.
func (m *Machine) finalizeAttempt(action *Action) Result {
	transaction, data, bucket := m.claimID(action)
	if !transaction.IsStaged(action.Key.GetAttempt(m.group)) {
		return Result{Status: StatusRecorded, Payload: data}
	}
	// The final record goes to the open bucket, so the time that an id was staged does not count.
	if action.Outcome == record.OutcomeAborted || bucket != m.header.OpenBucket {
		m.deleteTransaction(action, bucket)
	}
	if action.Outcome != record.OutcomeAborted {
		transaction.Outcome, transaction.Failure, transaction.Participants = action.Outcome, action.Failure, nil
		m.storeTransaction(action, &transaction)
	}
	if action.Outcome == record.OutcomeCommitted {
		m.evidence = record.AppendHomeEvidence(m.beginEvidence(), action.ID, transaction.Attempt, action.Participants)
	}
	return Result{}
}

// claimID returns the record of the id of action with its encoding, which is nil if the id is free.
// It deletes an aborted record of version 1, so that an id is never in two buckets.
func (m *Machine) claimID(action *Action) (transaction record.Transaction, data []byte, bucket record.Bucket) {
	if action.Kind != ActionFinalize && m.isIDAbsent(action) {
		return record.Transaction{}, nil, 0
	}
	m.keyBuffer = slices.Grow(m.keyBuffer[:0], len(action.ID)+8)
	data, bucket, err := m.header.FindTransaction(m.writer, m.keyBuffer, action.ID)
	if data != nil {
		transaction, err = record.DecodeTransaction(data)
	}
	m.fail(err)
	if transaction.Outcome == record.OutcomeAborted {
		m.deleteTransaction(action, bucket)
		return record.Transaction{}, nil, 0
	}
	return transaction, data, bucket
}

// isIDAbsent spares a new id the lookups in all buckets. It may report false for any id.
func (m *Machine) isIDAbsent(action *Action) bool {
	if m.lookahead == nil || m.lookahead.reader == nil {
		return false
	}
	firstKey, lastKey := m.formatIDBounds(action)
	return m.lookahead.reader.IsIDAbsent(&m.lookahead.hints, firstKey, lastKey)
}

// formatIDBounds returns the record keys of the id of action in the oldest and in the open bucket.
func (m *Machine) formatIDBounds(action *Action) (firstKey, lastKey []byte) {
	firstKey = m.header.GetOldestBucket().AppendKey(m.keyBuffer[:0], action.Key.Slot, action.ID)
	m.keyBuffer = m.header.OpenBucket.AppendKey(firstKey, action.Key.Slot, action.ID)
	return firstKey, m.keyBuffer[len(firstKey):]
}

func (m *Machine) storeTransaction(action *Action, transaction *record.Transaction) {
	m.keyBuffer = m.header.OpenBucket.AppendKey(m.keyBuffer[:0], action.Key.Slot, action.ID)
	m.valueBuffer = record.AppendTransaction(m.valueBuffer[:0], transaction)
	m.writer.Set(m.keyBuffer, m.valueBuffer)
	if m.header.IsOpenBucketEmpty || !m.header.HasIDs {
		m.header.IsOpenBucketEmpty, m.header.HasIDs = false, true
		m.storeHeader()
	}
}

func (m *Machine) deleteTransaction(action *Action, bucket record.Bucket) {
	m.keyBuffer = bucket.AppendKey(m.keyBuffer[:0], action.Key.Slot, action.ID)
	m.writer.Delete(m.keyBuffer)
}

// ReadTransaction returns the record of id in the shard that starts at startSlot. It has no outcome
// if there is no record.
func ReadTransaction(records record.Getter, startSlot base.Slot, id []byte) (record.Transaction, error) {
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return record.Transaction{}, err
	}
	data, _, err := header.FindTransaction(records, nil, id)
	if data == nil {
		return record.Transaction{}, err
	}
	return record.DecodeTransaction(data)
}
