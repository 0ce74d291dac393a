package kv

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// Store is the applied state of one shard. *storage.Group implements it.
type Store interface {
	View(read func(storage.Reader) error) error
	GetApplied() storage.Applied
}

// Replica gives the leader of a shard access to the applied state, and to the outcomes of intents
// that are known but not logged yet. Its own methods are safe for concurrent use, and never wait for
// the apply gate.
//
// The Machine runs ahead of the Store while the gate is closed, so a vote counts only if the Store
// has reached its index.
type Replica struct {
	*Machine
	store Store
	// readCount counts the reads that this replica has served, and scannedKeyCount the keys that their scans have visited.
	readCount, scannedKeyCount atomic.Int64
}

// NewReplica returns the replica whose machine is applied to store.
func NewReplica(machine *Machine, store Store) *Replica {
	return &Replica{Machine: machine, store: store}
}

// GetAppliedIndex returns the index of the applied state.
func (r *Replica) GetAppliedIndex() uint64 { return r.store.GetApplied().Index }

// GetApplied returns the position of the applied state in the log.
func (r *Replica) GetApplied() storage.Applied { return r.store.GetApplied() }

// IsFenced reports whether a restore keeps clients out of the shard.
func (r *Replica) IsFenced() bool { return r.records.isFenced.Load() }

// ViewRecords calls read with the applied records, without any outcome that is only in memory.
func (r *Replica) ViewRecords(read func(storage.Reader) error) error { return r.store.View(read) }

// ReadTransaction returns the applied record of id. It has no outcome if there is no record.
func (r *Replica) ReadTransaction(id []byte) (transaction record.Transaction, err error) {
	err = r.store.View(func(reader storage.Reader) (err error) {
		transaction, err = ReadTransaction(reader, r.startSlot, id)
		return err
	})
	return transaction, err
}

// FindVote returns the applied vote on key.
func (r *Replica) FindVote(key AttemptKey) (result Result, found bool) {
	appliedIndex := r.GetAppliedIndex()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if existing := r.votes.find(key); existing != nil && existing.index <= appliedIndex {
		return r.votes.getResult(existing), true
	}
	return Result{}, false
}

// StoredOutcome is the result of Replica.StoreOutcome.
type StoredOutcome struct {
	// HasVoted means that reads on this replica show the outcome.
	HasVoted bool
	// HasIntent means that the outcome has yet to be logged, and HasWaiters that commands wait for that.
	HasIntent, HasWaiters bool
}

// StoreOutcome makes the outcome of the intent of key visible to reads.
func (r *Replica) StoreOutcome(key AttemptKey, isCommitted bool) StoredOutcome {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	voted := r.votes.find(key)
	if voted == nil || voted.intent == nil {
		// The watermark can pass a waiting attempt, which then still gets its vote.
		isReleased := key.Sequence < r.votes.watermarks.getSequence(key.Coordinator) && r.waiters.find(key) == nil
		return StoredOutcome{HasVoted: voted != nil || isReleased}
	}
	r.votes.setOutcomeLocked(voted, isCommitted)
	hasWaiters := r.locks.waiterCount > 0 && slices.ContainsFunc(voted.intent.holders, func(held holder) bool { return len(held.lock.queue) > 0 })
	return StoredOutcome{HasVoted: true, HasIntent: true, HasWaiters: hasWaiters}
}

// encodeKnownOutcomes returns the command that logs the outcomes in memory of the intents on keys, or nil.
func (r *Replica) encodeKnownOutcomes(keys [][]byte) (command []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range keys {
		keyLock := r.locks.find(key)
		if keyLock == nil {
			continue
		}
		for held := keyLock.firstHolder; held != nil; held = held.next {
			switch r.votes.getOutcomeLocked(held.intent) {
			case record.OutcomeCommitted:
				command = AppendAction(command, &Action{Kind: ActionCommit, Key: held.intent.key})
			case record.OutcomeAborted:
				command = AppendAction(command, &Action{Kind: ActionAbort, Key: held.intent.key, ID: held.intent.id})
			}
		}
	}
	return command
}

// Pending is a vote or a waiting command.
type Pending struct {
	// Key is zero for a waiting operations command.
	Key AttemptKey
	ID  []byte
	// Sequence increases with the time of arrival.
	Sequence uint64
	// IsSettled is set for a vote that is no intent. Its ID needs Replica.LoadID.
	IsSettled bool
	IsWaiting bool
	// IsOutsideCuts is set for an intent that this leader has granted since the last barrier.
	IsOutsideCuts bool
	location      record.VoteLocation
}

// LoadID sets the ID of a settled vote from its record. It fails if the vote is not in the applied state.
func (r *Replica) LoadID(settled *Pending) (isLoaded bool) {
	kind := record.KindIntent
	if settled.location.IsPaged {
		kind = record.KindVotePage
	}
	_ = r.store.View(func(reader storage.Reader) error {
		data, _, _ := reader.Get(appendNumberedKey(nil, r.startSlot, kind, settled.location.Number))
		return new(record.VoteReader).ReadRecord(kind, data, func(stored record.Intent, _ record.VoteLocation) {
			if NewAttemptKey(stored.ID, stored.Attempt, stored.Coordinator) == settled.Key {
				settled.ID, isLoaded = bytes.Clone(stored.ID), true
			}
		})
	})
	return isLoaded
}

// PendingSelection selects the intents and waiters up to MaxIndex or of a term below Term, and the
// other votes up to MaxSettledIndex.
type PendingSelection struct{ MaxIndex, MaxSettledIndex, Term uint64 }

// AllPending selects all votes and waiters.
var AllPending = PendingSelection{MaxIndex: math.MaxUint64, MaxSettledIndex: math.MaxUint64}

// ListPending returns the selected votes and waiters, oldest first, and the number of all of them.
func (r *Replica) ListPending(selection PendingSelection) (list []Pending, totalCount int) {
	r.mutex.Lock()
	for stored := range r.votes.all() {
		if stored.intent == nil && stored.index <= selection.MaxSettledIndex {
			list = append(list, Pending{Key: stored.key, Sequence: stored.sequence, IsSettled: true, location: stored.getLocation()})
		} else if stored.intent != nil && (stored.index <= selection.MaxIndex || stored.intent.term < selection.Term) {
			list = append(list, r.describeIntent(stored.intent, selection.Term))
		}
	}
	for _, queued := range r.waiters.bySequence {
		if queued.index <= selection.MaxIndex || queued.term < selection.Term {
			list = append(list, Pending{Key: queued.command.action.Key, ID: queued.command.action.ID, Sequence: queued.sequence, IsWaiting: true})
		}
	}
	totalCount = r.votes.count + len(r.waiters.bySequence)
	r.mutex.Unlock()
	slices.SortFunc(list, func(left, right Pending) int { return cmp.Compare(left.Sequence, right.Sequence) })
	return list, totalCount
}

// FindOldestVoteIndex returns a lower bound of the indexes of all stored votes, or math.MaxUint64.
func (r *Replica) FindOldestVoteIndex() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := uint64(math.MaxUint64)
	for stored := range r.votes.all() {
		oldest = min(oldest, stored.index)
	}
	return oldest
}
