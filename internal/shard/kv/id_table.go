package kv

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// idTable has the transaction records of the ids whose home is this shard. An id is in at most one of the
// buckets that the header lists.
type idTable struct {
	exec     *execution
	records  *shardRecords
	evidence *evidenceLog
	// staged has some of the staged records, so that finalize need not read them. No result depends on which.
	staged hashTable[stagedAttempt]
}

// stagedAttempt is what finalize needs of a staged record. With its hash, it fills one cache line.
type stagedAttempt struct {
	key    AttemptKey
	digest record.Digest
	// termSum is record.SumTerms of the participants.
	termSum record.Checksum
	bucket  record.Bucket
}

func newStagedAttempt(key AttemptKey, staged *record.Transaction, bucket record.Bucket) stagedAttempt {
	return stagedAttempt{key, staged.Digest, record.SumTerms(key.Slot, staged.Attempt, staged.Participants), bucket}
}

// takeStaged removes the attempt key from t.staged.
func (t *idTable) takeStaged(key AttemptKey) (staged stagedAttempt, found bool) {
	for position := key.computeHash(); t.staged.count > 0 && t.staged.getSlot(position).hash != 0; position++ {
		if staged = t.staged.getSlot(position).element; staged.key == key {
			t.staged.remove(position)
			return staged, true
		}
	}
	return stagedAttempt{}, false
}

// stage returns StatusDone if the attempt is staged, and otherwise the record in force.
func (t *idTable) stage(action *Action) Result {
	staged := record.Transaction{
		Outcome: record.OutcomeStaged, Attempt: action.Key.GetAttempt(t.records.group), Digest: action.Digest,
		Coordinator: action.Key.Coordinator, Participants: action.Participants,
	}
	switch existing, data, _ := t.claim(action); {
	case existing.IsStaged(staged.Attempt):
	case t.records.header.IsFenced:
		return Result{Status: StatusFenced}
	case data != nil:
		return Result{Status: StatusRecorded, Payload: data}
	case t.exec.term != action.Key.Term:
		// The leader of an intermediate term may have reported the attempt as aborted.
		return Result{Status: StatusConflict}
	default:
		t.store(action, &staged)
		*t.staged.insert(action.Key.computeHash()) = newStagedAttempt(action.Key, &staged, t.records.header.OpenBucket)
		t.evidence.addWriteSet(action)
	}
	return Result{}
}

// finalize returns StatusDone if it changed the record, and otherwise the record in force.
func (t *idTable) finalize(action *Action) Result {
	attempt := action.Key.GetAttempt(t.records.group)
	staged, found := t.takeStaged(action.Key)
	if !found {
		transaction, data, bucket := t.claim(action)
		if !transaction.IsStaged(attempt) {
			return Result{Status: StatusRecorded, Payload: data}
		}
		staged = newStagedAttempt(action.Key, &transaction, bucket)
	}
	// The final record goes to the open bucket, so the time that an id was staged does not count.
	if action.Outcome == record.OutcomeAborted || staged.bucket != t.records.header.OpenBucket {
		t.delete(action, staged.bucket)
	}
	if action.Outcome == record.OutcomeCommitted {
		t.records.countCommit(attempt, staged.termSum)
		t.evidence.addHome(action.ID, attempt, action.Participants)
	}
	if action.Outcome != record.OutcomeAborted {
		t.store(action, &record.Transaction{Outcome: action.Outcome, Attempt: attempt, Digest: staged.digest, Failure: action.Failure})
	}
	return Result{}
}

// claim returns the record of the id of action with its encoding, which is nil if the id is free.
// It deletes an aborted record of version 1, so that an id is never in two buckets.
func (t *idTable) claim(action *Action) (transaction record.Transaction, data []byte, bucket record.Bucket) {
	if action.Kind != ActionFinalize && t.isAbsent(action) {
		return record.Transaction{}, nil, 0
	}
	t.exec.keyBuffer = slices.Grow(t.exec.keyBuffer[:0], len(action.ID)+8)
	data, bucket, err := t.records.header.FindTransaction(t.exec.writer, t.exec.keyBuffer, action.ID)
	if data != nil {
		transaction, err = record.DecodeTransaction(data)
	}
	t.exec.fail(err)
	if transaction.IsAbandoned(t.records.group.Generation()) {
		t.delete(action, bucket)
		return record.Transaction{}, nil, 0
	}
	return transaction, data, bucket
}

// isAbsent spares a new id the lookups in all buckets. It may report false for any id.
func (t *idTable) isAbsent(action *Action) bool {
	if t.exec.lookahead == nil || t.exec.lookahead.reader == nil {
		return false
	}
	firstKey, lastKey := t.formatBounds(action)
	return t.exec.lookahead.reader.IsIDAbsent(&t.exec.lookahead.hints, firstKey, lastKey)
}

// formatBounds returns the record keys of the id of action in the oldest and in the open bucket.
func (t *idTable) formatBounds(action *Action) (firstKey, lastKey []byte) {
	firstKey = t.records.header.GetOldestBucket().AppendKey(t.exec.keyBuffer[:0], action.Key.Slot, action.ID)
	t.exec.keyBuffer = t.records.header.OpenBucket.AppendKey(firstKey, action.Key.Slot, action.ID)
	return firstKey, t.exec.keyBuffer[len(firstKey):]
}

func (t *idTable) store(action *Action, transaction *record.Transaction) {
	t.exec.keyBuffer = t.records.header.OpenBucket.AppendKey(t.exec.keyBuffer[:0], action.Key.Slot, action.ID)
	t.exec.valueBuffer = record.AppendTransaction(t.exec.valueBuffer[:0], transaction)
	t.exec.writer.Set(t.exec.keyBuffer, t.exec.valueBuffer)
	if t.records.header.IsOpenBucketEmpty || !t.records.header.HasIDs {
		t.records.header.IsOpenBucketEmpty, t.records.header.HasIDs = false, true
		t.records.storeHeader()
	}
}

func (t *idTable) delete(action *Action, bucket record.Bucket) {
	t.exec.keyBuffer = bucket.AppendKey(t.exec.keyBuffer[:0], action.Key.Slot, action.ID)
	t.exec.writer.Delete(t.exec.keyBuffer)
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

func (t *idTable) redoRecord(action *Action, set *record.WriteSet, mayHaveDiscardedCommit bool) {
	attempt := action.Key.GetAttempt(t.records.group)
	existing, data, bucket := t.claim(action)
	if existing.IsFinal() && existing.Attempt.Compare(attempt) >= 0 {
		return
	}
	if data != nil {
		t.delete(action, bucket)
		t.staged = hashTable[stagedAttempt]{}
	}
	t.store(action, &record.Transaction{Outcome: record.OutcomeCommitted, Attempt: attempt, Digest: set.Digest})
	participants := make([]record.Participant, len(set.Parts))
	for index, part := range set.Parts {
		participants[index].Slot, _ = base.GetSlotRange(part.Shard, t.records.shardCount)
	}
	if mayHaveDiscardedCommit && t.isDiscardedCommit(&existing, bucket, attempt, set.Digest) {
		t.records.uncountCommit(action.Key.Slot, existing.Attempt, participants)
	}
	t.records.countCommit(attempt, record.SumTerms(action.Key.Slot, attempt, participants))
	t.evidence.addWriteSet(action)
	t.evidence.addHome(action.ID, attempt, participants)
}

func (t *idTable) advanceRetentionClock(advance Advance) {
	header := &t.records.header
	if header.Retention.NextMillis != advance.EndMillis {
		return
	}
	header.Retention = record.RetentionClock{NowMillis: advance.EndMillis, NextMillis: advance.EndMillis + advance.NextIntervalMillis}
	if advance.NextBucket > header.OpenBucket && !header.IsOpenBucketEmpty {
		closed := append(slices.Clone(header.ClosedBuckets), record.ClosedBucket{Bucket: header.OpenBucket, ClosedMillis: advance.EndMillis, LastCommit: header.LastCommit})
		header.Buckets = record.Buckets{OpenBucket: advance.NextBucket, OpenedMillis: advance.EndMillis, IsOpenBucketEmpty: true, ClosedBuckets: closed}
	}
	t.records.storeHeader()
}

// retire drops the buckets that were closed up to closedByMillis, and returns their number.
func (t *idTable) retire(closedByMillis int64) (retiredCount uint64) {
	header := &t.records.header
	for len(header.ClosedBuckets) > 0 && header.ClosedBuckets[0].ClosedMillis <= closedByMillis {
		header.RetiredCommit, header.ClosedBuckets = header.ClosedBuckets[0].LastCommit, header.ClosedBuckets[1:]
		t.staged = hashTable[stagedAttempt]{}
		retiredCount++
	}
	for slot := t.records.startSlot; slot < t.records.endSlot && retiredCount > 0; slot++ {
		t.exec.writer.DiscardRange(record.Bucket(0).AppendKey(nil, slot, nil), header.GetOldestBucket().AppendKey(nil, slot, nil))
	}
	return retiredCount
}
