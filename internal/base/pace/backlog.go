package pace

import "time"

// The demand of a client is the cost of its writes that have arrived and not finished. That of a closed loop stops
// rising once the client waits for replies. That of an open loop above the capacity rises for as long as writes wait.
const (
	backlogSampleInterval = 5 * time.Millisecond
	// A rise counts once it exceeds 1/growthDivisor of the backlog.
	growthDivisor = 4
	// A demand is bounded once it has not risen for as long as it rose before, within minSteadyDuration and maxSteadyDuration.
	minSteadyDuration, maxSteadyDuration = 40 * time.Millisecond, time.Second
	// maxBatchArrivalDuration is the time within which the batch of a closed loop arrives.
	maxBatchArrivalDuration = 25 * time.Millisecond
	// A refused client that has sent nothing for minQuietDuration may be waiting for replies.
	minQuietDuration = pipelineTimeout / 2
	// Below minDeepDemand, the gaps between the writes of an open loop can exceed minSteadyDuration.
	minDeepDemand = 64 * TransferCost
)

// Backlog describes the writes of a client that have arrived, but have not asked for admission yet.
type Backlog struct {
	Cost int
	// IsTruncated means that the receive buffer is full, so that the client may have sent more than Cost.
	IsTruncated bool
	// QuietDuration is the time since the client last sent anything, or 0 if that is unknown.
	QuietDuration time.Duration
}

// demandTrend tells a bounded demand from a rising one. It reads no clock.
type demandTrend struct {
	// The demand has been sampled from startTime until sampleTime, and last rose at growthTime, to peakCost.
	startTime, sampleTime, growthTime time.Duration
	// peakCost is 0 until the first sample.
	peakCost int
}

// addSample records demandCost, of which backlog has not been admitted.
func (d *demandTrend) addSample(now time.Duration, demandCost int, backlog Backlog) {
	switch {
	case d.peakCost == 0 || now-d.sampleTime > maxSteadyDuration:
		d.startTime, d.growthTime, d.peakCost = now-backlog.QuietDuration, now-backlog.QuietDuration, demandCost
	case backlog.IsTruncated && d.hasOutgrownBatch() && !d.isBounded(now): // The rise continues in the client.
		d.growthTime = now
	case backlog.IsTruncated: // A bulk loader fills the buffer at once, and only the buffer grows.
		d.peakCost = max(d.peakCost, demandCost)
	case demandCost > d.peakCost+backlog.Cost/growthDivisor:
		d.growthTime, d.peakCost = max(d.growthTime, now-backlog.QuietDuration), demandCost
	case now-d.startTime < maxBatchArrivalDuration: // The rest of a batch must not count once its backlog has shrunk.
		d.peakCost = max(d.peakCost, demandCost)
	}
	d.sampleTime = now
}

func (d *demandTrend) isBounded(now time.Duration) bool {
	return d.peakCost > 0 && now-d.growthTime >= min(max(d.growthTime-d.startTime, minSteadyDuration), maxSteadyDuration)
}

// hasOutgrownBatch reports whether the demand has risen for longer than a batch takes to arrive.
func (d *demandTrend) hasOutgrownBatch() bool {
	return d.peakCost > 0 && d.growthTime-d.startTime >= maxBatchArrivalDuration
}

// loadShape is what the trends of a client and of its node show.
type loadShape uint8

const (
	shapeUnknown loadShape = iota
	shapeBounded
	shapeRising
)

// SetBacklogSource lets the controller recognize a closed loop. It must precede the first write. Any goroutine
// that waits for admission may call measure, without the mutex of the controller.
func (c *Client) SetBacklogSource(measure func() Backlog) { c.measureBacklog = measure }

// sampleBacklog releases the mutex while it measures.
func (c *Client) sampleBacklog(now time.Duration) {
	a := c.controller
	if c.measureBacklog == nil || c.demand.peakCost > 0 && now-c.demand.sampleTime < backlogSampleInterval {
		return
	}
	a.mutex.Unlock()
	backlog := c.measureBacklog()
	a.mutex.Lock()
	c.setBacklogCost(backlog.Cost)
	c.backlog = backlog
	c.demand.addSample(now, c.cost+backlog.Cost, backlog)
	if a.contention.refusesEarly(now) { // The refusals bound any demand.
		a.demand = demandTrend{}
		return
	}
	a.demand.addSample(now, a.clientCost+a.backlogCost, Backlog{Cost: a.backlogCost, IsTruncated: backlog.IsTruncated})
}

func (c *Client) setBacklogCost(cost int) {
	c.backlog.Cost = cost
	c.updateBacklogTotal()
}

// updateBacklogTotal follows each change of backlog.Cost, cost or waitCount. A backlog counts toward the node's only while
// its client has a write or a wait. Both always end, so a connection that closes or idles leaves nothing in the total.
func (c *Client) updateBacklogTotal() {
	countedCost := 0
	if c.cost > 0 || c.waitCount > 0 {
		countedCost = c.backlog.Cost
	}
	c.controller.backlogCost += countedCost - c.countedBacklogCost
	c.countedBacklogCost = countedCost
}

// noteRefusal discards the backlog. A closed loop returns to its demand at once, and an open loop gradually.
func (c *Client) noteRefusal(now time.Duration) {
	a, shape := c.controller, c.getLoadShape(now)
	if c.isPipelined {
		a.contention.observeRefusal(now, c.backlog.IsTruncated || shape == shapeRising, c.backlog.QuietDuration >= minQuietDuration)
	}
	c.setBacklogCost(0)
	c.demand = demandTrend{}
	// A slow rise passes for a bounded demand until it reaches maxBurstDelay. Beside a light client, the target is low already.
	if shape == shapeRising || shape == shapeBounded && now >= a.lightClientEndTime {
		a.demand.peakCost = min(a.demand.peakCost, a.clientCost+a.backlogCost)
	}
}

// getLoadShape needs both trends. One closed loop can move its backlog between its connections, and several can start in turn.
func (c *Client) getLoadShape(now time.Duration) loadShape {
	node, isDeep := &c.controller.demand, c.demand.peakCost >= minDeepDemand
	switch {
	case node.isBounded(now) || isDeep && c.demand.isBounded(now):
		return shapeBounded
	case c.measureBacklog == nil || node.hasOutgrownBatch() && c.demand.hasOutgrownBatch():
		return shapeRising
	default:
		return shapeUnknown
	}
}

// isServedClosedLoop reports whether a refusal would only make the client resend to a window that is making progress.
func (c *Client) isServedClosedLoop(now time.Duration, w *window) bool {
	a := c.controller
	return c.isPipelined && c.getLoadShape(now) == shapeBounded && !c.backlog.IsTruncated && !a.contention.refusesEarly(now) && !a.isNetworkLimited(now) && !w.isStalled(now)
}

// mayExceedLimit reports whether w starts the write of a closed loop in place of refusing it. The excess over
// what w finishes within maxBurstDelay is still refused, and so is a write that would delay a light client.
func (c *Client) mayExceedLimit(now time.Duration, w *window) bool {
	return c.isServedClosedLoop(now, w) && now >= c.controller.lightClientEndTime && w.cost < w.saturatedRate.getCostWithin(now, maxBurstDelay)
}

// awaitsRate reports whether the write of a closed loop waits beyond its timeout, because its excess is not known yet. At the
// start of a burst, most work goes into writes that have not finished, and a fast node looks like a slow one.
func (c *Client) awaitsRate(now time.Duration, w *window, delay time.Duration) bool {
	a := c.controller
	isMeasuring := now-a.delayStartTime < measurementDuration && a.node.saturatedRate.lastFinishTime > a.delayStartTime
	return isMeasuring && delay < maxBurstDelay && c.isServedClosedLoop(now, w) && !c.mayExceedLimit(now, w)
}
