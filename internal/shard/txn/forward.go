package txn

import (
	"maps"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// In a linear attempt on three shards, the home and the middle shard log in the same round. The middle
// shard does not report its grant. It waits for messageForward, by which the coordinator says that the
// staged record and the home's own grant are applied, and then requests the last shard's write. If a
// message is lost, the coordinator repeats its request without flagAwaitsForward and collects the votes itself.

// forwardTimeout is how long the middle shard keeps a grant or a messageForward without the other.
const forwardTimeout = 2 * resendTimeout

// sendForward sends the messageForward of job once it is due.
func (c *coordinator) sendForward(job *Transaction) {
	var middle, last *part
	for index := range job.parts {
		if next := &job.parts[index]; next.isMiddle {
			middle = next
		} else if next.isDirect {
			last = next
		}
	}
	switch own := job.findPart(job.group); {
	case job.isWithdrawn || middle.state != partRequested:
		job.isForwardAwaited = false
	case job.failure != nil:
		c.requestVote(job, middle) // Its vote can change the reply.
	case job.stage == stageApplied && (own == nil || own.state == partGranted):
		job.isForwardAwaited, last.state = false, partForwarded
		last.delivery = delivery{target: c.findLeader(last.group), firstSendTime: c.now, resendTime: math.MaxInt64}
		c.send(middle.target, &message{kind: messageForward, group: last.group, key: job.key, id: job.id, operations: last.operations, writeSet: last.writeSet})
	}
}

// forwarder joins the grants of middle shards with their messageForward, in either order.
type forwarder struct {
	*network
	pending map[kv.AttemptKey]pendingForward
}

// pendingForward has either middle, or the fields of a messageForward.
type pendingForward struct {
	middle                   grant
	last                     base.GroupID
	id, operations, writeSet []byte
	expiryTime               time.Duration
}

func (f *forwarder) addGrant(key kv.AttemptKey, middle grant) {
	joined := f.pending[key]
	joined.middle = middle
	f.storeOrForward(key, joined)
}

func (f *forwarder) handleForward(received *message) {
	joined := f.pending[received.key]
	joined.last, joined.id, joined.operations, joined.writeSet = received.group, received.id, received.operations, received.writeSet
	f.storeOrForward(received.key, joined)
}

func (f *forwarder) storeOrForward(key kv.AttemptKey, joined pendingForward) {
	if joined.middle.group == 0 || joined.last == 0 {
		joined.expiryTime = f.now + forwardTimeout
		f.pending[key] = joined
		return
	}
	delete(f.pending, key)
	if leader := f.findLeader(joined.last); leader != 0 {
		f.send(leader, &message{kind: messageWrite, group: joined.last, key: key, id: joined.id, operations: joined.operations, writeSet: joined.writeSet, middle: joined.middle})
	} else {
		f.send(key.Coordinator, &message{kind: messageVote, group: joined.middle.group, key: key, result: kv.Result{Status: kv.StatusPrepared, Number: joined.middle.sequence}})
	}
}

func (f *forwarder) tick() (isActive bool) {
	maps.DeleteFunc(f.pending, func(_ kv.AttemptKey, joined pendingForward) bool { return f.now >= joined.expiryTime })
	return len(f.pending) > 0
}
