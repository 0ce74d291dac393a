package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/storage"
)

// A few bytes of APPEND, EXPIRE or COPY rewrite a whole value, so the size of a log entry does not
// bound the memory that applying it takes. These limits do. They are constants, because all
// replicas must reach them at the same operation.
const (
	// maxRequestOutputBytes bounds the values that one request writes.
	maxRequestOutputBytes = 32 << 20
	// maxEffectBytes bounds the keys and values of an intent. The rest of its record is its id, a few
	// numbers, and the lengths and numbers of each effect.
	maxEffectBytes = base.MaxRecordValueBytes - MaxKeyBytes - 48*MaxStepCount
	// maxEntryOutputBytes is the size of the writes and replies of an entry at which its remaining
	// requests are queued for a later entry.
	maxEntryOutputBytes = 8 << 20
)

// ErrOutputTooLarge means that the request was not applied, because of maxRequestOutputBytes.
var ErrOutputTooLarge = errors.New("request writes more than the limit of 32 MiB")

var replyOutputTooLarge = NewErrorReply("ERR " + ErrOutputTooLarge.Error())

// beginRequest resets the limits of one request, which has the time timeMillis.
func (m *Machine) beginRequest(timeMillis int64) {
	m.exec.nowMillis, m.values.readBytes = max(m.records.header.ClockMillis, timeMillis), 0
}

// tryOperations executes c, unless it has to wait. self is the waiter of c, or nil on arrival. Even
// a read waits for an intent, whose commit a client may have seen before it is logged here.
func (m *Machine) tryOperations(c *command, self *waiter) (result Result, isBlocked bool) {
	if !m.areWatchesIntact(c.watches) {
		m.finishWatches(c, watchFailed)
		return Result{Status: StatusWatchFailed}, false
	}
	if status := m.checkExecDigest(c); status != StatusDone {
		m.finishWatches(c, watchFailed)
		return Result{Status: status}, false
	}
	if m.locks.count > 0 {
		c.visitKeys(func(key []byte) {
			if keyLock := m.locks.find(key); keyLock != nil {
				isBlocked = isBlocked || keyLock.holderCount > 0 || keyLock.hasEarlierWaiter(self)
			}
		})
	}
	if isBlocked {
		return Result{}, true
	}
	if status := m.checkResend(c); status != StatusDone {
		m.finishWatches(c, watchFailed)
		return Result{Status: status}, false
	}
	m.finishWatches(c, watchExecuted)
	if status := m.checkRequestLimits(c.operations); status != StatusDone {
		return Result{Status: status}, false
	}
	replies, executor := make([]Reply, 0, 4), operationExecutor{&m.values, MaxReplyBytes}
	// Followers execute reads too, because a read that meets an expired key advances the clock.
	for index := range c.operations {
		reply := executor.executeOperation(&c.operations[index])
		if m.exec.needsReply || (self != nil && self.needsReply) {
			replies = append(replies, reply)
		}
	}
	m.exec.entryOutputBytes += MaxReplyBytes - int(executor.budget)
	return Result{Payload: EncodeReplies(replies)}, false
}

// checkRequestLimits tries operations on a copy of the state if they could write or load too much, so
// that a MULTI is never cut short. See padForTrial for operations with many keys.
func (m *Machine) checkRequestLimits(operations []Operation) Status {
	rewriteCount, loadCount := 0, 0
	for index := range operations {
		if m.exec.isVersion3 && !isBlindWrite(operations[index]) {
			loadCount++
		}
		switch code := operations[index].Code; code {
		case CodeSet, CodeSetIfAbsent, CodeMultiSet, CodeDelete, CodeDeleteIf, CodeIncrement:
		default:
			if code.IsWrite() {
				rewriteCount++
			}
		}
	}
	// The arguments of a request take at most the other half of the limit.
	if rewriteCount*MaxValueBytes <= maxRequestOutputBytes/2 && loadCount <= maxUntriedLoadCount {
		return StatusDone
	}
	trial := m.values.newTrial()
	executor := operationExecutor{trial, MaxReplyBytes}
	status := StatusDone
	for index := 0; index < len(operations) && trial.exec.entryOutputBytes <= maxRequestOutputBytes; index++ {
		executor.executeOperation(&operations[index])
		if m.exec.isVersion3 && trial.readBytes > maxRequestReadBytes {
			status = statusReadTooLarge
			m.exec.entryOutputBytes += maxEntryOutputBytes
			break
		}
	}
	m.exec.fail(trial.exec.err)
	m.values.noteLiveExpiry(trial.earliestLiveExpiry)
	m.exec.entryOutputBytes += trial.exec.entryOutputBytes
	if trial.exec.entryOutputBytes > maxRequestOutputBytes {
		return StatusTooLarge
	}
	return status
}

// trialWriter keeps the writes of operations to itself. A deleted key has a nil value.
type trialWriter struct {
	storage.Writer
	writes map[string][]byte
}

func (w trialWriter) Set(key, value []byte) { w.writes[string(key)] = bytes.Clone(value) }
func (w trialWriter) Delete(key []byte)     { w.writes[string(key)] = nil }

func (w trialWriter) Get(key []byte) ([]byte, bool, error) {
	if value, isWritten := w.writes[string(key)]; isWritten {
		return value, value != nil, nil
	}
	return w.Writer.Get(key)
}

// EncodeReplies returns the input of DecodeReplies, with one allocation.
func EncodeReplies(replies []Reply) (payload []byte) {
	if len(replies) > 0 {
		payload = make([]byte, 0, measureReplies(replies)+resultTrailerLength)
	}
	for index := range replies {
		payload = appendReply(payload, &replies[index])
	}
	return payload
}

func measureReplies(replies []Reply) (byteCount int) {
	for index := range replies {
		byteCount += 1 + binary.MaxVarintLen64 + len(replies[index].Bytes) + measureReplies(replies[index].Elements)
	}
	return byteCount
}

// reclaimExpired keeps the record of a key with an intent, which does not expire.
func (m *Machine) reclaimExpired(keys [][]byte) {
	_ = fault.Inject("kv.reclaim") // Only a delay is meaningful here.
	m.values.advanceClock()
	for _, key := range keys {
		value, found := m.values.loadValue(key)
		if !found || value.ExpiresAtMillis == 0 {
			continue
		}
		if value.IsExpired(m.records.header.ClockMillis) && !m.locks.hasIntent(key) {
			m.values.deleteRecord(key)
		} else {
			m.values.noteWrittenExpiry(value.ExpiresAtMillis)
		}
	}
}

// executeWatch returns the sequence of the new watch. term is that of the client's leader.
func (m *Machine) executeWatch(term uint64, keys [][]byte, origin watchOrigin) Result {
	if m.records.header.IsFenced {
		return Result{Status: StatusFenced}
	}
	m.watches.invalidateOutdated(term)
	var expiresAtMillis int64
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal) {
		getValue := m.values.getValue
		if m.exec.isVersion3 && m.locks.hasIntent(key) {
			getValue = m.values.loadValue // Reads still return a due key that has an intent.
		}
		value, _ := getValue(key)
		expiresAtMillis = selectEarlierExpiry(expiresAtMillis, value.ExpiresAtMillis)
	}
	return m.watches.add(watch{term: term, keys: keys, expiresAtMillis: expiresAtMillis, origin: origin})
}

func (m *Machine) areWatchesIntact(references []Watch) bool {
	for _, reference := range references {
		if !m.isWatchIntact(m.watches.bySequence[reference.sequence]) {
			return false
		}
	}
	return true
}

func (m *Machine) isWatchIntact(existing *watch) bool {
	return existing != nil && existing.state == watchIntact && !m.values.observeExpiry(existing.expiresAtMillis)
}
