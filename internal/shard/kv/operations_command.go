package kv

import "encoding/binary"

// A few bytes of APPEND, EXPIRE or COPY rewrite a whole value, so the size of a log entry does not
// bound the memory that applying it takes. These limits do. They are constants, because all
// replicas must reach them at the same operation.
const (
	// maxRequestOutputBytes is the size of the written values at which a request writes no more.
	maxRequestOutputBytes = 32 << 20
	// maxEntryOutputBytes is the size of the writes and replies of an entry at which its remaining
	// requests are queued for a later entry.
	maxEntryOutputBytes = 8 << 20
)

var replyOutputTooLarge = NewErrorReply("ERR request writes more than the limit of 32 MiB")

// beginRequest resets the limits of one request, which has the time timeMillis.
func (m *Machine) beginRequest(timeMillis int64) {
	m.nowMillis, m.budget = max(m.header.ClockMillis, timeMillis), MaxReplyBytes
}

// tryOperations executes c, unless it has to wait. self is the waiter of c, or nil on arrival. Even
// a read waits for an intent, whose commit a client may have seen before it is logged here.
func (m *Machine) tryOperations(c *command, self *waiter) (result Result, isBlocked bool) {
	if !m.areWatchesIntact(c.watches) {
		m.removeWatches(c.watches)
		return Result{Status: StatusWatchFailed}, false
	}
	if len(m.locks) > 0 {
		c.visitKeys(func(key []byte) {
			if keyLock := m.locks[string(key)]; keyLock != nil {
				isBlocked = isBlocked || keyLock.holderCount > 0 || keyLock.hasEarlierWaiter(self)
			}
		})
	}
	if isBlocked {
		return Result{}, true
	}
	m.removeWatches(c.watches)
	outputLimit, replies := m.entryOutputBytes+maxRequestOutputBytes, make([]Reply, 0, 4)
	// Followers execute reads too, because a read that meets an expired key advances the clock.
	for index := range c.operations {
		var reply Reply
		switch operation := &c.operations[index]; {
		case !operation.Code.IsWrite():
			reply = executeRead(m, operation, &m.budget)
		case m.entryOutputBytes >= outputLimit:
			reply = replyOutputTooLarge
		default:
			reply = m.executeWrite(operation)
		}
		if m.needsReply || (self != nil && self.needsReply) {
			replies = append(replies, reply)
		}
	}
	m.entryOutputBytes += MaxReplyBytes - int(m.budget)
	return Result{Payload: EncodeReplies(replies)}, false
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
