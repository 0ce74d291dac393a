package txn

import (
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// handleRequest proposes a prepare or resolve command and replies with its result. A participant
// keeps no state outside its shard's log, so a new leader continues where the old one stopped.
func (c *Core) handleRequest(from base.NodeID, request *message) {
	group, job, replyKind := request.group, request.job, messageResolved
	if request.kind == messagePrepare {
		replyKind = messagePrepared
	}
	sendReply := func(result kv.Result, err error) {
		if job != (kv.AttemptKey{}) {
			c.send(from, &message{kind: replyKind, group: group, job: job, refusal: classifyError(err), result: result})
		}
	}
	switch {
	case c.environment.GetLeader(group) != c.node:
		if !request.isBroadcast {
			sendReply(kv.Result{}, multiraft.ErrNotLeader)
		}
	case request.kind == messagePrepare:
		prepare := kv.Prepare{Mode: request.mode, TimeMillis: c.environment.GetTimeMillis(group), Coordinator: from, ID: request.id, Attempt: job.Attempt}
		c.environment.Propose(group, kv.EncodePrepareCommand(&prepare, request.steps), false, sendReply)
	default:
		c.environment.Propose(group, kv.EncodeResolveCommand(request.target, request.committedSequence), true, sendReply)
	}
}

// HandleResumed passes the final result of a prepare command that had to wait to its coordinator.
func (c *Core) HandleResumed(group base.GroupID, resumed kv.Resumed) {
	c.send(resumed.Coordinator, &message{kind: messagePrepared, group: group, job: resumed.AttemptKey, result: resumed.Result})
}

func classifyError(err error) refusal {
	switch {
	case err == nil:
		return refusalNone
	case errors.Is(err, multiraft.ErrNotLeader):
		return refusalNotLeader
	case errors.Is(err, multiraft.ErrDiskFull):
		return refusalDiskFull
	default:
		return refusalRetry
	}
}
