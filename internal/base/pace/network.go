package pace

import "time"

const (
	networkCheckInterval = 150 * time.Millisecond
	// The network is the bottleneck if TCP shows congestion, and more than 1/lossDivisor of the writes are
	// lost in lossyCheckThreshold checks in a row. A pause or the failure of a node loses them only once.
	lossDivisor, lossyCheckThreshold = 10, 2
	// Each check without such a loss raises the target delay by 1/recoveryDivisor, which doubles it in 3 s.
	recoveryDivisor = 20
	// networkLimitRetention is how long the network counts as the bottleneck after its target was last below maxBurstDelay.
	// One saturated peer loses too few of the writes to start that again.
	networkLimitRetention = 5 * time.Second
	// retransmissionTimeout is the shortest one of TCP.
	retransmissionTimeout = 200 * time.Millisecond
)

// Network is what an AdmissionController needs of the links to other nodes.
type Network interface {
	// IsCongested reports whether TCP has recently lost or queued packets.
	IsCongested() bool
	// CoalesceWrites makes the node send fewer and larger packets for duration.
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
	// targetDelay is valid while the network is the bottleneck.
	targetDelay time.Duration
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
	hasLoss := c.lostCount > 0 && (c.lostCount*lossDivisor > c.timelyCount+c.lostCount || a.isNetworkLimited(now))
	if !hasLoss && int64(now) >= a.yieldEndTime.Load() {
		c.lossyCheckCount = 0
	}
	c.nextCheckTime, c.timelyCount, c.lostCount = now+networkCheckInterval, 0, 0
	return c.lossyCheckCount > 0 || a.isNetworkLimited(now)
}

// checkNetwork makes system calls, so the caller must not hold the mutex.
func (a *AdmissionController) checkNetwork(now time.Duration) {
	isCongested := a.network.IsCongested()
	a.mutex.Lock()
	a.updateNetworkTarget(now, isCongested)
	lacksPackets := a.isNetworkLimited(now) && now < a.delayEndTime
	a.mutex.Unlock()
	if lacksPackets {
		a.network.CoalesceWrites(saturationRetention)
	}
}

func (a *AdmissionController) updateNetworkTarget(now time.Duration, isCongested bool) {
	c, isLimited := &a.congestion, a.isNetworkLimited(now)
	switch {
	case isCongested && !isLimited && c.lossyCheckCount >= lossyCheckThreshold:
		c.targetDelay = min(a.node.lastDelay, maxBurstDelay) / 2
	case !isLimited:
		return
	case isCongested && c.lossyCheckCount > 0:
		c.targetDelay /= 2
	default:
		c.targetDelay += c.targetDelay / recoveryDivisor
	}
	c.targetDelay = min(max(c.targetDelay, a.node.baseDelay+max(a.node.baseDelay/2, minQueueDelay)), maxBurstDelay)
	if c.targetDelay < maxBurstDelay {
		a.networkLimitEndTime.Store(int64(now + networkLimitRetention))
	}
}
