package pace

import (
	"container/list"
	"time"
)

const (
	// AdmissionTimeout is how long after its arrival a write is refused. The rest of the 100 ms within which it is
	// answered are for its execution, or for that of the earlier writes of its connection. An immediate
	// refusal would only bring a resend, which costs as many packets as a success.
	AdmissionTimeout = 50 * time.Millisecond
	// A window admits one write of any size from an idle client for each costPerIdleClient of its lowest limit.
	costPerIdleClient = 2 * TransferCost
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
	// creditCost is reserved in creditWindow for the rest of the batch whose first write has waited.
	creditWindow *window
	creditCost   int
	// backlogEndTime is limitRetention after the client last waited or, in an overload, was refused.
	backlogEndTime time.Duration
	// waiter is nil unless a write of the client waits.
	waiter *waiter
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
	wasActive := c.cost > 0
	c.cost += cost
	switch isActive := c.cost > 0; {
	case isActive && !wasActive:
		c.user.activeClientCount++
		if c.user.activeClientCount == 1 {
			c.controller.activeUserCount++
		}
	case wasActive && !isActive:
		c.user.activeClientCount--
		if c.user.activeClientCount == 0 {
			c.controller.activeUserCount--
		}
	}
}

// getShare divides limit. The client must be active.
func (c *Client) getShare(limit int) int {
	return limit / (c.controller.activeUserCount * c.user.activeClientCount)
}

// hasRoom reports whether w admits a write without a wait. c.cost includes its cost already.
func (c *Client) hasRoom(now time.Duration, w *window, cost int) bool {
	a, limit := c.controller, w.getLimit(now)
	switch {
	case w.cost < limit && w.waiters.Len() == 0:
	case c.creditWindow == w && c.creditCost > 0:
	case c.cost <= c.getShare(limit):
	case c.cost == cost && w.writeCount*costPerIdleClient < min(limit, a.getMinLimit(now, w)):
	case a.isBarrierBacklog(now) && now >= a.delayEndTime: // A barrier alone must cause no refusal.
	default:
		return false
	}
	return true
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
	if now >= c.backlogEndTime && a.contention.anyWaits.hasLasted(now, 2*minRoundDuration) {
		a.lightClientEndTime = now + limitRetention
	}
	permit.client, permit.cost, permit.startTime = c, write.Cost, now
	return true
}

// Admit is TryAdmit, but waits for its turn. It returns ErrOverloaded from AdmissionTimeout after arrivalTime on.
// batchCost estimates the writes that have arrived behind this one. A part of it is reserved until ReleaseCredit.
func (c *Client) Admit(permit *Permit, write *Write, arrivalTime time.Time, batchCost int) error {
	a := c.controller
	now, deadline := a.getTime(), arrivalTime.Sub(a.origin)+AdmissionTimeout
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectWindows(permit, write)
	permit.client, permit.cost = c, write.Cost
	c.addCost(write.Cost)
	for index, w := range permit.listWindows() {
		if c.tryStartWrite(now, w, write.Cost) {
			continue
		}
		isGranted := c.waitForGrant(w, write.Cost, batchCost, deadline)
		now = a.getTime()
		if !isGranted {
			permit.windowCount = index
			permit.release(now)
			refusedWritesCounter.Inc()
			return ErrOverloaded
		}
	}
	permit.startTime = now
	return nil
}

// mayWait reports whether a write with cost, which is included in c.cost, still waits for w.
func (c *Client) mayWait(now time.Duration, w *window, cost int, deadline time.Duration) bool {
	c.controller.noteDelayedWrite(now, w)
	isOverloaded := c.controller.contention.observeWait(now, deadline)
	if !isOverloaded || now >= deadline {
		c.backlogEndTime = now + limitRetention
	}
	return now < deadline || c.cost > cost && !isOverloaded
}

// waitForGrant reports whether w has counted the write. It releases the mutex while it waits.
func (c *Client) waitForGrant(w *window, cost, batchCost int, deadline time.Duration) bool {
	a := c.controller
	now := a.getTime()
	if !c.mayWait(now, w, cost, deadline) {
		return false
	}
	waiting := &waiter{client: c, window: w, cost: cost, batchCost: batchCost, granted: make(chan struct{})}
	waiting.element, c.waiter = w.waiters.PushBack(waiting), waiting
	a.contention.waiterCount++
	delayedWritesCounter.Inc()
	w.grantWaiters(now)
	for !waiting.isGranted && c.mayWait(now, w, cost, deadline) {
		timeout := deadline - now
		if timeout <= 0 {
			timeout = AdmissionTimeout
		}
		a.mutex.Unlock()
		select {
		case <-waiting.granted:
		case <-time.After(timeout):
		}
		now = a.getTime()
		a.mutex.Lock()
	}
	waiting.remove()
	a.contention.waiterCount--
	return waiting.isGranted || c.tryStartWrite(now, w, cost)
}

// grantWaiters gives the free room of w to its oldest waiters.
func (w *window) grantWaiters(now time.Duration) {
	for w.waiters.Len() > 0 && w.cost < w.getLimit(now) {
		w.waiters.Front().Value.(*waiter).grant(now)
	}
}

// grantShare ends the wait of the client once a quarter of its share is free, so that its next batch is not tiny.
func (c *Client) grantShare(now time.Duration) {
	if c.waiter != nil && c.cost <= c.getShare(c.waiter.window.getLimit(now))*3/4 {
		c.waiter.grant(now)
	}
}

// grant counts the write in its window, and gives its client a credit for the rest of the batch.
func (w *waiter) grant(now time.Duration) {
	w.remove()
	if c := w.client; c.creditCost == 0 {
		c.creditWindow, c.creditCost = w.window, min(w.batchCost, max(c.getShare(w.window.getLimit(now))/4-w.cost, 0))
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
	if w := c.creditWindow; w != nil {
		w.cost -= c.creditCost
		c.creditWindow, c.creditCost = nil, 0
		w.grantWaiters(now)
	}
}
