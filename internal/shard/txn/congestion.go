package txn

import (
	"maps"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// A network that drops packets stalls connections, so their nodes are suspected and attempts fail within
// 200 ms. Few are then in flight, but clients retry them at many times the rate that the network carries,
// and none commits. A node that is suspected, answers and is suspected again is the evidence of that, if TCP
// confirms it. The coordinator then refuses, before it sends anything, what exceeds a window for each late node.
// journal/bugs/071-collapse-after-burst.md has the measurements.

const (
	// repeatedSuspicionInterval is the longest time between two suspicions of one node that means congestion.
	repeatedSuspicionInterval = 5 * time.Second
	// maxStallDuration bounds the first of them. A longer one is a failure of the node.
	maxStallDuration = time.Second
	// The windows outlast that evidence by congestionDuration, and while they refuse attempts by up to
	// maxCongestionDuration. That bounds the cost of windows whose delays have another cause.
	congestionDuration, maxCongestionDuration = 30 * time.Second, 2 * time.Minute
	// congestionTargetDelay is the queueing delay of a request at which a window is constant.
	congestionTargetDelay = 60 * time.Millisecond
	// targetDelayPerRequest extends it for a large window, whose requests share packets and log writes.
	targetDelayPerRequest = 2 * time.Millisecond
	// clusterWindowSize is the lowest sum of all nodes' windows for one node.
	clusterWindowSize = 4.0
	// maxWindowPause bounds the time for which a window refuses attempts without a request in flight.
	maxWindowPause = 2 * time.Second
	// windowRetention is how long a window outlasts its last refusal and its last decrease.
	// A small cluster, whose windows are used more often, keeps it for windowRetentionPerNode times the node count.
	windowRetention, windowRetentionPerNode = 5 * time.Second, 200 * time.Millisecond
	// batchDuration is how long after one attempt a window without a backlog admits all others, because they share its packets.
	batchDuration = 3 * time.Millisecond
	// During congestion, a request is late and not lost. So resends are congestionResendFactor times as rare.
	congestionResendFactor = 4
	// While windows refuse attempts, the coalescing of writes is renewed once in coalescingRenewalInterval.
	coalescingRenewalInterval = time.Second
	// coalescingDelay is the mean that it adds to two rounds of replication. A higher target would let queues overflow.
	coalescingDelay = 20 * time.Millisecond
	// A backlog is lasting once the windows have refused attempts for lastingBacklogDuration, without a gap of maxBacklogGap.
	lastingBacklogDuration, maxBacklogGap = 30 * time.Second, time.Second
)

// writeCoalescer is an optional part of an Environment.
type writeCoalescer interface {
	// CoalesceWrites makes the node send fewer and larger packets to its peers for duration.
	CoalesceWrites(duration time.Duration)
}

// networkObserver is an optional part of an Environment.
type networkObserver interface {
	// IsNetworkCongested reports whether lost or queued packets can explain the silence of node.
	IsNetworkCongested(node base.NodeID) bool
}

// congestionControl limits the attempts of one coordinator while the network is congested.
type congestionControl struct {
	suspicions map[base.NodeID]suspicion
	// windows is nil without congestion. congestionTime is that of its last evidence.
	windows                               map[windowKey]*congestionWindow
	congestionTime, refusalTime, tickTime time.Duration
	backlogStartTime, coalescingEndTime   time.Duration
}

type suspicion struct {
	startTime, lastTime time.Duration
	hasAnswered         bool
}

// windowKey separates the silent shards of a node, so that one without a majority cannot block the others.
type windowKey struct {
	node     base.NodeID
	isSilent bool
}

// congestionWindow bounds the mean number of unanswered requests. In a large cluster, size is far below 1.
type congestionWindow struct {
	size float64
	// requestCount is exact after each tick, and does not fall between ticks.
	requestCount int
	// excess is the integral of requestCount less size, in seconds. No attempt starts while it is positive.
	excess float64
	// baseDelay estimates the delay of an answer without queueing.
	baseDelay                               time.Duration
	decreaseTime, refusalTime, batchEndTime time.Duration
}

func (n *network) extendForCongestion(interval time.Duration) time.Duration {
	if n.isCongested {
		return congestionResendFactor * interval
	}
	return interval
}

func (c *coordinator) getWindowKey(group base.GroupID) windowKey {
	return windowKey{c.findLeader(group), c.silentShards[group]}
}

// findWindow returns the window for the requests to group, or nil.
func (c *coordinator) findWindow(group base.GroupID) *congestionWindow {
	if len(c.congestion.windows) == 0 {
		return nil
	}
	return c.congestion.windows[c.getWindowKey(group)]
}

// tryAdmitAttempt reports whether every node and shard of job has room for another attempt, and if so counts it.
func (c *coordinator) tryAdmitAttempt(job *Transaction) bool {
	if len(c.congestion.windows) == 0 {
		return c.limits.tryAdmit(job)
	}
	isDraining := c.congestion.refusalTime-c.congestion.backlogStartTime >= lastingBacklogDuration && pace.IsDraining(c.GetWallTime())
	for index := range job.parts {
		switch window := c.findWindow(job.parts[index].group); {
		case window == nil || c.now < window.batchEndTime:
		case isDraining && c.now-window.refusalTime < maxWindowPause:
			return false
		case float64(window.requestCount) >= window.size || window.excess > 0:
			c.noteRefusal(window)
			return false
		}
	}
	if !c.limits.tryAdmit(job) {
		return false
	}
	for index := range job.parts {
		if window := c.findWindow(job.parts[index].group); window != nil {
			window.requestCount++
			if c.now >= window.batchEndTime && c.now-window.refusalTime >= maxWindowPause {
				window.batchEndTime = c.now + batchDuration
			}
		}
	}
	return true
}

// noteRefusal also coalesces the node's writes. Most packets are those of replication, so that frees
// more capacity than the clients' resends take.
func (c *coordinator) noteRefusal(window *congestionWindow) {
	if c.now-c.congestion.refusalTime >= maxBacklogGap {
		c.congestion.backlogStartTime = c.now
	}
	window.refusalTime, c.congestion.refusalTime = c.now, c.now
	if coalescer, isCoalescer := c.Environment.(writeCoalescer); isCoalescer && c.now+windowRetention >= c.congestion.coalescingEndTime+coalescingRenewalInterval {
		c.congestion.coalescingEndTime = c.now + windowRetention
		coalescer.CoalesceWrites(windowRetention)
	}
}

func (c *coordinator) getTargetDelay(window *congestionWindow) time.Duration {
	target := 2*window.baseDelay + congestionTargetDelay + time.Duration(window.size*float64(targetDelayPerRequest))
	if c.now < c.congestion.coalescingEndTime {
		target += coalescingDelay
	}
	return target
}

// getRequestDelay returns the time since the request of awaited was first sent, less that for its size.
func (c *coordinator) getRequestDelay(awaited *part) time.Duration {
	return max(c.now-awaited.firstSendTime-time.Duration(len(awaited.operations))*resendTimePerByte, 0)
}

// observeVote increases the window of the shard if that has refused an attempt, and vote is early.
func (c *coordinator) observeVote(from base.NodeID, vote *message) {
	if previous, isPresent := c.congestion.suspicions[from]; isPresent {
		c.congestion.suspicions[from] = suspicion{previous.startTime, previous.lastTime, true}
	}
	window := c.findWindow(vote.group)
	if window == nil || vote.refusal != refusalNone {
		return
	}
	job := c.jobs.findJob(vote.key)
	if job == nil {
		return
	}
	source := job.findPart(vote.group)
	if source == nil || source.state == partUnsent || source.state > partRequested {
		return
	}
	delay := c.getRequestDelay(source)
	window.baseDelay = min(window.baseDelay, delay)
	switch target := c.getTargetDelay(window); {
	case delay < target && c.now-window.refusalTime < time.Duration(float64(target)/min(window.size, 1)):
		window.size += min(window.size, 1) * float64(target-delay) / float64(2*target)
	case delay >= target && window.size <= c.getMinWindowSize():
		window.baseDelay += (delay - window.baseDelay) / 4 // A smaller window cannot shorten this delay.
	}
}

func (c *coordinator) getMinWindowSize() float64 {
	return clusterWindowSize / float64(c.GetNodeCount())
}

// tickCongestion follows tick, which finds the suspected nodes.
func (c *coordinator) tickCongestion() (isActive bool) {
	control := &c.congestion
	elapsed := c.now - control.tickTime
	control.tickTime = c.now
	c.detectCongestion()
	c.isCongested = control.windows != nil
	if !c.isCongested {
		return false
	}
	for key, window := range control.windows {
		if c.now-max(window.refusalTime, window.decreaseTime) >= min(windowRetention, time.Duration(c.GetNodeCount())*windowRetentionPerNode) {
			delete(control.windows, key)
		}
		maxExcess := window.size * maxWindowPause.Seconds()
		window.excess += (min(float64(window.requestCount), math.Ceil(window.size)) - window.size) * elapsed.Seconds()
		window.excess = min(max(window.excess, -maxExcess), maxExcess)
		window.requestCount = 0
	}
	requestCounts := map[windowKey]int{}
	c.visitAwaitedParts(func(awaited *part) { requestCounts[c.getWindowKey(awaited.group)]++ })
	c.visitAwaitedParts(func(awaited *part) {
		if key := c.getWindowKey(awaited.group); key.node != 0 {
			c.updateWindow(key, requestCounts[key], awaited)
		}
	})
	return true
}

func (c *coordinator) detectCongestion() {
	control := &c.congestion
	maps.DeleteFunc(control.suspicions, func(_ base.NodeID, previous suspicion) bool {
		return c.now-previous.lastTime >= repeatedSuspicionInterval
	})
	if age := c.now - control.congestionTime; age >= maxCongestionDuration || age >= congestionDuration && c.now-control.refusalTime >= windowRetention {
		control.windows = nil
	}
	observer, isObserver := c.Environment.(networkObserver)
	for node := range c.suspects {
		isConfirmed := !isObserver || observer.IsNetworkCongested(node)
		previous, isPresent := control.suspicions[node]
		if isConfirmed && previous.hasAnswered && previous.lastTime-previous.startTime < maxStallDuration {
			control.congestionTime = c.now
			if control.windows == nil {
				control.windows = map[windowKey]*congestionWindow{}
			}
		}
		if !isPresent || previous.hasAnswered {
			previous.startTime = c.now
		}
		control.suspicions[node] = suspicion{startTime: previous.startTime, lastTime: c.now}
	}
}

// visitAwaitedParts omits the parts that wait for a locked key, and the attempts that no client can await.
func (c *coordinator) visitAwaitedParts(visit func(*part)) {
	for _, job := range c.jobList {
		for index := range job.parts {
			if awaited := &job.parts[index]; job.isAwaiting(awaited) && c.now-job.attemptTime < prepareTimeout {
				visit(awaited)
			}
		}
	}
}

// updateWindow creates or decreases the window of key if the request of awaited is late.
func (c *coordinator) updateWindow(key windowKey, requestCount int, awaited *part) {
	var delay time.Duration
	if awaited.state != partUnsent {
		delay = c.getRequestDelay(awaited)
	}
	window := c.congestion.windows[key]
	if window == nil {
		if delay < resendTimeout && !awaited.isTargetSuspected {
			return
		}
		window = &congestionWindow{size: max(float64(requestCount)*2/3, c.getMinWindowSize()), decreaseTime: c.now}
		c.congestion.windows[key] = window
	}
	window.requestCount = requestCount
	if awaited.isTargetSuspected {
		window.baseDelay = 0
	}
	if target := c.getTargetDelay(window); delay >= target && c.now-window.decreaseTime >= target {
		window.size = max(window.size*2/3, c.getMinWindowSize())
		window.decreaseTime = c.now
	}
}
