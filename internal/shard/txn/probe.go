package txn

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The timeouts of a probe count ticks, which a node that is itself stalled does not run.
const (
	// A plain read is refused at tick minProbeTickCount, which is within 100 ms. On a slow network or a busy
	// shard it waits for probeRoundTripCount times the duration of its shard's quorum check, and while the path to a home is slow.
	minProbeTickCount, probeRoundTripCount = 4, 8
	// maxProbeTickCount bounds that wait, and is the timeout of a read-only transaction.
	maxProbeTickCount = 20
	// A probe is repeated at tick probeResendTickCount, and then every probeResendInterval.
	probeResendTickCount, probeResendInterval = 2, 50 * time.Millisecond
	// probeSweepInterval is the least time between two runs of probeAllIntents.
	probeSweepInterval = 500 * time.Millisecond
	// An answer after lateAnswerDelay, but within the longest timeout, shows a slow node or link on the path of a probe. Plain reads
	// then get the longest timeout: for briefSlownessRetention after one such answer, which also follows a pause, and for
	// lastingSlownessRetention if a probe that starts meanwhile is answered late too.
	lateAnswerDelay                                  = (minProbeTickCount - 1) * TickInterval
	briefSlownessRetention, lastingSlownessRetention = time.Second, 30 * time.Second
)

// prober asks the homes of intents for their outcomes on behalf of reads.
type prober struct {
	*network
	participant *participant
	probes      map[uint64]*probe
	// stalled has the intents whose probe has timed out, until any answer.
	// A plain read blocks its connection, so it does not wait for them.
	stalled                      map[intentKey]stalledIntent
	nextSweepTime, nextPruneTime time.Duration
	// Probes have been answered late since slownessStartTime. That counts until slownessEndTime.
	slownessStartTime, slownessEndTime time.Duration
}

// stalledIntent has the start of the probe that has timed out, and the time of the next inquiry.
type stalledIntent struct{ startTime, resendTime time.Duration }

type intentKey struct {
	group base.GroupID
	key   kv.AttemptKey
}

type probe struct {
	group                  base.GroupID
	intents                []kv.Pending
	isAnswered             []bool
	missingCount           int
	hasCommit, isPlainRead bool
	tickCount, tickLimit   int
	startTime, resendTime  time.Duration
	done                   func(hasCommit bool, err error)
}

// startPlainProbe is startProbe with the timeout of a plain read.
func (p *prober) startPlainProbe(group base.GroupID, intents []kv.Pending, done func(hasCommit bool, err error)) {
	hasStalledIntent := false
	for index := range intents {
		key := intentKey{group, intents[index].Key}
		stalled, isStalled := p.stalled[key]
		hasStalledIntent = hasStalledIntent || isStalled
		if isStalled && p.now >= stalled.resendTime {
			p.stalled[key] = stalledIntent{stalled.startTime, p.now + probeResendInterval}
			p.sendInquiry(group, &intents[index], inquiry{probeNumber: p.allocateSequence()}, true)
		}
	}
	if hasStalledIntent {
		done(false, kv.ErrUndecided)
		return
	}
	started := p.startProbe(group, intents, done)
	started.isPlainRead = true
}

// startProbe calls done once each of intents, of which there is at least one, has its outcome in the
// replica of group, or was undecided at some time after this call.
func (p *prober) startProbe(group base.GroupID, intents []kv.Pending, done func(hasCommit bool, err error)) *probe {
	probeCounter.Add(float64(len(intents)))
	number := p.allocateSequence()
	p.probes[number] = &probe{
		group: group, intents: intents, isAnswered: make([]bool, len(intents)), missingCount: len(intents), tickLimit: maxProbeTickCount,
		startTime: p.now, done: done,
	}
	p.sendProbe(number, false)
	return p.probes[number]
}

func (p *prober) sendProbe(number uint64, isBroadcast bool) {
	running := p.probes[number]
	for index := range running.intents {
		if !running.isAnswered[index] {
			p.sendInquiry(running.group, &running.intents[index], inquiry{probeNumber: number, probeIndex: uint64(index)}, isBroadcast)
		}
	}
}

// handleAnswer handles the answer to any inquiry.
func (p *prober) handleAnswer(received *message) {
	if stalled, isStalled := p.stalled[intentKey{received.group, received.key}]; isStalled {
		delete(p.stalled, intentKey{received.group, received.key})
		p.observeAnswerDelay(stalled.startTime)
	}
	isCommitted, hasIntent := received.flags&flagCommitted != 0, !received.inquiry.isStatusProbe()
	if hasIntent && received.flags&(flagCommitted|flagAborted) != 0 {
		p.participant.storeOutcome(received.group, received.key, received.id, isCommitted)
	}
	if hasIntent && received.flags&flagFinal != 0 && p.GetLeader(received.group) == p.node {
		p.participant.releaseVote(received.group, received.key, 0)
	}
	running, index := p.probes[received.inquiry.probeNumber], received.inquiry.probeIndex
	if running == nil || index >= uint64(len(running.intents)) || running.intents[index].Key != received.key || running.isAnswered[index] {
		return
	}
	// A deposed leader stores the outcome too, or its read would start again for ever.
	if replica := p.GetReplica(running.group); replica != nil && hasIntent && isCommitted {
		replica.StoreOutcome(received.key, true)
	}
	running.isAnswered[index], running.hasCommit = true, running.hasCommit || isCommitted
	running.missingCount--
	p.observeAnswerDelay(running.startTime)
	if running.missingCount == 0 {
		delete(p.probes, received.inquiry.probeNumber)
		running.done(running.hasCommit, nil)
	}
}

// observeAnswerDelay records an answer to a probe from startTime.
func (p *prober) observeAnswerDelay(startTime time.Duration) {
	switch delay := p.now - startTime; {
	case delay < lateAnswerDelay || delay > maxProbeTickCount*TickInterval:
	case p.now >= p.slownessEndTime:
		p.slownessStartTime, p.slownessEndTime = p.now, p.now+briefSlownessRetention
	case startTime >= p.slownessStartTime:
		p.slownessEndTime = p.now + lastingSlownessRetention
	}
}

func (p *prober) tick() (isActive bool) {
	for _, number := range slices.Sorted(maps.Keys(p.probes)) {
		p.tickProbe(number)
	}
	if len(p.stalled) > 0 && p.now >= p.nextPruneTime {
		p.nextPruneTime = p.now + time.Second
		maps.DeleteFunc(p.stalled, func(stalled intentKey, _ stalledIntent) bool {
			replica, _ := p.getServingReplica(stalled.group)
			return replica == nil || !replica.IsUndecided(kv.Pending{Key: stalled.key})
		})
	}
	return len(p.probes) > 0
}

func (p *prober) tickProbe(number uint64) {
	running := p.probes[number]
	running.tickCount++
	if p.now < p.slownessEndTime {
		running.tickLimit = maxProbeTickCount
	}
	// The path is polled before the timeout, because its measurement takes until then.
	hasSlowHome := running.tickCount >= probeResendTickCount && running.tickLimit < maxProbeTickCount && p.hasSlowHome(running)
	switch {
	case running.tickCount >= running.tickLimit && (!hasSlowHome || running.tickCount >= maxProbeTickCount):
		delete(p.probes, number)
		for index := range running.intents {
			if !running.isAnswered[index] && running.isPlainRead {
				p.stalled[intentKey{running.group, running.intents[index].Key}] = stalledIntent{running.startTime, p.now}
			}
		}
		running.done(false, kv.ErrUndecided)
	case running.tickCount == 1 && running.isPlainRead:
		p.measureRoundTrip(running)
	case running.tickCount >= probeResendTickCount && p.now >= running.resendTime:
		running.resendTime = p.now + probeResendInterval
		p.sendProbe(number, true)
	}
	if running.isPlainRead && running.tickCount >= running.tickLimit/2 && p.now >= p.nextSweepTime {
		p.nextSweepTime = p.now + probeSweepInterval
		p.probeAllIntents(running.tickLimit)
	}
}

// pathDelaySource is an Environment that tells a slow path from a frozen node.
type pathDelaySource interface {
	// IsPathSlow reports whether node keeps sending, but answers late. It may start a ping.
	IsPathSlow(node base.NodeID) bool
}

// hasSlowHome reports whether an answer that running lacks is still on a slow path.
func (p *prober) hasSlowHome(running *probe) (isSlow bool) {
	source, isSource := p.Environment.(pathDelaySource)
	if !isSource {
		return false
	}
	var polled []base.NodeID
	for index := range running.intents {
		home := p.findLeader(findGroup(running.group, running.intents[index].Key.Slot, p.GetShardCount()))
		if !running.isAnswered[index] && home != 0 && !slices.Contains(polled, home) {
			polled, isSlow = append(polled, home), source.IsPathSlow(home) || isSlow
		}
	}
	return isSlow
}

// measureRoundTrip lowers the timeout of running after a quorum check of its shard.
func (p *prober) measureRoundTrip(running *probe) {
	startTime := p.now
	term, _ := p.GetServingTerm(running.group)
	p.ConfirmLeadership(running.group, term, func(error) {
		tickCount := int(probeRoundTripCount * (p.GetElapsed() - startTime) / TickInterval)
		running.tickLimit = min(max(tickCount, minProbeTickCount), maxProbeTickCount)
	})
}

// probeAllIntents finds the stalled intents of all served shards in the second half of a timeout of tickLimit,
// so that a pipeline of reads waits for only one of them.
func (p *prober) probeAllIntents(tickLimit int) {
	for _, replica := range p.ListServingReplicas() {
		term, _ := p.GetServingTerm(replica.GetGroup())
		pending, _ := replica.ListPending(kv.PendingSelection{MaxIndex: math.MaxUint64, Term: term})
		if intents := slices.DeleteFunc(pending, func(listed kv.Pending) bool { return !replica.IsUndecided(listed) }); len(intents) > 0 {
			started := p.startProbe(replica.GetGroup(), intents, func(bool, error) {})
			started.isPlainRead, started.tickCount, started.tickLimit = true, tickLimit/2, tickLimit
		}
	}
}

func (p *prober) abandonProbes() {
	for _, running := range p.probes {
		running.done(false, kv.ErrUndecided)
	}
}
