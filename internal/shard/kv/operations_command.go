package kv

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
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
	m.nowMillis, m.budget, m.readBytes = max(m.header.ClockMillis, timeMillis), MaxReplyBytes, 0
}

// tryOperations executes c, unless it has to wait. self is the waiter of c, or nil on arrival. Even
// a read waits for an intent, whose commit a client may have seen before it is logged here.
func (m *Machine) tryOperations(c *command, self *waiter) (result Result, isBlocked bool) {
	if !m.areWatchesIntact(c.watches) {
		m.removeWatches(c.watches)
		return Result{Status: StatusWatchFailed}, false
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
	m.removeWatches(c.watches)
	if status := m.checkRequestLimits(c.operations); status != StatusDone {
		return Result{Status: status}, false
	}
	replies := make([]Reply, 0, 4)
	// Followers execute reads too, because a read that meets an expired key advances the clock.
	for index := range c.operations {
		reply := m.executeOperation(&c.operations[index])
		if m.needsReply || (self != nil && self.needsReply) {
			replies = append(replies, reply)
		}
	}
	m.entryOutputBytes += MaxReplyBytes - int(m.budget)
	return Result{Payload: EncodeReplies(replies)}, false
}

func (m *Machine) executeOperation(operation *Operation) Reply {
	if operation.Code.IsWrite() {
		return m.executeWrite(operation)
	}
	return executeRead(m, operation, &m.budget)
}

// checkRequestLimits tries operations on a copy of the state if they could write or load too much, so
// that a MULTI is never cut short. See padForTrial for operations with many keys.
func (m *Machine) checkRequestLimits(operations []Operation) Status {
	rewriteCount, loadCount := 0, 0
	for index := range operations {
		if m.isVersion3 && !isBlindWrite(operations[index]) {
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
	trial := &Machine{startSlot: m.startSlot, header: m.header, nowMillis: m.nowMillis, budget: m.budget, writer: trialWriter{m.writer, map[string][]byte{}}}
	trial.stopsAtReadLimit = m.isVersion3
	status := StatusDone
	for index := 0; index < len(operations) && trial.entryOutputBytes <= maxRequestOutputBytes; index++ {
		trial.executeOperation(&operations[index])
		if m.isVersion3 && trial.readBytes > maxRequestReadBytes {
			status = statusReadTooLarge
			m.entryOutputBytes += maxEntryOutputBytes
			break
		}
	}
	m.fail(trial.err)
	m.noteLiveExpiry(trial.earliestLiveExpiry)
	m.entryOutputBytes += trial.entryOutputBytes
	if trial.entryOutputBytes > maxRequestOutputBytes {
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
