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
// Only recent batches are such a proof, and a sole voter is no majority unless the replication factor is 1.
// Clocks are kept as offsets in milliseconds from the local monotonic time.

const (
	// clockToleranceMillis is how far the local clock may be from a group's time and still be used,
	// since it is free of network delay.
	clockToleranceMillis = 50
	// clockResolutionMillis is the change of an offset that causes the groups' times to be recomputed.
	clockResolutionMillis = 25
	// maxIgnoredLagMillis is the distance between two bounds that their resolution and a short round trip explain.
	maxIgnoredLagMillis = clockToleranceMillis + clockResolutionMillis
	// maxAgreementMillis is the distance between the bounds of a majority up to which its clocks agree.
	maxAgreementMillis = 1000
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
type clockBounds struct {
	lowerBound, upperBound int64
	// unconfirmedMillis is how far the recent samples are below lowerBound. Either they were delayed, or the
	// clock was set back and both bounds are too high by that much.
	unconfirmedMillis int64
}

// selectNearest returns the value nearest to offset that bound, which is one of b, may have by now. So the
// unconfirmed part of a bound can keep an offset from moving back, but cannot move it forward.
func (b clockBounds) selectNearest(bound, offset int64) int64 {
	return min(max(offset, bound-b.unconfirmedMillis), bound)
}

// peerClock bounds the offset of a peer. A batch proves only a lower bound, because it may have been
// delayed. The echo of a query also proves an upper one.
type peerClock struct {
	clockBounds
	// highestSample is that of the current tick, and previousSample that of the last tick that had any.
	highestSample, previousSample int64
	// reported has the bounds at the last change.
	reported clockBounds
}

func (t *peerTable) addClockSample(p *peer, wallMillis int64) {
	clock, sample := &p.clock, wallMillis-t.core.now.Milliseconds()
	if !p.isHeard {
		clock.highestSample, clock.previousSample = 0, 0
	}
	if sample > clock.upperBound {
		clock.upperBound = 0
	}
	clock.lowerBound, clock.highestSample = max(clock.lowerBound, sample), max(clock.highestSample, sample)
	clock.updateUnconfirmedMillis()
}

func (c *peerClock) updateUnconfirmedMillis() {
	if c.unconfirmedMillis = c.lowerBound - max(c.highestSample, c.previousSample); c.unconfirmedMillis <= clockResolutionMillis {
		c.unconfirmedMillis = 0
	}
}

// handleClockEcho handles the echo of a query, in a batch that was sent at the peer's wallMillis.
func (t *peerTable) handleClockEcho(p *peer, echo signal, wallMillis int64) {
	if int64(echo.term) != t.localClock.offset {
		return // The query may be that of an earlier process.
	}
	clock, upperBound := &p.clock, wallMillis-int64(echo.round)+clockResolutionMillis
	if upperBound < clock.lowerBound {
		clock.lowerBound, clock.unconfirmedMillis = wallMillis-t.core.now.Milliseconds(), 0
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
	clock.highestSample, clock.previousSample = 0, cmp.Or(clock.highestSample, clock.previousSample)
	clock.updateUnconfirmedMillis()
	if isWithin(clock.lowerBound, clock.reported.lowerBound, clockResolutionMillis) && isWithin(clock.upperBound, clock.reported.upperBound, clockResolutionMillis) &&
		isWithin(clock.unconfirmedMillis, clock.reported.unconfirmedMillis, clockResolutionMillis) {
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
	// isLocalOnly is set if the group should have other voters, and this process has heard no other clock.
	isLocalOnly atomic.Bool
	// neighborOffset is that of the neighborClock, or 0 unless a majority of its nodes agrees.
	neighborOffset atomic.Int64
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
	previous, previousUpper := g.offset.Load(), cmp.Or(g.upperOffset.Load(), math.MaxInt64)
	offset := moveOffset(previous, members, func(id base.ReplicaID) int64 {
		bounds := getBounds(id)
		return bounds.selectNearest(bounds.lowerBound, previous)
	})
	if offset == 0 {
		return
	}
	g.upperOffset.Store(moveOffset(previousUpper, members, func(id base.ReplicaID) int64 {
		bounds := getBounds(id)
		return bounds.selectNearest(max(bounds.lowerBound, bounds.upperBound), previousUpper)
	}))
	g.offset.Store(offset)
}

// updateClock recomputes the time of the group. The sole voter of a re-formed group takes it from the neighborClock.
func (r *replica) updateClock() {
	lacksVoters := len(r.membership.voters) == 1 && !r.target.IsUnreplicated
	r.clock.isLocalOnly.Store(lacksVoters && !r.core.neighborClock.hasHeardPeer)
	r.clock.neighborOffset.Store(r.core.neighborClock.getAgreedOffset())
	if !lacksVoters {
		r.clock.update(&r.membership, r.core.getClockOffset)
		return
	}
	r.clock.upperOffset.Store(r.core.neighborClock.upperOffset.Load())
	r.clock.offset.Store(r.core.neighborClock.offset.Load())
}

// neighborClock is the time of a majority of this node and the peers that it hears. The local clock alone sets it only
// until the first peer is heard, so it continues with the monotonic time after the loss of all peers.
type neighborClock struct {
	groupClock
	hasHeardPeer bool
}

// getAgreedOffset returns 0 unless a majority of at least two nodes agrees.
func (c *neighborClock) getAgreedOffset() int64 {
	if offset := c.offset.Load(); c.hasHeardPeer && isWithin(offset, c.upperOffset.Load(), maxAgreementMillis) {
		return offset
	}
	return 0
}

func (t *peerTable) updateNeighborClock() {
	nodes := []base.ReplicaID{base.NewReplicaID(0, t.core.Node)}
	for _, p := range t.orderedPeers {
		if p.isHeard {
			nodes = append(nodes, base.NewReplicaID(0, p.id))
		}
	}
	clock := &t.neighborClock
	if !clock.hasHeardPeer {
		*clock = neighborClock{hasHeardPeer: len(nodes) > 1}
	} else if len(nodes) == 1 {
		return
	}
	clock.update(&membership{voters: nodes, incoming: nodes}, t.getClockOffset)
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
		return clockBounds{lowerBound: t.localClock.offset, upperBound: t.localClock.offset}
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
	if hasChanged {
		t.updateNeighborClock()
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

// GetNeighborTime returns the time on which most of the nodes that this one hears agree, voters of group or not. It
// is zero without such a majority, or without a replica of group. It takes no lock.
func (h *Host) GetNeighborTime(group base.GroupID) time.Time {
	if hosted := h.replicas.get(group); hosted != nil {
		if clock := hosted.status.Load().clock; clock != nil {
			if offset := clock.neighborOffset.Load(); offset != 0 {
				return time.UnixMilli(time.Since(h.startTime).Milliseconds() + offset)
			}
		}
	}
	return time.Time{}
}

// IsTimeLocalOnly reports whether the time of a re-formed group is that of the local clock alone, because this
// process has heard no other. It takes no lock.
func (h *Host) IsTimeLocalOnly(group base.GroupID) bool {
	if hosted := h.replicas.get(group); hosted != nil {
		clock := hosted.status.Load().clock
		return clock != nil && clock.isLocalOnly.Load()
	}
	return false
}
