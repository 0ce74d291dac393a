package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// idleTickInterval is a fallback: inputs and changes of leadership also start the ticks.
	idleTickInterval = 500 * time.Millisecond
	// maxInlineReplyCount is the most replies that a role's owner delivers itself while inputs wait.
	// Each locks a connection and may wake its goroutines.
	maxInlineReplyCount = 4
	// maxInlineHandoverBytes is the largest handover that waits for the socket writes of its sender.
	maxInlineHandoverBytes = 1 << 10
	prefetchedInputCount   = 8
)

// roleRunner drives one role of the Core. Its fields belong to the owner of executor.
type roleRunner struct {
	executor    *executor
	role        role
	environment nodeEnvironment
	timer       *time.Timer
	// isTicking means that timer fires within TickInterval.
	isTicking, isTickDue bool
	// answered lists the requests that the current batch has answered.
	answered []answeredRequest
}

type answeredRequest struct {
	request *Request
	reply   kv.Reply
	err     error
}

func newRoleRunner(service *Service) *roleRunner {
	r := &roleRunner{timer: time.NewTimer(idleTickInterval)}
	r.environment = nodeEnvironment{Config: &service.config, service: service, runner: r, startTime: time.Now(), latestProposals: map[base.GroupID]*proposal{}}
	return r
}

// enqueue makes another goroutine pass next to the role. It returns false after Service.Close.
func (r *roleRunner) enqueue(next input) bool { return r.executor.addInput(next, 1) }

func (r *roleRunner) requestTick() { r.enqueue(input{run: func() { r.isTickDue = true }}) }

func (r *roleRunner) runBatch(inputs []input) {
	for index := range inputs {
		if index%prefetchedInputCount == 0 {
			prefetchInputs(inputs[index:min(index+prefetchedInputCount, len(inputs))])
		}
		switch next := &inputs[index]; {
		case next.transaction != nil:
			r.environment.service.core.Begin(next.transaction)
		case next.proposal != nil:
			r.environment.finishProposal(next.proposal)
		case next.handover != nil:
			r.environment.unchargedBytes -= next.handover.countChargedBytes()
			r.role.receiveHandover(next.handover)
		case next.run != nil:
			next.run()
		default:
			if err := r.role.receivePacket(next.from, next.packet); err != nil {
				r.environment.Logger.Warn("dropped a malformed transaction packet", "from", next.from, "error", err)
			}
			r.environment.unchargedBytes -= int64(len(next.packet))
		}
	}
	r.flushRole()
	// The tick comes last, because answers that have already arrived must not count as missing.
	switch {
	case r.isTickDue:
		r.isTicking, r.isTickDue = r.role.tick(), false
		r.flushRole()
		r.resetTimer()
	case !r.isTicking:
		r.isTicking = true
		r.resetTimer()
	}
}

// prefetchInputs overlaps the cache misses of inputs, which other cores have written.
func prefetchInputs(inputs []input) {
	for index := range inputs {
		cpucache.PrefetchObject(inputs[index].transaction)
		cpucache.PrefetchObject(inputs[index].proposal)
	}
	for index := range inputs {
		if completed := inputs[index].proposal; completed != nil {
			cpucache.PrefetchElements(completed.Reply, maxPrefetchBytes)
		}
	}
}

func (r *roleRunner) resetTimer() {
	if r.isTicking {
		r.timer.Reset(TickInterval)
	} else {
		r.timer.Reset(idleTickInterval)
	}
}

func (r *roleRunner) flushRole() {
	r.role.flush(r.passHandover)
	r.environment.submitRequests()
	r.environment.updateMemory()
	r.deliverReplies()
}

func (r *roleRunner) passHandover(passed *handover) {
	wakeCount, chargedBytes := noWakeup, passed.countChargedBytes()
	if chargedBytes > 0 {
		r.environment.Memory.ChargeBytes(chargedBytes)
	}
	if chargedBytes > 0 || r.executor.hasQueued.Load() {
		wakeCount = 1
	}
	r.executor.sibling.addInput(input{handover: passed}, wakeCount)
}

// countChargedBytes returns 0 for a small handover.
func (h *handover) countChargedBytes() int64 {
	if byteCount := h.payloadBytes + len(h.encodedActions); byteCount > maxInlineHandoverBytes {
		return int64(byteCount)
	}
	return 0
}

// queueReply finishes request after the current batch.
func (r *roleRunner) queueReply(request *Request, reply kv.Reply, err error) {
	cpucache.PrefetchObject(request)
	r.answered = append(r.answered, answeredRequest{request, reply, err})
}

// deliverReplies finishes the answered requests, if necessary on a goroutine that Service.Close waits for.
func (r *roleRunner) deliverReplies() {
	if len(r.answered) > maxInlineReplyCount && r.executor.hasQueued.Load() {
		answered := slices.Clone(r.answered)
		r.environment.service.background.Go(func() { finishRequests(answered) })
	} else {
		finishRequests(r.answered)
	}
	clear(r.answered)
	r.answered = r.answered[:0]
}

func finishRequests(answered []answeredRequest) {
	for index := range answered {
		answered[index].request.finish(answered[index].reply, answered[index].err)
	}
}
