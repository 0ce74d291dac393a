package kv

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// intent is a grant that holds its keys. It is reused once it is resolved and unlinked.
type intent struct {
	key AttemptKey
	id  []byte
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
	probeState     probeState
	holders        []holder
	// These arrays back a small intent with one key.
	firstHolder [1]holder
	inlineData  [72]byte
}

var intentPool = sync.Pool{New: func() any { return new(intent) }}

// newIntent copies stored, except for the keys of its effects, which acquireLocks replaces.
func (m *Machine) newIntent(key AttemptKey, stored *record.Intent) *intent {
	added, byteCount := m.lookahead.takeIntent(), len(stored.ID)
	for index := range stored.Effects {
		byteCount += len(stored.Effects[index].Value.Data)
	}
	data := append(slices.Grow(added.inlineData[:0], byteCount), stored.ID...)
	added.key, added.id, added.sequence, added.clockMillis = key, data, stored.Participant.Sequence, stored.ClockMillis
	added.term, added.index = m.term, m.index
	if m.needsReply && m.GetBarrierVersion != nil {
		added.barrierVersion = m.GetBarrierVersion()
	}
	added.holders = slices.Grow(added.firstHolder[:0], len(stored.Effects))[:len(stored.Effects)]
	for index := range stored.Effects {
		effect, start := &added.holders[index].effect, len(data)
		*effect, data = stored.Effects[index], append(data, stored.Effects[index].Value.Data...)
		effect.Value.Data = data[start:]
	}
	return added
}

// measureBytes returns about the memory of i, with a lock for each of its keys.
func (i *intent) measureBytes() int64 {
	byteCount := int(unsafe.Sizeof(*i)) + len(i.id)
	for index := range i.holders {
		effect := &i.holders[index].effect
		byteCount += int(unsafe.Sizeof(lock{})+unsafe.Sizeof(holder{})) + len(effect.Key) + len(effect.Value.Data)
	}
	return int64(byteCount)
}

// intentChargeBytes is the unit in which a replica charges its intents, so that few entries write the shared account.
const intentChargeBytes = 16 << 10

func (s *shard) chargeIntentMemory(byteCount int64) {
	if byteCount == s.chargedIntentBytes.Load() {
		return
	}
	increase := byteCount - s.chargedIntentBytes.Swap(byteCount)
	if increase > 0 {
		s.service.config.IntentMemory.ChargeBytes(increase)
	} else {
		s.service.config.IntentMemory.ReleaseBytes(-increase)
	}
}

// releaseIntentMemory ends the charges of a replica that is replaced or removed. s may be nil.
func (s *shard) releaseIntentMemory() {
	if s != nil {
		s.chargeIntentMemory(0)
		s.setWatchMemory(0)
	}
}

// HasIntentMemory reports whether the leader of group may propose actions that add intents. A committed
// intent must be applied, so only a leader can bound them. Once Config.IntentMemory is full, a shard
// keeps an equal share of it, so that the stuck transactions of a few shards do not stop all others.
func (s *Service) HasIntentMemory(group base.GroupID) bool {
	account := s.config.IntentMemory
	if !account.IsFull() {
		return true
	}
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	local := s.shards[group]
	return local == nil || local.chargedIntentBytes.Load() < account.GetLimitBytes()/int64(len(s.shards))
}
