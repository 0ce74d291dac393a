package pace

import "time"

// A lasting overload keeps the queues of a congested network longer than any barrier allows.
const (
	// A node drains the network only if it has refused writes for lastingRefusalDuration.
	lastingRefusalDuration = 3 * time.Second
	// It does so for at most maxDrainDuration in each drainInterval.
	maxDrainDuration, drainInterval = 600 * time.Millisecond, 3 * time.Second
)

// DrainNetwork lets the queues of an overloaded network empty, so that the barrier of a snapshot can pass them. Until its hold
// has ended, the node refuses the transactions of all but light clients. It does nothing for nil, and unless the network is
// the bottleneck and the node keeps refusing writes already.
func (a *AdmissionController) DrainNetwork() {
	if !a.IsNetworkLimited() {
		return
	}
	now := a.getTime()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.refusals.hasLasted(now, lastingRefusalDuration) && now >= a.nextDrainTime {
		a.drainEndTime.Store(int64(now + maxDrainDuration))
		a.nextDrainTime = now + drainInterval
	}
}

// isDrained reports whether a drain excludes write. It excludes no plain write, because bulk loaders do not resend.
func (c *Client) isDrained(now time.Duration, write *Write) bool {
	return int64(now) < c.controller.drainEndTime.Load() && !write.IsPlain && !c.isLight(now)
}

// waitForDrain returns ErrOverloaded if a drain still excludes write idleClientTimeout after arrivalTime.
func (c *Client) waitForDrain(write *Write, arrivalTime time.Time) error {
	a := c.controller
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !c.isDrained(a.getTime(), write) {
		return nil
	}
	a.mutex.Unlock()
	time.Sleep(idleClientTimeout - time.Since(arrivalTime))
	a.mutex.Lock()
	if now := a.getTime(); c.isDrained(now, write) {
		c.noteWait(now, minOverloadDelay)
		a.recordRefusals(1)
		return ErrOverloaded
	}
	return nil
}
