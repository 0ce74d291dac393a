package txn

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// outcomeLogDelay and releaseLogDelay are how long an action that no client waits for stays
	// queued for another entry of its shard.
	outcomeLogDelay = 100 * time.Millisecond
	releaseLogDelay = time.Second
	// maxBatchBytes is the size at which a command takes no more actions.
	maxBatchBytes = 256 << 10
	// These bound the completed batches that are kept for reuse, until the node is idle.
	maxRetainedBatchBytes, maxRetainedCommandBytes, maxRetainedRequestCount = 4 << 20, 32 << 10, 256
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
	group    base.GroupID
	command  []byte
	requests []request
	// The actions that end started work are in this prefix of command and requests.
	finishingBytes, finishingRequestCount int
	// holdNumber is the newest read hold that was on a key of the command when it was complete.
	holdNumber uint64
	// needsDiskSpace is false if all starting actions only guard and delete. Then usesReserve can make the command essential.
	needsDiskSpace, usesReserve bool
	done                        func(kv.Result, error)
}

// proposalQueue collects the actions for the next entry of one local shard.
type proposalQueue struct {
	group base.GroupID
	// finishing has the actions that end started work. They precede those of starting, which a full
	// disk refuses and a read hold delays. Each is nil without an action.
	finishing, starting *batch
	delayed             []*batch
	// last is the latest proposed batch until its result, or nil.
	last     *batch
	deadline time.Duration
	isDue    bool
	// timeLagMillis is the result of GetMaxTimeLagMillis for the input that starts before timeLagExpiryTime.
	timeLagMillis     int64
	timeLagExpiryTime time.Duration
}

// proposer proposes the actions of the coordinator and the participant.
type proposer struct {
	*network
	handleResult func(group base.GroupID, request *request, result kv.Result, err error)
	queues       map[base.GroupID]*proposalQueue
	// due lists the queues for the next flush, and listed all that exist.
	due, listed []*proposalQueue
	freeBatches []*batch
	freeBytes   int
	reserves    diskReserves
	extension   extension
}

// addAction queues action for at most delay. If the action has a result, handleResult gets it with proposed.
func (p *proposer) addAction(group base.GroupID, action *kv.Action, proposed request, isStarting bool, delay time.Duration) {
	queue, target := p.openBatch(group, isStarting, isStarting && kv.NeedsDiskSpace(action.Operations), delay)
	if extensionMillis := p.getTTLExtension(queue, isStarting); extensionMillis > 0 {
		target.appendEncodedAction(kv.AppendAction(nil, action), extensionMillis)
	} else {
		target.command = kv.AppendAction(target.command, action)
	}
	if action.Kind.HasResult() {
		proposed.kind, proposed.key = action.Kind, action.Key
		target.requests = append(target.requests, proposed)
	}
	p.scheduleQueue(queue, target, delay)
}

// addEncodedAction is addAction for the coordinator. command has only that action.
func (p *proposer) addEncodedAction(action *homeAction, command []byte) {
	queue, target := p.openBatch(action.group, action.isStarting, action.needsDiskSpace, action.delay)
	target.appendEncodedAction(command, p.getTTLExtension(queue, action.isStarting))
	if action.kind.HasResult() {
		target.requests = append(target.requests, request{kind: action.kind, key: action.key})
	}
	p.scheduleQueue(queue, target, action.delay)
}

func (p *proposer) openBatch(group base.GroupID, isStarting, needsDiskSpace bool, delay time.Duration) (*proposalQueue, *batch) {
	queue := p.queues[group]
	if queue == nil {
		queue = &proposalQueue{group: group}
		p.queues[group], p.listed = queue, append(p.listed, queue)
	}
	if isStarting && queue.starting != nil && queue.starting.needsDiskSpace != needsDiskSpace && p.reserves[group].isDiskFull {
		p.flushQueue(queue)
	}
	if queue.finishing == nil || p.now+delay < queue.deadline {
		queue.deadline = p.now + delay
	}
	target := &queue.finishing
	if isStarting {
		target = &queue.starting
	}
	if *target == nil {
		*target = p.allocateBatch(group)
	}
	(*target).needsDiskSpace = (*target).needsDiskSpace || needsDiskSpace
	return queue, *target
}

func (p *proposer) scheduleQueue(queue *proposalQueue, extended *batch, delay time.Duration) {
	if len(extended.command) >= maxBatchBytes {
		p.flushQueue(queue)
	} else if delay == 0 {
		p.markDue(queue)
	}
}

func (p *proposer) allocateBatch(group base.GroupID) *batch {
	if len(p.freeBatches) == 0 {
		added := &batch{group: group}
		added.done = func(results kv.Result, err error) { p.finishBatch(added, results, err) }
		return added
	}
	reused := p.freeBatches[len(p.freeBatches)-1]
	reused.group, p.freeBatches = group, p.freeBatches[:len(p.freeBatches)-1]
	p.freeBytes -= reused.countMemoryBytes()
	return reused
}

func (p *proposer) freeBatch(unused *batch) {
	*unused = batch{command: resetBuffer(unused.command, maxRetainedCommandBytes), requests: resetBuffer(unused.requests, maxRetainedRequestCount), done: unused.done}
	if p.freeBytes < maxRetainedBatchBytes {
		p.freeBatches, p.freeBytes = append(p.freeBatches, unused), p.freeBytes+unused.countMemoryBytes()
	}
}

func (b *batch) countMemoryBytes() int {
	return int(unsafe.Sizeof(*b)) + cap(b.command) + cap(b.requests)*int(unsafe.Sizeof(request{}))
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

// flushQueue proposes one command, unless a read hold separates the actions.
func (p *proposer) flushQueue(queue *proposalQueue) {
	finishing, starting := queue.finishing, queue.starting
	queue.finishing, queue.starting = nil, nil
	replica := p.GetReplica(queue.group)
	if starting != nil && replica != nil {
		starting.holdNumber = replica.FindReadHold(starting.command)
	}
	if p.tryExtendLast(queue, finishing, starting) {
		return
	}
	if finishing != nil {
		finishing.finishingBytes, finishing.finishingRequestCount = len(finishing.command), len(finishing.requests)
		if starting != nil && starting.holdNumber == 0 && len(queue.delayed) == 0 && len(starting.command) < maxBatchBytes {
			finishing.command, finishing.requests = kv.AppendActions(finishing.command, starting.command), append(finishing.requests, starting.requests...)
			finishing.needsDiskSpace = starting.needsDiskSpace
			p.freeBatch(starting)
			starting = nil
		}
		p.proposeBatch(finishing)
	}
	if starting != nil {
		queue.delayed = append(queue.delayed, starting)
	}
	// No batch overtakes a delayed one, because a connection's transactions rely on their order.
	count := 0
	for _, next := range queue.delayed {
		if next.holdNumber != 0 && replica != nil && replica.HasReadHold(next.holdNumber) {
			break
		}
		p.proposeBatch(next)
		count++
	}
	queue.delayed = slices.Delete(queue.delayed, 0, count)
}

// errIntentMemoryFull refuses a command that is not essential, until earlier intents have ended.
var errIntentMemoryFull = fmt.Errorf("%w: pending transactions fill their share of --memory", multiraft.ErrNotProposed)

func (b *batch) isEssential() bool { return b.finishingBytes == len(b.command) }

func (p *proposer) proposeBatch(proposed *batch) {
	if queue := p.queues[proposed.group]; queue != nil {
		queue.last = proposed
	}
	kv.SetActionsTime(proposed.command, p.GetTimeMillis(proposed.group))
	proposed.usesReserve = !proposed.isEssential() && p.reserves.tryUse(proposed)
	p.Propose(proposed.group, proposed.command, proposed.isEssential() || proposed.usesReserve, proposed.done)
}

func (p *proposer) finishBatch(proposed *batch, results kv.Result, err error) {
	p.updateTime()
	if queue := p.queues[proposed.group]; queue != nil && queue.last == proposed {
		queue.last = nil
	}
	if !proposed.isEssential() && !proposed.usesReserve {
		p.reserves.noteResult(proposed.group, err)
	}
	requests := proposed.requests
	needsProposal := (errors.Is(err, multiraft.ErrDiskFull) || errors.Is(err, errIntentMemoryFull)) && proposed.finishingBytes > 0 && !proposed.isEssential()
	if needsProposal {
		requests = requests[proposed.finishingRequestCount:]
	}
	decoder := base.NewDecoder(results.Payload)
	for index := range requests {
		var result kv.Result
		if err == nil {
			result = kv.ReadResult(&decoder)
		}
		if decoder.Err() != nil {
			panic("decode the results of a local command: " + decoder.Err().Error())
		}
		p.handleResult(proposed.group, &requests[index], result, err)
	}
	if needsProposal {
		proposed.command, proposed.requests = proposed.command[:proposed.finishingBytes], proposed.requests[:proposed.finishingRequestCount]
		p.proposeBatch(proposed)
	} else {
		p.freeBatch(proposed)
	}
}

func (p *proposer) tick() (isActive bool) {
	p.listed = slices.DeleteFunc(p.listed, func(queue *proposalQueue) bool {
		isEmpty := queue.finishing == nil && queue.starting == nil && len(queue.delayed) == 0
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
	if len(p.listed) == 0 {
		p.freeBatches, p.freeBytes = nil, 0
	}
	return isActive
}
