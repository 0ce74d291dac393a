package pace

import "time"

const (
	networkCheckInterval = 150 * time.Millisecond
	// The network is the bottleneck if TCP shows congestion, and more than 1/lossDivisor of the writes are
	// lost in lossyCheckThreshold checks in a row. A pause or the failure of a node loses them only once.
	lossDivisor, lossyCheckThreshold = 10, 2
	// Each check without such a loss raises the target delay by 1/recoveryDivisor, which doubles it in 3 s.
	recoveryDivisor = 20
	// networkLimitRetention is how long the target is kept after it was last below maxBurstDelay. Meanwhile a single
	// lost write counts, because one saturated peer loses too few of them to start the limit again.
	networkLimitRetention = 5 * time.Second
	// The limit and coalescing are suspended once TCP shows no congestion, and no write was lost for limitTimeout.
	// A node of a saturated cluster can see no loss for 3 s.
	limitTimeout = 5 * time.Second
	// retransmissionTimeout is the shortest one of TCP.
	retransmissionTimeout = 200 * time.Millisecond
)

// Network is what an AdmissionController needs of the links to other nodes.
type Network interface {
	// IsCongested reports whether TCP has recently lost or queued packets.
	IsCongested() bool
	// CoalesceWrites makes the node send fewer and larger packets for duration, which replaces that of an earlier call.
	CoalesceWrites(duration time.Duration)
}

// SetNetwork lets the controller recognize a network that is the bottleneck.
func (a *AdmissionController) SetNetwork(network Network) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.network = network
}

// IsNetworkLimited reports whether congestion has recently made writes fail. It is false for nil.
func (a *AdmissionController) IsNetworkLimited() bool {
	return a != nil && a.networkLimitEndTime.Load() != 0 && a.isNetworkLimited(a.getTime())
}

func (a *AdmissionController) isNetworkLimited(now time.Duration) bool {
	return int64(now) < a.networkLimitEndTime.Load()
}

// YieldNetwork reports that replication lacks capacity that writes use, although none of them fails. If the network
// is congested, the next check counts as one with lost writes. It takes no mutex, and does nothing for nil.
func (a *AdmissionController) YieldNetwork() {
	if a != nil {
		a.yieldEndTime.Store(int64(a.getTime() + networkCheckInterval))
	}
}

// congestion finds the delay up to which the network loses no writes. TCP's statistics alone do not show that, because
// a busy host also retransmits, and a slow machine acknowledges late whatever its load is.
type congestion struct {
	nextCheckTime time.Duration
	// These count the writes since the last check.
	timelyCount, lostCount int
	lossyCheckCount        int
	// lossTime is that of the last check with lost writes.
	lossTime time.Duration
	// targetDelay is valid until targetEndTime. It applies only while the limit is not suspended.
	targetDelay, targetEndTime time.Duration
}

// isLost reports whether a write has failed after waiting for an answer, or has come close to its timeout.
func isLost(delay time.Duration, isDecided bool) bool {
	return !isDecided && delay >= minQueueDelay || delay > maxBurstDelay
}

// tryStartNetworkCheck counts a finished write, and reports whether the caller must call checkNetwork.
func (a *AdmissionController) tryStartNetworkCheck(now, delay time.Duration, isDecided bool) bool {
	c := &a.congestion
	if isLost(delay, isDecided) {
		c.lostCount++
	} else if isDecided {
		c.timelyCount++
	}
	if a.network == nil || now < c.nextCheckTime || c.timelyCount+c.lostCount == 0 {
		return false
	}
	c.lossyCheckCount++
	hasLoss := c.lostCount > 0 && (c.lostCount*lossDivisor > c.timelyCount+c.lostCount || now < c.targetEndTime)
	if !hasLoss && int64(now) >= a.yieldEndTime.Load() {
		c.lossyCheckCount = 0
	} else {
		c.lossTime = now
	}
	c.nextCheckTime, c.timelyCount, c.lostCount = now+networkCheckInterval, 0, 0
	return c.lossyCheckCount > 0 || now < c.targetEndTime
}

// checkNetwork makes system calls, so the caller must not hold the mutex.
func (a *AdmissionController) checkNetwork(now time.Duration) {
	isCongested := a.network.IsCongested()
	a.mutex.Lock()
	hadTarget := now < a.congestion.targetEndTime
	a.updateNetworkTarget(now, isCongested)
	isLimited, hasDelayedWrite := a.isNetworkLimited(now), now < a.delayEndTime
	a.mutex.Unlock()
	if hadTarget && !isLimited {
		a.network.CoalesceWrites(0)
	} else if isLimited && hasDelayedWrite {
		a.network.CoalesceWrites(saturationRetention)
	}
}

func (a *AdmissionController) updateNetworkTarget(now time.Duration, isCongested bool) {
	c := &a.congestion
	hasTarget, isLossy := now < c.targetEndTime, isCongested && c.lossyCheckCount > 0
	switch {
	case isCongested && !hasTarget && c.lossyCheckCount >= lossyCheckThreshold:
		c.targetDelay = min(a.node.lastDelay, maxBurstDelay) / 2
	case !hasTarget:
		return
	case isLossy:
		c.targetDelay /= 2
	default:
		c.targetDelay += c.targetDelay / recoveryDivisor
	}
	c.targetDelay = min(max(c.targetDelay, a.node.baseDelay+max(a.node.baseDelay/2, minQueueDelay)), maxBurstDelay)
	if c.targetDelay < maxBurstDelay {
		c.targetEndTime = now + networkLimitRetention
	}
	switch {
	case !isCongested && now-c.lossTime >= limitTimeout:
		a.networkLimitEndTime.Store(0)
	case isLossy || a.isNetworkLimited(now):
		a.networkLimitEndTime.Store(int64(c.targetEndTime))
	}
}
