package frontend

import (
	"bytes"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// An overloaded node refuses several writes for each one that it serves, so a refusal must cost little more than
// parsing. Once a write exceeds its connection's share of the node, all writes that arrive before its reply are
// refused too. That keeps their order without tracking their keys, and a run of them needs only one call.

// maxRefusalRunCount is the number of refusals that one call can hold.
const maxRefusalRunCount = 512

var overloadReplies = bytes.Repeat(overloadReply, maxRefusalRunCount)

// backlogRefusal belongs to the reader of a connection.
type backlogRefusal struct {
	// cause is the last refusal with pace.ErrShareExceeded, or nil.
	cause *failure
	// runCount requests are refused, but have no call yet.
	runCount int
}

// refuseBacklog records that refused has exceeded the share of the connection.
func (c *connection) refuseBacklog(refused *call) {
	refused.keyUses = refused.keyUses[:0]
	c.pipeline.recordUntrackedRefusal(refused, pace.ErrOverloaded)
	c.backlogRefusal.cause = refused.failure
}

// tryRefuseInBacklog reports whether the request is a write of a refused backlog, and if so counts it.
func (c *connection) tryRefuseInBacklog(command *command, arguments [][]byte) bool {
	if !c.backlogRefusal.cause.coversRead(c.readCount.Load()) || c.multi.isOpen || !isWriteRequest(command, arguments) {
		return false
	}
	c.backlogRefusal.runCount++
	if c.backlogRefusal.runCount == maxRefusalRunCount {
		c.enqueueRefusalRun()
	}
	return true
}

func isWriteRequest(command *command, arguments [][]byte) bool {
	if command.name == "txn" {
		return !isReadOnlyTransaction(arguments)
	}
	return command.handle == nil && command.code.IsWrite()
}

// enqueueRefusalRun must precede any other call, and each socket read.
func (c *connection) enqueueRefusalRun() {
	count := c.backlogRefusal.runCount
	if count == 0 {
		return
	}
	c.backlogRefusal.runCount = 0
	c.server.pacer.GetAdmission().CountRefusals(count)
	tryAgainCounter.Add(float64(count))
	commandCounters[typeOther].Add(float64(count - 1)) // The writer counts the call.
	call := c.newCall()
	call.reply, call.isReplyShared = overloadReplies[:count*len(overloadReply)], true
	c.enqueue(call)
}
