package kv

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// intent is a grant that holds its keys. It is reused once it is resolved and unlinked.
type intent struct {
	// commitIndex is the highest index that Apply had started when its commit became visible, or 0.
	commitIndex uint64
	key         AttemptKey
	id          []byte
	// These fields are those of its record.
	state       record.VoteState
	sequence    uint64
	clockMillis int64
	// term and index are those of the entry that granted it, as in vote.
	term, index uint64
	// resolveIndex is the index of the entry that resolved it, or 0.
	resolveIndex uint64
	// barrierVersion is the result of Machine.GetBarrierVersion at the grant, or 0.
	barrierVersion int64
	// wasProbed means that a read has asked for its outcome.
	wasProbed bool
	holders   []holder
	// These arrays back a small intent.
	inlineData    [88]byte
	inlineHolders [3]holder
}

// prefetch loads the fields of i, and its first holderCount inline holders.
func (i *intent) prefetch(holderCount int) {
	cpucache.PrefetchPrefix(i, unsafe.Offsetof(i.inlineHolders)+uintptr(holderCount)*unsafe.Sizeof(holder{}))
}

// recycle writes only what i has used, because the rest is not in the CPU cache. newIntent sets the other fields.
func (i *intent) recycle() {
	clear(i.holders)
	i.id, i.holders, i.state, i.wasProbed = nil, nil, record.VotePending, false
	i.commitIndex, i.resolveIndex, i.barrierVersion = 0, 0, 0
	intentPool.Put(i)
}

var intentPool = sync.Pool{New: func() any { return new(intent) }}

// measureBytes returns about the memory of i, with a lock for each of its keys.
func (i *intent) measureBytes() int64 {
	byteCount := int(unsafe.Sizeof(*i)) + len(i.id)
	for index := range i.holders {
		effect := &i.holders[index].effect
		byteCount += int(unsafe.Sizeof(lock{})+unsafe.Sizeof(holder{})) + len(effect.Key) + len(effect.Value.Data)
	}
	return int64(byteCount)
}

// allocateHolders returns count zero holders.
func (i *intent) allocateHolders(count int) []holder {
	if count > len(i.inlineHolders) {
		return make([]holder, count)
	}
	return i.inlineHolders[:count]
}

// newIntent copies stored, except for the keys of its effects, which lockTable.acquireLocked replaces.
func (t *voteTable) newIntent(key AttemptKey, stored *record.Intent) *intent {
	added, byteCount := t.exec.lookahead.takeIntent(), len(stored.ID)
	for index := range stored.Effects {
		byteCount += len(stored.Effects[index].Value.Data)
	}
	data := append(slices.Grow(added.inlineData[:0], byteCount), stored.ID...)
	added.key, added.id, added.sequence, added.clockMillis = key, data, stored.Participant.Sequence, stored.ClockMillis
	added.term, added.index = t.exec.term, t.exec.index
	if t.exec.needsReply {
		added.barrierVersion = t.getBarrierVersion()
	}
	added.holders = added.allocateHolders(len(stored.Effects))
	for index := range stored.Effects {
		effect, start := &added.holders[index].effect, len(data)
		*effect, data = stored.Effects[index], append(data, stored.Effects[index].Value.Data...)
		effect.Value.Data = data[start:]
	}
	return added
}

// settle replaces the intent of voted by a vote that holds no keys. The caller applies its effects.
func (t *voteTable) settle(voted *vote, isCommitted bool) {
	resolved, location := voted.intent, voted.getLocation()
	t.endIntent(voted, isCommitted)
	if resolved.key.Coordinator == 0 {
		t.stored.deleteVote(location)
		return
	}
	attempt := resolved.key.GetAttempt(t.records.group)
	t.stored.settleVote(location, &record.Intent{
		State: resolved.state, Coordinator: resolved.key.Coordinator, ID: resolved.id, Attempt: attempt,
		Participant: record.Participant{Slot: t.records.startSlot, Sequence: resolved.sequence},
	})
	if isCommitted {
		t.evidence.addParticipant(resolved.id, attempt, resolved.sequence)
	}
}

// endIntent unlocks the keys of an intent for later commands. Readers see it until Publish. An intent
// of version 1 leaves no vote.
func (t *voteTable) endIntent(voted *vote, isCommitted bool) {
	resolved := voted.intent
	t.mutex.Lock()
	resolved.state, resolved.resolveIndex = record.VoteRefused, t.exec.index
	if isCommitted {
		resolved.state = record.VoteCommitted
	}
	t.setOutcomeLocked(voted, isCommitted)
	voted.intent, voted.state = nil, resolved.state
	if resolved.key.Coordinator == 0 {
		t.removeLocked(resolved.key)
	}
	t.mutex.Unlock()
	t.locks.release(resolved)
	t.intentCount--
	t.unpublished = append(t.unpublished, resolved)
}

func (t *voteTable) setOutcomeLocked(decided *vote, isCommitted bool) {
	if decided.outcome != 0 {
		return
	}
	decided.outcome = record.OutcomeAborted
	if isCommitted {
		decided.outcome = record.OutcomeCommitted
		t.sessions.noteCommitLocked(decided.intent)
	}
}

// getOutcomeLocked returns the outcome of granted, or 0 if it is not known yet.
func (t *voteTable) getOutcomeLocked(granted *intent) record.Outcome {
	switch granted.state {
	case record.VotePending:
		return t.find(granted.key).outcome
	case record.VoteCommitted:
		return record.OutcomeCommitted
	default:
		return record.OutcomeAborted
	}
}

// publish drops the resolved intents, which no new view contains.
func (t *voteTable) publish() {
	if len(t.unpublished) == 0 {
		return
	}
	for _, resolved := range t.unpublished {
		t.locks.prefetchUnlink(resolved)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, resolved := range t.unpublished {
		t.intentBytes -= resolved.measureBytes()
		t.locks.unlinkLocked(resolved)
		resolved.recycle()
	}
	t.unlinkedCount.Add(uint64(len(t.unpublished)))
	clear(t.unpublished)
	t.unpublished = t.unpublished[:0]
}
