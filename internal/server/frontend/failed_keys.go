package frontend

import (
	"errors"
	"maps"
	"math"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A write that was refused can be resent, and one that is undecided can still take effect. Neither
// may then follow a command that was pipelined behind it on one of its keys. So the connection refuses
// those commands, if it received them before it sent the failure's reply. The increments and bounds of
// transactions are exempt, because package txn orders them. Reads continue behind a write that was not
// admitted, because a pause of writes or an overload must not stop them.

const errEarlierWriteFailed = replyError("TRYAGAIN Not applied: an earlier pipelined write of one of its keys was refused or is undecided")

// A connection that is idle for failedKeyMergeDelay keeps at most maxIdleFailedKeyCount keys, which are not charged.
const (
	maxIdleFailedKeyCount = 256
	failedKeyMergeDelay   = time.Second
)

// failedKeyBytes is the average memory of an entry of failedKeys or redirectOrder.
const failedKeyBytes = 64

// inheritedError is the refusal of a call because of an earlier failure.
type inheritedError struct {
	error
	cause *failure
}

func (e inheritedError) Unwrap() error { return e.error }

// The keys of a PREFIXSCAN and of a call that runs alone are not tracked. Such a call uses
// untrackedKeysHash, which every call checks, and itself checks anyKeyHash, which every failure sets.
const (
	untrackedKeysHash uint64 = iota
	anyKeyHash
)

// failure is a call that was refused for a temporary reason, or is undecided.
type failure struct {
	// lastReadNumber bounds the socket reads whose input arrived before the reply. It is math.MaxUint64 until then.
	lastReadNumber atomic.Uint64
	// err is the reason. Later calls report a restore too.
	err          error
	refusesReads bool
}

func newFailure() *failure {
	created := &failure{}
	created.lastReadNumber.Store(math.MaxUint64)
	return created
}

// coversRead reports whether the socket read with readNumber preceded the reply of f, which may be nil.
func (f *failure) coversRead(readNumber uint64) bool {
	return f != nil && readNumber <= f.lastReadNumber.Load()
}

// failedKey describes the failed writes of one key.
type failedKey struct {
	// last is the failure that is answered last, and lastSequence is its call.
	last                        *failure
	firstSequence, lastSequence uint64
	refusesReads, isCommutative bool
}

// failedKeys is the part of a pipeline that holds the keys of its failed writes. pipeline.mutex guards it.
type failedKeys struct {
	// isInUse means that entries is not empty. It may be read without the mutex.
	isInUse    atomic.Bool
	entries    map[uint64]failedKey
	pruneCount int
}

// mergeEntries replaces the failed writes by one whose keys are unknown, which refuses at least the same calls.
func (k *failedKeys) mergeEntries() {
	if merged, exists := k.entries[anyKeyHash]; exists {
		k.entries, k.pruneCount = map[uint64]failedKey{anyKeyHash: merged, untrackedKeysHash: merged}, 0
	}
}

// chargeFailedKeys replaces the charge *chargedCount of one map by keyCount. It reports whether that map must be
// merged, because those of all connections exceed half the size of Config.Memory. They are not charged to
// that account, because a request that waits for it may be the one that releases them.
func (s *Server) chargeFailedKeys(chargedCount *int, keyCount int) (mustMerge bool) {
	if keyCount <= maxIdleFailedKeyCount {
		keyCount = 0
	}
	if keyCount != *chargedCount {
		s.failedKeyCount.Add(int64(keyCount - *chargedCount))
		*chargedCount = keyCount
	}
	return keyCount > 0 && s.failedKeyCount.Load()*failedKeyBytes > s.Memory.GetLimitBytes()/2
}

// limitFailedKeys follows every change of the size of p.failedKeys. The caller holds p.mutex.
func (p *pipeline) limitFailedKeys() {
	keys, server := &p.failedKeys, p.connection.server
	if server.chargeFailedKeys(&p.chargedKeyCount, max(len(keys.entries), keys.pruneCount)) {
		keys.mergeEntries()
		server.chargeFailedKeys(&p.chargedKeyCount, 0)
	}
}

// limitRedirects is limitFailedKeys for the writer's redirects. It needs no mutex.
func (p *pipeline) limitRedirects(redirects *redirectOrder) {
	server := p.connection.server
	if server.chargeFailedKeys(&p.chargedRedirectCount, max(len(redirects.entries), redirects.pruneCount)) {
		redirects.mergeEntries()
		server.chargeFailedKeys(&p.chargedRedirectCount, 0)
	}
}

// releaseFailedKeyCharges follows the end of the writer.
func (p *pipeline) releaseFailedKeyCharges() {
	p.connection.server.chargeFailedKeys(&p.chargedKeyCount, 0)
	p.connection.server.chargeFailedKeys(&p.chargedRedirectCount, 0)
}

func (a keyAccess) isCommutative() bool { return a == accessIncrement || a == accessBound }

// getOldestReadNumber returns the socket read of the oldest call that may still be submitted.
// current is unfinished, or is added next.
func (p *pipeline) getOldestReadNumber(current *call) uint64 {
	if p.countRingCalls() > 0 {
		current = *p.getRingElement(p.finishedSequence.Load() + 1)
	}
	return current.readNumber
}

// recordLocalRefusal records the error of a write that the reader refuses before adding it.
func (p *pipeline) recordLocalRefusal(refused *call, err error, refusesReads bool) {
	if !refused.isWrite || refused.failure != nil {
		return
	}
	refused.collectKeyUses()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	refused.sequence = p.lastSequence + 1
	p.recordFailureLocked(refused, err, refusesReads)
}

// recordUntrackedRefusal is recordLocalRefusal for a request that was discarded for lack of memory, so that its keys are unknown.
func (p *pipeline) recordUntrackedRefusal(refused *call, err error) {
	refused.isWrite, refused.keyUses = true, append(refused.keyUses, keyUse{hash: untrackedKeysHash})
	p.recordLocalRefusal(refused, err, false)
}

// RecordFailure implements multiraft.OrderChecker.
func (c *call) RecordFailure(err error) {
	if c.isWrite {
		c.pipeline.mutex.Lock()
		defer c.pipeline.mutex.Unlock()
		c.pipeline.recordFailureLocked(c, err, true)
	}
}

// CheckOrder implements multiraft.OrderChecker. The keys of a call that uses the log were collected before its submission.
func (c *call) CheckOrder() error { return c.pipeline.checkFailedKeys(c) }

// recordFailureLocked records the keys of the write failed, unless err is final or they are recorded.
func (p *pipeline) recordFailureLocked(failed *call, err error, refusesReads bool) {
	if _, isInherited := errors.AsType[inheritedError](err); isInherited || failed.failure != nil {
		return
	}
	if isRefusal(err, true) || errors.Is(translateError(err, true), errUnknown) || errors.Is(err, kv.ErrRepeatedExec) {
		failed.failure = newFailure()
		failed.failure.err, failed.failure.refusesReads = err, refusesReads
		p.addFailedKeys(failed, failedKey{last: failed.failure, lastSequence: failed.sequence, refusesReads: refusesReads})
	}
}

func (p *pipeline) addFailedKeys(failed *call, cause failedKey) {
	keys, oldestReadNumber := &p.failedKeys, p.getOldestReadNumber(failed)
	if keys.entries == nil {
		keys.entries = map[uint64]failedKey{}
		keys.isInUse.Store(true)
	}
	if len(keys.entries) >= keys.pruneCount {
		maps.DeleteFunc(keys.entries, func(_ uint64, entry failedKey) bool { return !entry.last.coversRead(oldestReadNumber) })
		keys.pruneCount = max(keys.pruneCount, minPruneCount, 2*len(keys.entries))
	}
	addKey := func(use keyUse) {
		added := cause
		added.firstSequence, added.isCommutative = failed.sequence, use.access.isCommutative()
		if existing := keys.entries[use.hash]; existing.last.coversRead(oldestReadNumber) {
			added.firstSequence = min(added.firstSequence, existing.firstSequence)
			added.refusesReads, added.isCommutative = added.refusesReads || existing.refusesReads, added.isCommutative && existing.isCommutative
			if existing.lastSequence > added.lastSequence {
				added.last, added.lastSequence = existing.last, existing.lastSequence
			}
		}
		keys.entries[use.hash] = added
	}
	addKey(keyUse{hash: anyKeyHash})
	for _, use := range failed.keyUses {
		addKey(use)
	}
	p.limitFailedKeys()
}

// checkFailedKeys returns an inheritedError if next, which is about to be submitted, must be refused.
func (p *pipeline) checkFailedKeys(next *call) error {
	if !p.failedKeys.isInUse.Load() {
		return nil
	}
	next.collectKeyUses()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkFailedKeysLocked(next)
}

func (p *pipeline) checkFailedKeysLocked(next *call) error {
	keys := &p.failedKeys
	if !keys.entries[anyKeyHash].last.coversRead(p.getOldestReadNumber(next)) {
		keys.entries, keys.pruneCount = nil, 0
		keys.isInUse.Store(false)
		p.limitFailedKeys()
		return nil
	}
	cause, isFound := keys.findCause(next, keyUse{hash: untrackedKeysHash})
	for index := 0; index < len(next.keyUses) && !isFound; index++ {
		use := next.keyUses[index]
		if use.hash == untrackedKeysHash {
			use.hash = anyKeyHash
		}
		cause, isFound = keys.findCause(next, use)
	}
	if !isFound {
		return nil
	}
	if next.isWrite {
		// This refusal ends with its cause. Otherwise those of a busy key would never end.
		p.addFailedKeys(next, cause)
	}
	if errors.Is(cause.last.err, kv.ErrLoading) {
		return inheritedError{kv.ErrLoading, cause.last}
	}
	return inheritedError{errEarlierWriteFailed, cause.last}
}

func (k *failedKeys) findCause(next *call, use keyUse) (cause failedKey, isFound bool) {
	cause = k.entries[use.hash]
	conflicts := (next.isWrite || cause.refusesReads) && (!cause.isCommutative || !use.access.isCommutative())
	return cause, conflicts && cause.last.coversRead(next.readNumber) && cause.firstSequence < next.sequence
}
