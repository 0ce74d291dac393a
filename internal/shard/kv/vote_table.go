package kv

import (
	"bytes"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// vote is the stored vote of this shard on one attempt. With its hash, it fills one cache line.
type vote struct {
	key AttemptKey
	// intent is set for record.VotePending.
	intent *intent
	// index is that of the entry that voted, or 0 if it was applied before OpenMachine.
	index, sequence uint64
	// These are the fields of a record.VoteLocation, without its padding. pagePosition is its Index plus 1, or 0 unless it IsPaged.
	number       uint32
	pagePosition uint8
	// holderCount is the number of inline holders that intent uses.
	holderCount uint8

	state record.VoteState
	// outcome is that of the intent, or 0. It can be known before it is logged, so no record depends on it.
	outcome record.Outcome
}

func (v *vote) getLocation() record.VoteLocation {
	return record.VoteLocation{Number: v.number, IsPaged: v.pagePosition > 0, Index: max(v.pagePosition, 1) - 1}
}

// voteTable has the votes of a shard, by attempt, and is the only writer of their records. An attempt has at
// most one vote, a released vote is below the watermark of its coordinator, and each intent holds its locks.
type voteTable struct {
	hashTable[vote]
	exec     *execution
	records  *shardRecords
	mutex    *sync.Mutex
	locks    *lockTable
	evidence *evidenceLog
	sessions *sessionTable
	stored   voteRecords
	// getBarrierVersion returns the barrierVersion of a new intent that this node has proposed.
	getBarrierVersion func() int64

	// failures has the result of each vote with record.VoteFailed.
	failures   map[AttemptKey]Result
	watermarks watermarkTable

	// intentCount counts the unresolved intents. unpublished has the resolved ones that readers still
	// find, and intentBytes is the memory of both.
	intentCount int
	unpublished []*intent
	intentBytes int64
	// grantedCount equals unlinkedCount while readers find no intent.
	grantedCount, unlinkedCount atomic.Uint64
}

func (k AttemptKey) computeHash() uint64 {
	high, low := bits.Mul64(k.Sequence+uint64(k.Coordinator)<<32, 0x9e3779b97f4a7c15)
	return high ^ low>>32 | hashMarker
}

// find returns nil if key has no vote.
func (t *voteTable) find(key AttemptKey) *vote {
	found, _ := t.findPosition(key)
	return found
}

func (t *voteTable) findPosition(key AttemptKey) (found *vote, position uint64) {
	hash := key.computeHash()
	for position = hash; t.count > 0 && t.getSlot(position).hash != 0; position++ {
		if slot := t.getSlot(position); slot.hash == hash && slot.element.key == key {
			return &slot.element, position
		}
	}
	return nil, 0
}

// findUndecidedLocked returns the intent of key, or nil if there is none or its outcome is known.
func (t *voteTable) findUndecidedLocked(key AttemptKey) *intent {
	if voted := t.find(key); voted != nil && voted.outcome == 0 {
		return voted.intent
	}
	return nil
}

func (t *voteTable) getResult(v *vote) Result {
	switch v.state {
	case record.VotePending:
		return Result{Status: StatusPrepared, Number: v.sequence}
	case record.VoteCommitted:
		return Result{Status: StatusCommitted, Number: v.sequence}
	case record.VoteFailed:
		return t.failures[v.key]
	default:
		return Result{Status: StatusConflict}
	}
}

// findResult returns the result of every further request to vote on key, if there is one.
func (t *voteTable) findResult(key AttemptKey) (result Result, found bool) {
	if existing := t.find(key); existing != nil {
		return t.getResult(existing), true
	}
	if watermark := t.watermarks.getSequence(key.Coordinator); key.Sequence < watermark {
		return Result{Status: StatusReclaimed, Number: watermark}, true
	}
	return Result{}, false
}

// store completes stored with the identity of action, and stores a copy of it.
func (t *voteTable) store(action *Action, stored *record.Intent) *vote {
	stored.ID, stored.Coordinator, stored.Attempt = action.ID, action.Key.Coordinator, action.Key.GetAttempt(t.records.group)
	stored.Participant = record.Participant{Slot: t.records.startSlot, Sequence: t.records.allocateSequence()}
	if stored.State == record.VoteCommitted {
		t.evidence.addParticipant(stored.ID, stored.Attempt, stored.Participant.Sequence)
	}
	return t.load(action.Key, t.stored.addVote(stored), stored)
}

func (t *voteTable) storeRefusal(action *Action) Result {
	return t.getResult(t.store(action, &record.Intent{State: record.VoteRefused}))
}

// load copies what it needs from stored.
func (t *voteTable) load(key AttemptKey, location record.VoteLocation, stored *record.Intent) *vote {
	if t.find(key) != nil {
		panic(fmt.Sprintf("%s has two votes on the attempt %+v", t.records.group, key))
	}
	var granted *intent
	if stored.State == record.VotePending {
		granted = t.newIntent(key, stored)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := t.insert(key.computeHash())
	*added = vote{key: key, intent: granted, index: t.exec.index, sequence: stored.Participant.Sequence, state: stored.State, number: location.Number}
	if location.IsPaged {
		added.pagePosition = location.Index + 1
	}
	switch stored.State {
	case record.VotePending:
		added.holderCount = uint8(min(len(granted.holders), len(granted.inlineHolders)))
		t.locks.acquireLocked(granted, t.exec.lookahead)
		t.intentCount++
		t.intentBytes += granted.measureBytes()
		t.grantedCount.Add(1)
	case record.VoteFailed:
		t.failures[key] = Result{Status: StatusFailed, Number: stored.FailureRank, Payload: bytes.Clone(stored.Failure)}
	}
	return added
}

// removeLocked removes the vote on key, which exists.
func (t *voteTable) removeLocked(key AttemptKey) {
	removed, position := t.findPosition(key)
	if removed.state == record.VoteFailed {
		delete(t.failures, key)
	}
	t.remove(position)
}

// release executes an ActionRelease. The watermark takes over from the vote: it keeps a late
// duplicate of the request from being evaluated.
func (t *voteTable) release(key AttemptKey) {
	released := t.find(key)
	if released == nil || released.intent != nil {
		return
	}
	t.stored.deleteVote(released.getLocation())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermarks.raiseAbove(key)
	t.removeLocked(key)
}

// delete needs a vote that is no intent.
func (t *voteTable) delete(deleted *vote) {
	t.stored.deleteVote(deleted.getLocation())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(deleted.key)
}

// replace needs an attempt without an intent.
func (t *voteTable) replace(action *Action, state record.VoteState) {
	if existing := t.find(action.Key); existing != nil {
		t.delete(existing)
	}
	t.store(action, &record.Intent{State: state})
}

func (t *voteTable) raiseWatermark(key AttemptKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermarks.raiseAbove(key)
}

// storeChanges ends each command.
func (t *voteTable) storeChanges() {
	t.stored.storeChanges()
	t.watermarks.storeChanges(t.records)
}
