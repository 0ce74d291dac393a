package multiraft

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// Each batch carries its sender's wall clock, and a group's time is one that a majority of its
// voters is proven to have reached. Network delay can make it lag but never lead, and the group knows a bound of that lag.
// Clocks are kept as offsets in milliseconds from the local monotonic time.

const (
	// clockToleranceMillis is how far the local clock may be from a group's time and still be used,
	// since it is free of network delay.
	clockToleranceMillis = 50
	// clockResolutionMillis is the change of an offset that causes the groups' times to be recomputed.
	clockResolutionMillis = 25
	// maxIgnoredLagMillis is the distance between two bounds that their resolution and a short round trip explain.
	maxIgnoredLagMillis = clockToleranceMillis + clockResolutionMillis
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

// clockBounds bounds the offset of a node. A bound of 0 is unknown.
type clockBounds struct{ lowerBound, upperBound int64 }

// peerClock bounds the offset of a peer. A batch proves only a lower bound, because it may have been
// delayed. The echo of a query also proves an upper one.
type peerClock struct {
	clockBounds
	// highestSample is that of the current tick.
	highestSample int64
	// reported has the bounds at the last change.
	reported clockBounds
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

// updatePeerClock ends a tick, and reports whether the bounds of p changed. If they are far apart, or
// p seems to have fallen behind, a query finds out whether its clock or the network is the cause.
func (t *peerTable) updatePeerClock(p *peer) bool {
	clock := &p.clock
	if clock.highestSample != 0 && (clock.highestSample < clock.lowerBound-clockResolutionMillis || !isWithin(clock.lowerBound, clock.upperBound, clockToleranceMillis)) {
		t.sendSignal(base.NewReplicaID(0, p.id), signal{kind: itemLeaderQuery, group: clockQueryGroup, term: uint64(t.localClock.offset), round: uint64(t.core.now.Milliseconds())})
	}
	clock.highestSample = 0
	if isWithin(clock.lowerBound, clock.reported.lowerBound, clockResolutionMillis) && isWithin(clock.upperBound, clock.reported.upperBound, clockResolutionMillis) {
		return false
	}
	clock.reported = clock.clockBounds
	return true
}

func isWithin(left, right, tolerance int64) bool { return max(left-right, right-left) <= tolerance }

// groupClock is the time of one group. It may be read concurrently with the Core.
type groupClock struct {
	// offset follows the voters' lower bounds, and upperOffset their upper bounds.
	offset, upperOffset atomic.Int64
}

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

// readMaxLag returns how far the result of read may be behind a correct clock.
func (g *groupClock) readMaxLag(now time.Duration, wallTime time.Time) (lagMillis int64) {
	millis, isKnown := g.read(now, wallTime)
	if !isKnown {
		return 0
	}
	if lagMillis = now.Milliseconds() + g.upperOffset.Load() - millis; lagMillis <= maxIgnoredLagMillis {
		return 0
	}
	return lagMillis
}

func (g *groupClock) update(members *membership, getBounds func(base.ReplicaID) clockBounds) {
	offset := moveOffset(g.offset.Load(), members, func(id base.ReplicaID) int64 { return getBounds(id).lowerBound })
	if offset == 0 {
		return
	}
	g.upperOffset.Store(moveOffset(cmp.Or(g.upperOffset.Load(), math.MaxInt64), members, func(id base.ReplicaID) int64 {
		bounds := getBounds(id)
		return max(bounds.lowerBound, bounds.upperBound)
	}))
	g.offset.Store(offset)
}

// moveOffset moves offset only as far as a quorum of voters demands: forward to the latest time that
// a quorum has reached, or back to the earliest that a quorum has not passed.
func moveOffset(offset int64, members *membership, getOffset func(base.ReplicaID) int64) int64 {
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
	return offset
}

func (t *peerTable) getClockOffset(id base.ReplicaID) clockBounds {
	if id.Node() == t.core.Node {
		return clockBounds{t.localClock.offset, t.localClock.offset}
	}
	if p := t.peers[id.Node()]; p != nil && p.isHeard {
		return p.clock.clockBounds
	}
	return clockBounds{}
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

// GetMaxTimeLagMillis returns how far GetTimeMillis may be behind a correct clock, or 0 if that is
// negligible. The time of group can later advance by that much at once. It takes no lock.
func (h *Host) GetMaxTimeLagMillis(group base.GroupID) int64 {
	if hosted := h.replicas.get(group); hosted != nil {
		return hosted.status.Load().clock.readMaxLag(time.Since(h.startTime), fault.Now())
	}
	return 0
}
