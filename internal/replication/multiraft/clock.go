package multiraft

import (
	"math"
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
	// clockQueryGroup exists nowhere, so every release echoes an itemLeaderQuery for it as an itemResignation.
	clockQueryGroup base.GroupID = math.MaxUint64
)

// clockEstimate follows the local clock. An offset of 0 is unknown.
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

// peerClock bounds the offset of a peer. A batch proves only a lower bound, because it may have been
// delayed. The echo of a query also proves an upper one. An offset of 0 is unknown.
type peerClock struct {
	lowerBound, upperBound int64
	// highestSample is that of the current tick. reportedOffset is the estimate at the last change.
	highestSample, reportedOffset int64
}

// getOffset returns localOffset if the two clocks may be equal, and otherwise the lower bound.
func (c *peerClock) getOffset(localOffset int64) int64 {
	if c.lowerBound < localOffset && localOffset <= c.upperBound {
		return localOffset
	}
	return c.lowerBound
}

func (t *peerTable) addClockSample(p *peer, wallMillis int64) {
	clock, sample := &p.clock, wallMillis-t.core.now.Milliseconds()
	if !p.isHeard {
		clock.lowerBound = min(clock.lowerBound, t.localClock.offset) // A clock that was ahead may have been corrected.
	}
	if sample > clock.upperBound {
		clock.upperBound = 0
	}
	clock.lowerBound, clock.highestSample = max(clock.lowerBound, sample), max(clock.highestSample, sample)
}

// handleClockEcho handles the echo of a query, in a batch that was sent at the peer's wallMillis.
func (t *peerTable) handleClockEcho(p *peer, echo signal, wallMillis int64) {
	if int64(echo.term) != t.localClock.offset {
		return // The query may be that of an earlier process.
	}
	clock, upperBound := &p.clock, wallMillis-int64(echo.round)+clockResolutionMillis
	if upperBound < clock.lowerBound {
		clock.lowerBound = wallMillis - t.core.now.Milliseconds()
	}
	if clock.upperBound == 0 || upperBound < clock.upperBound {
		clock.upperBound = upperBound
	}
}

// updatePeerClock ends a tick, and reports whether the offset of p changed. If p seems to be behind,
// a query finds out whether its clock or the network is the cause.
func (t *peerTable) updatePeerClock(p *peer) bool {
	clock, localOffset := &p.clock, t.localClock.offset
	mayEqualLocal := clock.upperBound == 0 || localOffset <= clock.upperBound
	if clock.highestSample != 0 && (clock.highestSample < clock.lowerBound-clockResolutionMillis || (mayEqualLocal && clock.lowerBound < localOffset-clockToleranceMillis)) {
		t.sendSignal(base.NewReplicaID(0, p.id), signal{kind: itemLeaderQuery, group: clockQueryGroup, term: uint64(localOffset), round: uint64(t.core.now.Milliseconds())})
	}
	clock.highestSample = 0
	offset := clock.getOffset(localOffset)
	if isWithin(offset, clock.reportedOffset, clockResolutionMillis) {
		return false
	}
	clock.reportedOffset = offset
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
		return p.clock.getOffset(t.localClock.offset)
	}
	return 0
}

// updateClockEstimates reports whether the offset of any node changed.
func (t *peerTable) updateClockEstimates() bool {
	t.localClock.addSample(t.core.Environment.GetWallTime().UnixMilli(), t.core.Environment.GetElapsed())
	hasChanged := t.localClock.update()
	for _, p := range t.orderedPeers {
		hasChanged = t.updatePeerClock(p) || hasChanged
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
