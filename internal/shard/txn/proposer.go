package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// outcomeLogDelay and releaseLogDelay are how long an action that no client waits for stays
	// queued for another entry of its shard.
	outcomeLogDelay = 100 * time.Millisecond
	releaseLogDelay = time.Second
	// maxBatchBytes is the size at which a command takes no more actions.
	maxBatchBytes = 256 << 10
	// These bound the buffers that a batch keeps for its next command, until its queue is idle.
	maxRetainedCommandBytes, maxRetainedRequestCount = 16 << 10, 128
)

// request is a proposed action whose result is needed.
type request struct {
	kind kv.ActionKind
	from base.NodeID
	key  kv.AttemptKey
	// awaitsForward is set on the middle shard of a linear attempt, and middle on the last.
	awaitsForward bool
	middle        grant
}

// batch is one actions command.
type batch struct {
	command  []byte
	requests []request
	// holdNumber is the newest read hold that was on a key of the command when it was complete.
	holdNumber uint64
}

// proposalQueue collects the actions for the next entry of one local shard.
type proposalQueue struct {
	group base.GroupID
	// finishing has the actions that end started work. They precede those of starting, which a full
	// disk refuses and a read hold delays.
	finishing, starting batch
	delayed             []batch
	deadline            time.Duration
	isDue               bool
}

// proposer proposes the actions of the coordinator and the participant.
type proposer struct {
	*network
	handleResult func(group base.GroupID, request *request, result kv.Result, err error)
	queues       map[base.GroupID]*proposalQueue
	// due lists the queues for the next flush, and listed all that exist.
	due, listed []*proposalQueue
}

// addAction queues action for at most delay. If the action has a result, handleResult gets it with proposed.
func (p *proposer) addAction(group base.GroupID, action *kv.Action, proposed request, isStarting bool, delay time.Duration) {
	queue := p.queues[group]
	if queue == nil {
		queue = &proposalQueue{group: group}
		p.queues[group], p.listed = queue, append(p.listed, queue)
	}
	if len(queue.finishing.command) == 0 || p.now+delay < queue.deadline {
		queue.deadline = p.now + delay
	}
	target := &queue.finishing
	if isStarting {
		target = &queue.starting
	}
	target.command = kv.AppendAction(target.command, action)
	if action.Kind.HasResult() {
		proposed.kind, proposed.key = action.Kind, action.Key
		target.requests = append(target.requests, proposed)
	}
	if len(target.command) >= maxBatchBytes {
		p.flushQueue(queue)
	} else if delay == 0 {
		p.markDue(queue)
	}
}

func (p *proposer) markDue(queue *proposalQueue) {
	if queue != nil && !queue.isDue {
		queue.isDue, p.due = true, append(p.due, queue)
	}
}

// expedite makes the next flush propose all queued actions of group that no read hold delays.
func (p *proposer) expedite(group base.GroupID) { p.markDue(p.queues[group]) }

func (p *proposer) flush() {
	for _, queue := range p.due {
		queue.isDue = false
		p.flushQueue(queue)
	}
	p.due = p.due[:0]
}

func (p *proposer) flushQueue(queue *proposalQueue) {
	if len(queue.finishing.command) > 0 {
		p.proposeBatch(queue.group, queue.finishing.take(), true)
	}
	if len(queue.starting.command) == 0 && len(queue.delayed) == 0 {
		return
	}
	replica := p.GetReplica(queue.group)
	if len(queue.starting.command) > 0 {
		if replica != nil {
			queue.starting.holdNumber = replica.FindReadHold(queue.starting.command)
		}
		queue.delayed = append(queue.delayed, queue.starting.take())
	}
	// No batch overtakes a delayed one, because a connection's transactions rely on their order.
	count := 0
	for _, next := range queue.delayed {
		if next.holdNumber != 0 && replica != nil && replica.HasReadHold(next.holdNumber) {
			break
		}
		p.proposeBatch(queue.group, next, false)
		count++
	}
	queue.delayed = slices.Delete(queue.delayed, 0, count)
}

// take empties b, and returns a copy that shares no memory with it.
func (b *batch) take() batch {
	taken := batch{command: slices.Clone(b.command), requests: slices.Clone(b.requests), holdNumber: b.holdNumber}
	clear(b.requests)
	*b = batch{command: resetBuffer(b.command, maxRetainedCommandBytes), requests: resetBuffer(b.requests, maxRetainedRequestCount)}
	return taken
}

func (p *proposer) proposeBatch(group base.GroupID, proposed batch, isEssential bool) {
	kv.SetActionsTime(proposed.command, p.GetTimeMillis(group))
	requests := proposed.requests
	p.Propose(group, proposed.command, isEssential, func(results kv.Result, err error) {
		p.updateTime()
		decoder := base.NewDecoder(results.Payload)
		for index := range requests {
			var result kv.Result
			if err == nil {
				result = kv.ReadResult(&decoder)
			}
			if decoder.Err() != nil {
				panic("decode the results of a local command: " + decoder.Err().Error())
			}
			p.handleResult(group, &requests[index], result, err)
		}
	})
}

func (p *proposer) tick() (isActive bool) {
	p.listed = slices.DeleteFunc(p.listed, func(queue *proposalQueue) bool {
		isEmpty := len(queue.finishing.command)+len(queue.starting.command)+len(queue.delayed) == 0
		if !isEmpty && (p.now >= queue.deadline || len(queue.delayed) > 0) {
			p.markDue(queue)
		}
		isIdle := isEmpty && !queue.isDue && p.now >= queue.deadline+releaseLogDelay
		if isIdle {
			delete(p.queues, queue.group)
		}
		isActive = isActive || !isEmpty
		return isIdle
	})
	return isActive
}
