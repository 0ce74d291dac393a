package kv

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// lock exists for each key that has an intent or a waiting command.
type lock struct {
	key  []byte
	hash uint64
	// firstHolder starts the list that readers use, which keeps a resolved intent until Publish.
	firstHolder *holder
	// lastCommitIndex is the highest index that Apply had started when a commit last became visible on the key.
	// It includes that of a holder only after holder.updateCommitIndexLocked.
	lastCommitIndex uint64

	// The remaining fields belong to Apply, and describe only the unresolved intents.
	holderCount int
	// kind is that of any holder. All holders share the key with each other, so one stands for all.
	kind record.EffectKind
	// counter spares a committed increment a read. No result depends on whether it is known.
	counter knownCounter
	// credit and debit are the sums of the holders. They may wrap; their sums with the value do not.
	credit, debit int64
	// The lowest possible value must stay at or above all floors, and the highest at or below all
	// ceilings. Then each granted bound holds, whichever other holders commit before its own.
	floors, ceilings multiset
	// queue is in log order. A command runs only when it is first in the queues of all its keys,
	// so nothing overtakes or starves it.
	queue []*waiter
	// These arrays back a short key, and the usual floor.
	firstFloor [1]multisetElement
	inlineKey  [72]byte
}

var lockPool = sync.Pool{New: func() any { return new(lock) }}

// holder is the claim of one intent on one key.
type holder struct {
	intent         *intent
	effect         record.Effect
	lock           *lock
	previous, next *holder
}

func (h *holder) updateCommitIndexLocked() {
	if h.effect.IsWrite() && h.intent.commitIndex > h.lock.lastCommitIndex {
		h.lock.lastCommitIndex = h.intent.commitIndex
	}
}

// prefetchLinks does nothing if h is nil.
func (h *holder) prefetchLinks() {
	if h != nil {
		cpucache.PrefetchObject(&h.previous)
	}
}

// hasEarlierWaiter reports whether a command is queued before self, which is nil on arrival.
func (l *lock) hasEarlierWaiter(self *waiter) bool { return len(l.queue) > 0 && l.queue[0] != self }

func (l *lock) addEffect(effect *record.Effect) {
	if l.holderCount > 0 && !canShareKey(l.kind, effect.Kind) {
		panic(fmt.Sprintf("an effect of kind %d was granted beside %d of kind %d", effect.Kind, l.holderCount, l.kind))
	}
	l.kind = effect.Kind
	l.countEffect(effect, 1)
}

func (l *lock) removeEffect(effect *record.Effect) {
	l.countEffect(effect, -1)
	if l.holderCount == 0 {
		l.counter = knownCounter{} // Any command may now write the key.
	}
}

func (l *lock) countEffect(effect *record.Effect, sign int64) {
	l.holderCount += int(sign)
	if !effect.Kind.IsEscrow() {
		return
	}
	l.credit, l.debit = l.credit+sign*effect.Credit, l.debit+sign*effect.Debit
	if floor, isInRange := base.AddIntegers(effect.Minimum, effect.Debit); isInRange && floor != math.MinInt64 {
		l.floors.addCount(floor, sign)
	}
	if ceiling, isInRange := base.AddIntegers(effect.Maximum, effect.Credit); isInRange && ceiling != math.MaxInt64 {
		l.ceilings.addCount(ceiling, sign)
	}
}

// keepsBounds reports whether all granted bounds hold if the value can end anywhere in [low, high].
func (l *lock) keepsBounds(low, high int64) bool {
	return (len(l.floors) == 0 || low >= l.floors[len(l.floors)-1].value) && (len(l.ceilings) == 0 || high <= l.ceilings[0].value)
}

// multiset lists distinct values in ascending order. Debits that guard their own amount all have
// the floor 0, so it usually has one element.
type multiset []multisetElement

type multisetElement struct{ value, count int64 }

func (s *multiset) addCount(value, count int64) {
	if len(*s) == 0 {
		*s = append(*s, multisetElement{value, count})
		return
	}
	index, found := slices.BinarySearchFunc(*s, value, func(element multisetElement, value int64) int { return cmp.Compare(element.value, value) })
	switch {
	case !found:
		*s = slices.Insert(*s, index, multisetElement{value, count})
	case (*s)[index].count+count == 0:
		*s = slices.Delete(*s, index, index+1)
	default:
		(*s)[index].count += count
	}
}
