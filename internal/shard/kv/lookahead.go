package kv

import (
	"bytes"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// lookaheadCount is the number of actions whose cache misses overlap. Their data fits in the L1 cache.
	lookaheadCount = 32
	// prefetchedCommandBytes covers about that many actions.
	prefetchedCommandBytes = 2 << 10
	// maxRetainedListLength bounds the lists that a decoded command keeps for the next one.
	maxRetainedListLength = 8
)

// lookahead decodes the actions of a command in groups, and loads what each group will use into the CPU
// cache. A vote is visited three times, milliseconds apart and on any core, so each visit would otherwise
// wait for a chain of misses. The state of a Machine does not depend on it.
type lookahead struct {
	actions [lookaheadCount]command
	// buffers replaces those of the Machine during a command, because it is in this core's cache.
	buffers commandBuffers
	// reader is nil unless the writer of the command implements it.
	reader storage.HintedReader
	hints  storage.ReadHints
	// keyHashes and resolved are what the stages of prefetchActions pass on.
	keyHashes []uint64
	resolved  []*intent
	// spareIntents and spareLocks were taken from their pools early, and prefetched.
	spareIntents []*intent
	spareLocks   []*lock
}

var lookaheadPool = sync.Pool{New: func() any { return new(lookahead) }}

// decodeActions returns the next actions, up to the first invalid one. They are valid until the next call.
func (l *lookahead) decodeActions(decoder *base.Decoder, timeMillis int64) []command {
	count := 0
	for operationCount := 0; count < lookaheadCount && operationCount < 4*lookaheadCount && decoder.Len() > 0; count++ {
		next := &l.actions[count]
		if max(cap(next.operations), cap(next.action.Participants)) > maxRetainedListLength {
			*next = command{}
		}
		next.kind, next.timeMillis = commandActions, timeMillis
		next.readAction(decoder)
		if decoder.Err() != nil {
			break
		}
		operationCount += len(next.operations)
	}
	return l.actions[:count]
}

// clearReferences keeps a pooled action from retaining the log buffer that it was decoded from.
func (c *command) clearReferences() {
	clear(c.operations)
	c.action.ID, c.action.Failure, c.action.Operations, c.action.WriteSet = nil, nil, nil, nil
}

// prefetchActions has one stage for each pointer that the actions follow.
func (m *Machine) prefetchActions(actions []command) {
	l := m.exec.lookahead
	l.keyHashes, l.resolved = l.keyHashes[:0], l.resolved[:0]
	intentCount, lockCount := 0, 0
	for index := len(actions) - 1; index >= 0; index-- { // The first action takes the last spare.
		keyCount := m.prefetchSlots(&actions[index])
		if actions[index].action.Kind == ActionPrepare {
			intentCount, lockCount = intentCount+1, lockCount+keyCount
			if len(l.spareIntents) < intentCount {
				spare, _ := intentPool.Get().(*intent)
				spare.prefetch(keyCount)
				l.spareIntents = append(l.spareIntents, spare)
			}
		}
	}
	for len(l.spareLocks) < min(lockCount, lookaheadCount) {
		spare, _ := lockPool.Get().(*lock)
		cpucache.PrefetchObject(spare)
		l.spareLocks = append(l.spareLocks, spare)
	}
	for _, hash := range l.keyHashes {
		cpucache.PrefetchObject(m.locks.findCandidate(hash))
	}
	for index := range actions {
		if action := &actions[index].action; action.Kind == ActionCommit {
			if voted := m.votes.find(action.Key); voted != nil && voted.intent != nil {
				voted.intent.prefetch(int(voted.holderCount))
				l.resolved = append(l.resolved, voted.intent)
			}
		}
	}
	for _, resolved := range l.resolved {
		for index := range min(len(resolved.holders), maxRetainedListLength) {
			cpucache.PrefetchObject(resolved.holders[index].lock)
		}
	}
	for _, hash := range l.keyHashes {
		if keyLock := m.locks.findCandidate(hash); keyLock != nil {
			keyLock.firstHolder.prefetchLinks()
		}
	}
	if l.reader != nil {
		l.reader.LoadHints(&l.hints)
	}
}

func (m *Machine) prefetchSlots(c *command) (keyCount int) {
	l := m.exec.lookahead
	switch action := &c.action; {
	case action.Kind > ActionFinalize:
		m.votes.prefetch(action.Key.computeHash())
		if action.Kind != ActionCommit {
			m.votes.watermarks.prefetch(computeNodeHash(action.Key.Coordinator))
		}
	case action.Kind == ActionFinalize || l.reader == nil:
		m.ids.staged.prefetch(action.Key.computeHash())
	default:
		m.ids.staged.prefetch(action.Key.computeHash())
		firstKey, lastKey := m.ids.formatBounds(action)
		l.reader.HintID(&l.hints, firstKey, lastKey)
	}
	for index := range c.operations {
		operation := &c.operations[index]
		if index > 0 && bytes.Equal(operation.Key, c.operations[index-1].Key) {
			continue
		}
		hash := computeKeyHash(operation.Key)
		m.locks.prefetch(hash)
		l.keyHashes, keyCount = append(l.keyHashes, hash), keyCount+1
		if operation.Code != CodeSet {
			m.hintValue(operation.Key)
		}
	}
	return keyCount
}

func (m *Machine) hintValue(key []byte) {
	if m.exec.lookahead.reader != nil {
		m.exec.keyBuffer = record.AppendValueKey(m.exec.keyBuffer[:0], key)
		m.exec.lookahead.hints.AddKey(m.exec.keyBuffer)
	}
}

func popSpare[T any](spares *[]*T) (spare *T) {
	last := len(*spares) - 1
	spare, (*spares)[last], *spares = (*spares)[last], nil, (*spares)[:last]
	return spare
}

// takeIntent returns an unused intent. l may be nil.
func (l *lookahead) takeIntent() *intent {
	if l != nil && len(l.spareIntents) > 0 {
		return popSpare(&l.spareIntents)
	}
	return intentPool.Get().(*intent)
}

// takeLock returns a zero lock. l may be nil.
func (l *lookahead) takeLock() *lock {
	if l != nil && len(l.spareLocks) > 0 {
		return popSpare(&l.spareLocks)
	}
	return lockPool.Get().(*lock)
}
