package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// Each batch carries its sender's wall clock, and a group's time is one that a majority of its
// voters vouches for. Clocks are kept as offsets in milliseconds from the local monotonic time.

const (
	// clockToleranceMillis is how far the local clock may be from a group's time and still be used,
	// since it is free of network delay.
	clockToleranceMillis = 250
	// clockResolutionMillis is the change of an offset that causes the groups' times to be recomputed.
	clockResolutionMillis = 25
)

// clockEstimate follows the clock of one node. An offset of 0 is unknown.
type clockEstimate struct {
	offset int64
	// Delay only lowers a sample, so the estimate is the highest one of the last two ticks that had any.
	highestSample, previousSample int64
}

func (e *clockEstimate) addSample(wallMillis int64, now time.Duration) {
	e.highestSample = max(e.highestSample, wallMillis-now.Milliseconds())
}

// update ends a tick, and reports whether offset changed.
func (e *clockEstimate) update() bool {
	if e.highestSample == 0 {
		return false
	}
	offset := max(e.highestSample, e.previousSample)
	e.highestSample, e.previousSample = 0, e.highestSample
	if isWithin(offset, e.offset, clockResolutionMillis) {
		return false
	}
	e.offset = offset
	return true
}

func isWithin(left, right, tolerance int64) bool { return max(left-right, right-left) <= tolerance }

// groupClock is the time of one group. It may be read concurrently with the Core.
type groupClock struct{ offset atomic.Int64 }

func (g *groupClock) read(now time.Duration, wallTime time.Time) (millis int64, isKnown bool) {
	if g == nil || g.offset.Load() == 0 {
		return 0, false
	}
	millis = now.Milliseconds() + g.offset.Load()
	if isWithin(wallTime.UnixMilli(), millis, clockToleranceMillis) {
		return wallTime.UnixMilli(), true
	}
	return millis, true
}

// update moves the clock only as far as a quorum of voters demands: forward to the latest time that
// a quorum has reached, or back to the earliest that a quorum has not passed.
func (g *groupClock) update(members *membership, getOffset func(base.ReplicaID) int64) {
	offset := g.offset.Load()
	for _, voter := range members.voters {
		candidate := getOffset(voter)
		isDemanded := func(id base.ReplicaID) bool {
			other := getOffset(id)
			return other != 0 && (other == candidate || other > candidate == (candidate > offset))
		}
		if candidate != 0 && members.hasQuorum(isDemanded) {
			offset = candidate
		}
	}
	g.offset.Store(offset)
}

func (t *peerTable) getClockOffset(id base.ReplicaID) int64 {
	if id.Node() == t.core.Node {
		return t.localClock.offset
	}
	if p := t.peers[id.Node()]; p != nil && p.isHeard {
		return p.clock.offset
	}
	return 0
}

// updateClockEstimates reports whether the offset of any node changed.
func (t *peerTable) updateClockEstimates() bool {
	t.localClock.addSample(t.core.Environment.GetWallTime().UnixMilli(), t.core.Environment.GetElapsed())
	hasChanged := t.localClock.update()
	for _, p := range t.orderedPeers {
		hasChanged = p.clock.update() || hasChanged
	}
	return hasChanged
}

// GetTimeMillis returns the time of group in Unix milliseconds, which no minority of its voters'
// clocks can move. It is known once the local replica has heard a quorum, and so on every leader.
func (c *Core) GetTimeMillis(group base.GroupID) (millis int64, isKnown bool) {
	if r := c.replicas[group]; r != nil {
		return r.clock.read(c.Environment.GetElapsed(), c.Environment.GetWallTime())
	}
	return 0, false
}

// GetTimeMillis is Core.GetTimeMillis. It takes no lock.
func (h *Host) GetTimeMillis(group base.GroupID) (millis int64, isKnown bool) {
	if hosted := h.replicas.get(group); hosted != nil {
		return hosted.status.Load().clock.read(time.Since(h.startTime), fault.Now())
	}
	return 0, false
}
