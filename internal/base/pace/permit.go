package pace

import (
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// maxTargetCount is the number of shards of one write that admission considers.
	maxTargetCount = 4
	// writeSampleInterval bounds how often a finished write takes the mutex of the Pacer.
	writeSampleInterval = 500 * time.Microsecond
)

// Write describes a write that asks for admission.
type Write struct {
	// Cost is a result of ComputeWriteCost, or a sum of them.
	Cost int
	// ByteCount is the size of the arguments that Cost covers.
	ByteCount int
	// IsPlain means that the write is no TXN.
	IsPlain bool
	// NodeCount is the size of the cluster.
	NodeCount   int
	targets     [maxTargetCount]target
	targetCount int
}

type target struct {
	shard base.ShardID
	peer  base.NodeID
}

// AddShard records that the write uses shard. peer is its leader, or 0 if that is this node.
func (w *Write) AddShard(shard base.ShardID, peer base.NodeID) {
	if added := (target{shard, peer}); w.targetCount < maxTargetCount && !slices.Contains(w.targets[:w.targetCount], added) {
		w.targets[w.targetCount] = added
		w.targetCount++
	}
}

// Permit is one admitted write. Its methods do nothing for nil, for the zero value, and after
// Finish or Cancel. They must not be called concurrently.
type Permit struct {
	client            *Client
	startTime         time.Duration
	cost, windowCount int
	// byteCount is in the byteLimit of each window once isStarted is set.
	byteCount                int
	isStarted, isUnpipelined bool
	windows                  [2*maxTargetCount + 1]*window
}

func (p *Permit) listWindows() []*window { return p.windows[:p.windowCount] }

func (p *Permit) addWindow(added *window) {
	if !slices.Contains(p.listWindows(), added) {
		p.windows[p.windowCount] = added
		p.windowCount++
	}
}

// sortWindows must precede a wait. A write occupies its earlier windows while it waits for a later one, so all
// writes must acquire them in one order.
func (p *Permit) sortWindows() {
	slices.SortFunc(p.listWindows(), func(left, right *window) int { return cmp.Compare(left.rank, right.rank) })
}

// start follows the acquisition of all windows. The caller holds the mutex.
func (p *Permit) start(now time.Duration, byteCount int) {
	p.isStarted, p.byteCount = true, byteCount
	for _, w := range p.listWindows() {
		w.bytes.addWrite(p.cost, byteCount)
	}
	p.startTime, p.isUnpipelined = now, p.client.cost == p.cost
	if p.isUnpipelined {
		p.client.controller.unpipelinedCost += p.cost
	}
	p.client.recordAdmission(now, p.cost)
}

// Finish ends the write. isDecided means that it was executed, with whatever result.
func (p *Permit) Finish(isDecided bool) {
	if p == nil || p.client == nil {
		return
	}
	a := p.client.controller
	now := a.getTime()
	delay := now - p.startTime
	a.mutex.Lock()
	a.observeDelay(now, p, isDecided)
	p.release(now)
	needsNetworkCheck := a.tryStartNetworkCheck(now, delay, isDecided)
	isSampled := isDecided && now >= a.nextSampleTime && !a.isBarrierBacklog(p.startTime)
	if isSampled {
		a.nextSampleTime = now + writeSampleInterval
	}
	a.mutex.Unlock()
	if isSampled {
		a.observeWrite(delay)
	}
	if needsNetworkCheck {
		a.checkNetwork(now)
	}
}

// Cancel replaces Finish for a write that was not started, or that waits without causing work.
func (p *Permit) Cancel() {
	if p == nil || p.client == nil {
		return
	}
	a := p.client.controller
	now := a.getTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	p.release(now)
}

// release passes the room of the write on to the waiters of its windows. The caller holds the mutex.
func (p *Permit) release(now time.Duration) {
	if p.isUnpipelined {
		p.isUnpipelined, p.client.controller.unpipelinedCost = false, p.client.controller.unpipelinedCost-p.cost
	}
	p.client.addCost(-p.cost)
	for _, w := range p.listWindows() {
		w.cost, w.writeCount = w.cost-p.cost, w.writeCount-1
		if p.isStarted {
			w.bytes.addWrite(-p.cost, -p.byteCount)
		}
		w.grantWaiters(now)
	}
	p.client.grantShare(now)
	p.client, p.isStarted = nil, false
}
