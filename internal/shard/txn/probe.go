package txn

import (
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// probeTimeout is how long a read waits for the shards of a pending transaction.
	probeTimeout       = 400 * time.Millisecond
	probeResendTimeout = 50 * time.Millisecond
)

// prober asks the homes of intents for their outcomes on behalf of reads.
type prober struct {
	*network
	participant *participant
	probes      map[uint64]*probe
}

type probe struct {
	group                base.GroupID
	intents              []kv.Pending
	isAnswered           []bool
	missingCount         int
	hasCommit            bool
	resendTime, deadline time.Duration
	done                 func(hasCommit bool, err error)
}

// startProbe calls done once each of intents, of which there is at least one, has its outcome in the
// replica of group, or was undecided at some time after this call.
func (p *prober) startProbe(group base.GroupID, intents []kv.Pending, done func(hasCommit bool, err error)) {
	probeCounter.Add(float64(len(intents)))
	number := p.allocateSequence()
	p.probes[number] = &probe{
		group: group, intents: intents, isAnswered: make([]bool, len(intents)), missingCount: len(intents), deadline: p.now + probeTimeout, done: done,
	}
	p.sendProbe(number, false)
}

func (p *prober) sendProbe(number uint64, isBroadcast bool) {
	running := p.probes[number]
	running.resendTime = p.now + probeResendTimeout
	for index := range running.intents {
		if !running.isAnswered[index] {
			p.sendInquiry(running.group, &running.intents[index], inquiry{probeNumber: number, probeIndex: uint64(index)}, isBroadcast)
		}
	}
}

// handleAnswer handles the answer to any inquiry.
func (p *prober) handleAnswer(received *message) {
	isCommitted := received.flags&flagCommitted != 0
	if isCommitted || received.flags&flagAborted != 0 {
		p.participant.storeOutcome(received.group, received.key, received.id, isCommitted)
	}
	if received.flags&flagFinal != 0 && p.GetLeader(received.group) == p.node {
		p.participant.releaseVote(received.group, received.key, 0)
	}
	running, index := p.probes[received.inquiry.probeNumber], received.inquiry.probeIndex
	if running == nil || index >= uint64(len(running.intents)) || running.intents[index].Key != received.key || running.isAnswered[index] {
		return
	}
	// A deposed leader stores the outcome too, or its read would start again for ever.
	if replica := p.GetReplica(running.group); replica != nil && isCommitted {
		replica.StoreOutcome(received.key, true)
	}
	running.isAnswered[index], running.hasCommit = true, running.hasCommit || isCommitted
	running.missingCount--
	if running.missingCount == 0 {
		delete(p.probes, received.inquiry.probeNumber)
		running.done(running.hasCommit, nil)
	}
}

func (p *prober) tick() (isActive bool) {
	for _, number := range slices.Sorted(maps.Keys(p.probes)) {
		if running := p.probes[number]; p.now >= running.deadline {
			delete(p.probes, number)
			running.done(false, kv.ErrUndecided)
		} else if p.now >= running.resendTime {
			p.sendProbe(number, true)
		}
	}
	return len(p.probes) > 0
}

func (p *prober) abandonProbes() {
	for _, running := range p.probes {
		running.done(false, kv.ErrUndecided)
	}
}
