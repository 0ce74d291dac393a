package pace

import (
	"container/list"
	"time"
)

const (
	// backlogPerWait is described at noteWait.
	backlogPerWait = 8
	// A light client gets lightShareFactor shares, but at most a third of a window.
	lightShareFactor = 4
	usageInterval    = 200 * time.Millisecond
	// A window admits one write of any size from an idle client for each costPerIdleClient of its lowest limit.
	costPerIdleClient = TransferCost
	// Heavy ones may fill it only to maxIdleExcessFactor times its limit, because all their copies take memory.
	maxIdleExcessFactor = 4
	// A barrier exempts writes from minHeavyCost on only up to half of the limit, which is what the longest hold could finish.
	minHeavyCost = 8 * TransferCost
)

// user has the clients that are authenticated under one name.
type user struct{ activeClientCount int }

// Client is one connection. Each window is shared equally by the users that are writing, and the share of a
// user by its clients. A client that is within its share does not wait, and the others take turns.
// The mutex of the controller guards all fields.
type Client struct {
	controller *AdmissionController
	user       *user
	// cost is that of its writes that are in progress or waiting. The client is active while it is not 0.
	cost int
	// isPipelined means that the last write that had to wait was not the only one of the client.
	isPipelined bool
	// creditCost is reserved in creditWindow for the rest of the batch whose first write has waited.
	creditWindow *window
	creditCost   int
	// Until backlogEndTime, the client counts as one that wants more than its share. See noteWait.
	backlogEndTime time.Duration
	// usage covers the time since the client was last compared with the others.
	usage usage
	// waiter is nil unless a write of the client waits.
	waiter *waiter
	// waitCount is the number of its goroutines that wait.
	waitCount int
	// backlog is the last result of measureBacklog, less the cost that has been admitted since.
	measureBacklog func() Backlog
	backlog        Backlog
	demand         demandTrend
	// countedBacklogCost is its part of the controller's backlogCost. See updateBacklogTotal.
	countedBacklogCost int
}

// usage has the admitted cost of a client since startTime, and that of the node until then.
type usage struct {
	startTime             time.Duration
	cost, earlierNodeCost int
	// peakDemand is the highest cost that the client had outstanding meanwhile.
	peakDemand int
}

// waiter is a write that waits for room in one window.
type waiter struct {
	client          *Client
	window          *window
	element         *list.Element
	cost, batchCost int
	// granted is closed when the window has counted the write.
	granted   chan struct{}
	isGranted bool
}

// NewClient returns a client of the user with an empty name.
func (a *AdmissionController) NewClient() *Client {
	client := &Client{controller: a}
	client.SetUser("")
	return client
}

// SetUser moves the client to the share of the user with name.
func (c *Client) SetUser(name string) {
	a := c.controller
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.users[name] == nil {
		a.users[name] = new(user)
	}
	cost := c.cost
	c.addCost(-cost)
	c.user = a.users[name]
	c.addCost(cost)
}

func (c *Client) addCost(cost int) {
	c.controller.clientCost += cost
	wasActive := c.cost > 0
	c.cost += cost
	switch isActive := c.cost > 0; {
	case isActive && !wasActive:
		c.user.activeClientCount++
		if c.user.activeClientCount == 1 {
			c.controller.activeUserCount++
		}
	case wasActive && !isActive:
		if c.waitCount == 0 && c.demand.peakCost > 0 {
			c.setBacklogCost(0)
			c.demand.startTime = c.controller.getTime() // A larger batch may follow.
		}
		c.user.activeClientCount--
		if c.user.activeClientCount == 0 {
			c.controller.activeUserCount--
		}
	}
	c.updateBacklogTotal()
}

// isLight reports whether the client rarely waits, while another one keeps waiting.
func (c *Client) isLight(now time.Duration) bool {
	return now >= c.backlogEndTime && c.controller.clientBacklogEndTime-now > limitRetention*3/4
}

// recordAdmission makes the node prefer latency to throughput for a light client. Without an overload, that client
// must also write clearly less than the mean, because a closed loop's backlog gathers on some of its connections, and
// have less outstanding, because a client that sends batches writes nothing between them.
func (c *Client) recordAdmission(now time.Duration, cost int) {
	a := c.controller
	a.contention.recordOutcomes(1, 0)
	c.setBacklogCost(max(c.backlog.Cost-cost, 0))
	c.usage.cost, a.admittedCost = c.usage.cost+cost, a.admittedCost+cost
	c.usage.peakDemand = max(c.usage.peakDemand, c.cost+c.backlog.Cost)
	if now-c.usage.startTime < usageInterval {
		return
	}
	isSmall := c.usage.cost*c.countShares() < (a.admittedCost-c.usage.earlierNodeCost)*4/5 &&
		c.usage.peakDemand*c.countShares() < (a.clientCost+a.backlogCost)*4/5
	if c.isLight(now) && (isSmall || a.contention.refusesEarly(now)) {
		a.lightClientEndTime = now + 2*limitRetention
	}
	c.usage = usage{startTime: now, earlierNodeCost: a.admittedCost}
}

func (c *Client) countShares() int { return c.controller.activeUserCount * c.user.activeClientCount }

// getShare returns the cost up to which the client, which must be active, does not wait for w. A light client
// gets more, so that it needs no wait while a limit falls, or beside a flooding client with more connections.
func (c *Client) getShare(now time.Duration, w *window) int {
	limit, shareCount := w.getLimit(now), c.countShares()
	// Many light clients must not raise the cost in progress without bound.
	if c.isLight(now) && w.cost < max(2*c.getLightLimit(now, limit), w.round.initialCost) {
		recentCost := max(c.getLightLimit(now, limit), w.cost, int(w.meanRate*w.lastDelay.Seconds()))
		return max(limit/shareCount, recentCost/max(shareCount/lightShareFactor, 3))
	}
	return limit / shareCount
}

// getLightLimit returns the limit that the shares of light clients divide. A flood takes processor time even
// if it is refused, so the node is slow at any limit, and they need as much in progress as without it.
func (c *Client) getLightLimit(now time.Duration, limit int) int {
	if c.controller.isNetworkLimited(now) {
		return limit
	}
	return max(limit, minBurstLimit)
}

// hasRoom reports whether w admits a write without a wait. c.cost includes its cost already.
func (c *Client) hasRoom(now time.Duration, w *window, cost int) bool {
	a, limit := c.controller, w.getLimit(now)
	switch {
	case w.cost < limit && w.waiters.Len() == 0:
	case c.creditWindow == w && c.creditCost > 0:
	case c.cost <= c.getShare(now, w) && (c.cost == cost || c.isLight(now) || !w.isBlocked(now, cost)):
	case c.cost == cost && w.writeCount*costPerIdleClient < min(limit, int(a.getBounds(now, w).minLimit)) &&
		(cost < minHeavyCost || w.cost+cost <= maxIdleExcessFactor*limit):
	case c.cost == cost && w.isShared && a.hasUnpipelinedReserve(now, limit, cost):
	case a.isExemptForBarrier(now) && (cost < minHeavyCost || w.cost+cost <= limit*3/2):
	default:
		return false
	}
	return true
}

// hasUnpipelinedReserve reports whether the only write of a client passes the pipelines that alone fill the limit of the node.
func (a *AdmissionController) hasUnpipelinedReserve(now time.Duration, limit, cost int) bool {
	return a.node.cost-a.unpipelinedCost >= limit && a.unpipelinedCost+cost <= minBurstLimit && !a.isNetworkLimited(now)
}

func (c *Client) startWrite(now time.Duration, w *window, cost int) {
	if c.creditWindow == w {
		usedCost := min(cost, c.creditCost)
		c.creditCost, w.cost = c.creditCost-usedCost, w.cost-usedCost
	}
	w.startWrite(now, cost)
}

func (c *Client) tryStartWrite(now time.Duration, w *window, cost int) bool {
	hasRoom := c.hasRoom(now, w, cost)
	if hasRoom {
		c.startWrite(now, w, cost)
	}
	return hasRoom
}

// TryAdmit admits write and sets permit, if that needs no wait. The caller then calls Finish or Cancel of permit.
func (c *Client) TryAdmit(permit *Permit, write *Write) bool {
	a := c.controller
	now := a.getTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if c.isDrained(now, write) {
		return false
	}
	a.selectWindows(permit, write)
	c.addCost(write.Cost)
	for _, w := range permit.listWindows() {
		if !c.hasRoom(now, w, write.Cost) {
			a.noteDelayedWrite(now, w)
			c.addCost(-write.Cost)
			return false
		}
	}
	for _, w := range permit.listWindows() {
		c.startWrite(now, w, write.Cost)
	}
	permit.client, permit.cost = c, write.Cost
	permit.start(now, write.ByteCount)
	return true
}

// Admit is TryAdmit, but waits for its turn. It returns ErrOverloaded once the timeout from arrivalTime has passed.
// batchCost estimates the writes that have arrived behind this one. A part of it is reserved until ReleaseCredit.
func (c *Client) Admit(permit *Permit, write *Write, arrivalTime time.Time, batchCost int) error {
	a := c.controller
	if err := c.waitForDrain(write, arrivalTime); err != nil {
		return err
	}
	now := a.getTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectWindows(permit, write)
	permit.sortWindows()
	permit.client, permit.cost, c.isPipelined = c, write.Cost, c.cost+batchCost > 0
	c.addCost(write.Cost)
	for index, w := range permit.listWindows() {
		if c.tryStartWrite(now, w, write.Cost) {
			continue
		}
		isGranted := c.waitForGrant(w, write, batchCost, arrivalTime.Sub(a.origin))
		waitStartTime := now
		now = a.getTime()
		c.noteWait(now, now-waitStartTime)
		if !isGranted {
			c.noteWait(now, minOverloadDelay)
			c.noteRefusal(now)
			permit.windowCount = index
			permit.release(now)
			c.releaseCredit(now)
			a.recordRefusals(1)
			if w.isShared && c.cost > 0 {
				return ErrShareExceeded
			}
			return ErrOverloaded
		}
	}
	permit.start(now, write.ByteCount)
	return nil
}

// noteWait extends the backlog of a client that waits for more than 1/backlogPerWait of the time.
func (c *Client) noteWait(now, duration time.Duration) {
	c.backlogEndTime = min(max(c.backlogEndTime, now)+backlogPerWait*duration, now+limitRetention)
	if c.isPipelined {
		c.controller.clientBacklogEndTime = max(c.controller.clientBacklogEndTime, c.backlogEndTime)
	}
}

// WaitForPipeline calls wait, which blocks while the connection has its maximum of writes in progress. That hides
// a backlog just as a full window does. It returns ErrShareExceeded if the input from arrivalTime must be refused.
func (c *Client) WaitForPipeline(arrivalTime time.Time, wait func()) error {
	a := c.controller
	a.mutex.Lock()
	c.addWaits(1)
	c.sampleBacklog(a.getTime())
	a.mutex.Unlock()
	waitStartTime := a.getTime()
	wait()
	now := a.getTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c.isPipelined = true
	c.noteWait(now, now-waitStartTime)
	c.sampleBacklog(now)
	shape := c.getLoadShape(now)
	if a.isExemptForBarrier(now) {
		shape = shapeUnknown
	}
	hasTimedOut := a.contention.observeWait(now, now-arrivalTime.Sub(a.origin), waitPipelineDepth, shape)
	c.addWaits(-1)
	if hasTimedOut {
		c.noteRefusal(now)
		a.recordRefusals(1)
		return ErrShareExceeded
	}
	return nil
}

func (c *Client) addWaits(count int) {
	c.controller.contention.waiterCount += min(c.waitCount+count, 1) - min(c.waitCount, 1)
	c.waitCount += count
	c.updateBacklogTotal()
}

// mayWait reports whether write, whose cost is included in c.cost, still waits for w.
func (c *Client) mayWait(now time.Duration, w *window, write *Write, arrivalTime time.Duration) bool {
	a := c.controller
	a.noteDelayedWrite(now, w)
	if c.cost == write.Cost && (!c.isPipelined || w.isStalled(now) || a.isNetworkLimited(now)) {
		return !a.contention.observeWait(now, now-arrivalTime, waitIdle, shapeUnknown)
	}
	isBlocked := w.isBlocked(now, write.Cost) && now-w.progressTime >= idleClientTimeout && !a.isBarrierBacklog(now)
	if write.IsPlain { // A bulk load outlasts a slow sync.
		isBlocked = isBlocked && w.isStalled(now)
	}
	// A bulk load is slowed down only by its own writes.
	isExcluded := c.cost == write.Cost && now-arrivalTime >= idleClientTimeout
	hasTimedOut := a.contention.observeWait(now, now-arrivalTime, waitPipelined, c.getLoadShape(now))
	return !hasTimedOut && !isBlocked && !isExcluded || c.awaitsRate(now, w, now-arrivalTime)
}

// waitForGrant reports whether w has counted the write. It releases the mutex while it waits.
func (c *Client) waitForGrant(w *window, write *Write, batchCost int, arrivalTime time.Duration) bool {
	a, cost := c.controller, write.Cost
	now := a.getTime()
	if c.isPipelined {
		c.sampleBacklog(now)
	}
	if !c.mayWait(now, w, write, arrivalTime) && !c.mayExceedLimit(now, w) {
		return false
	}
	waiting := &waiter{client: c, window: w, cost: cost, batchCost: batchCost, granted: make(chan struct{})}
	waiting.element, c.waiter = w.waiters.PushBack(waiting), waiting
	if c.cost == cost && a.contention.isLasting(now) {
		w.waiters.MoveToFront(waiting.element) // In order of arrival, every admitted write would wait for its whole timeout.
	}
	c.addWaits(1)
	delayedWritesCounter.Inc()
	w.grantWaiters(now)
	for deadline := now + maxWaitDuration; !waiting.isGranted && now < deadline && !c.hasRoom(now, w, cost) && c.mayWait(now, w, write, arrivalTime); {
		checkDelay := computeCheckDelay(now-arrivalTime, c.cost == cost)
		if now < w.pauseEndTime {
			checkDelay = min(checkDelay, w.pauseEndTime-now)
		}
		a.mutex.Unlock()
		select {
		case <-waiting.granted:
		case <-time.After(checkDelay):
		}
		now = a.getTime()
		a.mutex.Lock()
		if c.isPipelined {
			c.sampleBacklog(now)
		}
		w.grantWaiters(now) // No write finishes when a pause ends.
	}
	if !waiting.isGranted && c.mayExceedLimit(now, w) {
		waiting.grant(now)
	}
	waiting.remove()
	c.addWaits(-1)
	return waiting.isGranted || c.tryStartWrite(now, w, cost)
}

// computeCheckDelay returns the time until a write that arrived delay ago must call mayWait again.
func computeCheckDelay(delay time.Duration, isIdle bool) time.Duration {
	switch {
	case delay < pipelineTimeout && !isIdle:
		return pipelineTimeout - delay
	case delay < idleClientTimeout && !isIdle: // The backlog is sampled meanwhile.
		return min(idleClientTimeout-delay, pipelineTimeout)
	case delay < idleClientTimeout:
		return idleClientTimeout - delay
	default:
		return pipelineTimeout
	}
}

// grantWaiters gives the free room of w to its first waiters.
func (w *window) grantWaiters(now time.Duration) {
	for w.waiters.Len() > 0 && w.cost < w.getLimit(now) {
		w.waiters.Front().Value.(*waiter).grant(now)
	}
}

// grantShare ends the wait of the client once it is within its share again.
func (c *Client) grantShare(now time.Duration) {
	if c.waiter != nil && c.cost <= c.getShare(now, c.waiter.window) {
		c.waiter.grant(now)
	}
}

// grant counts the write in its window, and gives its client a credit for the rest of the batch.
func (w *waiter) grant(now time.Duration) {
	w.remove()
	if c := w.client; c.creditCost == 0 {
		c.creditWindow, c.creditCost = w.window, min(w.batchCost, max(c.getShare(now, w.window)/4-w.cost, 0))
		w.window.cost += c.creditCost
	}
	w.window.startWrite(now, w.cost)
	w.isGranted = true
	close(w.granted)
}

// remove may be called repeatedly.
func (w *waiter) remove() {
	w.window.waiters.Remove(w.element)
	if w.client.waiter == w {
		w.client.waiter = nil
	}
}

// ReleaseCredit returns what Admit has reserved and no write has used. It must precede each blocking step after an Admit.
func (c *Client) ReleaseCredit() {
	a := c.controller
	now := a.getTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c.releaseCredit(now)
}

func (c *Client) releaseCredit(now time.Duration) {
	if w := c.creditWindow; w != nil {
		w.cost -= c.creditCost
		c.creditWindow, c.creditCost = nil, 0
		w.grantWaiters(now)
	}
}
