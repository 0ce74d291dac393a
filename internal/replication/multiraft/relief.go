package multiraft

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// A node whose delay (node_delay.go) is far above that of a peer passes its leaderships to faster voters, and gets them
// back gradually after it has recovered. No coordinator takes part. journal/relief.md has the measurements.
const (
	// A node is late while its delay is at least minSlowDelay, and slowDelayRatio times that of its fastest peer. The
	// ratio keeps an overload of all nodes from moving anything.
	minSlowDelay   = 20 * time.Millisecond
	slowDelayRatio = 3
	// It becomes slow when its delays over consecutive late ticks add up to slowDelayCount times that threshold. Shared
	// machines often just exceed it for a few ticks.
	slowDelayCount = 6
	// unreportedDelay is assumed for peers before base.FeatureRelief, when only a very slow log is found.
	unreportedDelay = 100 * time.Millisecond
	// A late node becomes slow at once if it leads minUrgentLoad. Otherwise it has few samples and delays few
	// requests, so it waits for idleSlowTime.
	minUrgentLoad = 100 * requestLoad
	idleSlowTime  = 3 * time.Second
	// coordinatorSlowTime is how long a node is slow before the system group leaves it, which aborts a running snapshot.
	// No barrier waits for a sync, so coordinatorSlowDiskTime applies while syncs are most of the delay.
	coordinatorSlowTime     = 1500 * time.Millisecond
	coordinatorSlowDiskTime = 10 * time.Second
	// A node that has relieved the coordinator keeps that role for coordinatorTenure. If the role itself makes a node
	// slow, it would otherwise circle among the voters, and no long command would finish.
	coordinatorTenure = 2 * time.Minute

	// A successor has room while the delay of the leader is at least roomDelayRatio times its own.
	roomDelayRatio = 2
	// A successor that has lately been slow may look fast only because it leads little. It takes one group at a time,
	// unless the delay of the leader is urgentDelayRatio times that at which the leader would be late beside it.
	urgentDelayRatio = 2
	// feedbackTime is how long the delays take to show the effect of a move.
	feedbackTime = 500 * time.Millisecond
	// maxReliefWait bounds how long SuspendChanges postpones a move.
	maxReliefWait = 250 * time.Millisecond

	// The leaders send a slow follower one batch in its delay, within these bounds. It then needs far fewer packets,
	// syncs and wake-ups, which decides whether it keeps up.
	minSlowBatchInterval, maxSlowBatchInterval = 15 * time.Millisecond, 30 * time.Millisecond

	// A slow node recovers after it has kept up for minRecoveryTime. That time doubles, up to maxRecoveryTime, if it
	// becomes slow again within relapseTime of its recovery.
	minRecoveryTime = 5 * time.Second
	maxRecoveryTime = 80 * time.Second
	relapseTime     = time.Minute
	// It then accepts leaderships after each returnIntervalDivisor-th of that time. Each peer returns one for each
	// replicasPerReturn of its replicas, and at least one.
	returnIntervalDivisor = 10
	replicasPerReturn     = 90

	// The load of a group is the bytes that it logs in a second, and requestLoad for each entry and quorum check.
	requestLoad      = 100
	loadTimeConstant = time.Second
	// loadDecayTickCount is the time constant of reliefPolicy.peakLoad, while the node is not slow.
	loadDecayTickCount = 50
)

// reliefState is the part that a node has in relief.
type reliefState uint8

const (
	reliefNone reliefState = iota
	// reliefSlow makes the node pass its leaderships on.
	reliefSlow
	// reliefRecovering and reliefAccepting alternate from the end of reliefSlow until the node leads all groups that
	// prefer it. Only the second one invites leaderships.
	reliefRecovering
	reliefAccepting
	// reliefResting is how a node reports reliefSlow once it has kept up for feedbackTime. Its own leaderships do
	// not return yet, but it can relieve a peer.
	reliefResting
	reliefStateEnd
)

func (s reliefState) isSlow() bool { return s == reliefSlow || s == reliefResting }

// groupLoad is the moving average of the load of one group.
type groupLoad struct{ added, perSecond int64 }

// peerRelief is what a peer has received from this node.
type peerRelief struct {
	// givenLoad is the load of the groups that it has got since giveTime. plannedLoad includes the moves being planned.
	givenLoad, plannedLoad int64
	giveTime               time.Duration
	// While it recovers, it has got returnedCount of its own groups since returnTime.
	returnedCount int
	returnTime    time.Duration
}

// reliefPolicy decides whether this node is slow, and moves its leaderships while it is.
type reliefPolicy struct {
	core *Core
	delayMeter
	tickTime time.Duration
	// state began at stateTime. isSlow mirrors it for readers without a lock.
	state     reliefState
	stateTime time.Duration
	isSlow    atomic.Bool
	// lowestDelay is the minimum since the node last became slow.
	lowestDelay time.Duration
	// keptUpTime is how much longer the node has kept up than not, since it was last late or won a leadership.
	keptUpTime time.Duration
	// The node has been late for lateTickCount ticks, since timelyTime. lateDelaySum adds up their delays.
	timelyTime, lateDelaySum time.Duration
	lateTickCount            int
	// recoveryTime is how long it must keep up. Its last recovery was at recoveredTime, or 0.
	recoveryTime, recoveredTime time.Duration

	// peakLoad is the recent maximum of the load of the shards that the node leads. The load that a slow
	// node still serves understates what it is offered.
	peakLoad int64
	// moveTime is when the node last passed a leadership on.
	moveTime time.Duration
	// tenureEndTime is when the node may pass on the system group that a slow node has given it.
	tenureEndTime time.Duration
	// waitDeadline is when the moves stop waiting for SuspendChanges, or 0 if none waits.
	waitDeadline time.Duration
}

// IsSlow reports whether this node passes its leaderships on, because its delay is far above that of a peer.
func (c *Core) IsSlow() bool { return c.relief.isSlow.Load() }

// IsSlow is that of the Core. It takes no lock.
func (h *Host) IsSlow() bool { return h.core.IsSlow() }

// getPeerDelay returns the delay that p reports.
func (r *reliefPolicy) getPeerDelay(p *peer) time.Duration {
	if p.delay.reportTime == 0 {
		return unreportedDelay
	}
	return p.delay.reported.delay
}

// getBatchInterval returns the least time between two batches to the peer, unless the second is prompt.
func (d *peerDelay) getBatchInterval() time.Duration {
	if !d.reported.state.isSlow() {
		return 0
	}
	return min(max(d.reported.delay, minSlowBatchInterval), maxSlowBatchInterval)
}

// isNodeSlow reports whether the node of id is slow.
func (r *reliefPolicy) isNodeSlow(id base.ReplicaID) bool {
	if id.Node() == r.core.Node {
		return r.state == reliefSlow
	}
	p := r.core.peers[id.Node()]
	return p != nil && p.delay.reported.state.isSlow()
}

// getReportedState returns the state of a delayReport.
func (r *reliefPolicy) getReportedState() reliefState {
	if r.state == reliefSlow && r.keptUpTime >= feedbackTime {
		return reliefResting
	}
	return r.state
}

// computeSlowDelay returns the delay from which a node is late beside a peer with peerDelay.
func computeSlowDelay(peerDelay time.Duration) time.Duration {
	return max(minSlowDelay, slowDelayRatio*peerDelay)
}

// tick runs before the ticks of the replicas.
func (r *reliefPolicy) tick() {
	r.endWindow(r.core.orderedPeers, r.core.now, r.core.now-cmp.Or(r.core.nextTickTime, r.core.now))
	elapsed := r.core.now - r.tickTime
	r.tickTime = r.core.now
	r.updateLoads(elapsed)
	r.updateState(elapsed)
	nodeDelaySeconds.Set(r.getDelay().Seconds())
	if r.state == reliefSlow {
		r.startMoves()
	}
}

func (r *reliefPolicy) updateLoads(elapsed time.Duration) {
	var ledLoad int64
	for _, replica := range r.core.ordered {
		load := &replica.load
		*load = groupLoad{perSecond: int64((float64(load.perSecond)*loadTimeConstant.Seconds() + float64(load.added)) / (loadTimeConstant + elapsed).Seconds())}
		if replica.isLeader() && replica.group != base.SystemGroup {
			ledLoad += replica.getLoad()
		}
	}
	if r.state != reliefSlow {
		r.peakLoad -= r.peakLoad / loadDecayTickCount
	}
	r.peakLoad = max(r.peakLoad, ledLoad)
}

// getLoad is never 0, so that idle groups are spread too.
func (r *replica) getLoad() int64 { return r.load.perSecond + 1 }

func (r *reliefPolicy) updateState(elapsed time.Duration) {
	c, delay := r.core, r.getDelay()
	reference := delay
	for _, p := range c.orderedPeers {
		if p.isUp && p.isNeeded && p.delay.reported.state != reliefSlow {
			reference = min(reference, r.getPeerDelay(p))
		}
	}
	slowDelay := computeSlowDelay(reference)
	r.lateTickCount, r.lateDelaySum = r.lateTickCount+1, r.lateDelaySum+delay
	if delay < slowDelay || fault.KeepsLeaders {
		r.timelyTime, r.lateTickCount, r.lateDelaySum = c.now, 0, 0
	}
	// A node can take more load while it is far from late, or while its load adds little to what its link and its disk need anyway.
	r.lowestDelay = min(r.lowestDelay, delay)
	keepsUp := r.lateTickCount == 0 && delay < max(slowDelay/2, r.lowestDelay+slowDelay/8)
	switch {
	case r.lateTickCount > 0:
		r.keptUpTime = 0
	case keepsUp:
		r.keptUpTime += elapsed
	default:
		r.keptUpTime = max(r.keptUpTime-elapsed, 0)
	}
	// Round trips rise on both sides of a link at once, so the second tick gives the reports of the peers time to arrive.
	isLate := r.lateTickCount >= 2 && r.lateDelaySum >= slowDelayCount*slowDelay || r.lateTickCount > 0 && r.getPauseDelay() >= slowDelay
	switch {
	case r.state != reliefSlow && isLate && (r.peakLoad >= minUrgentLoad || c.isExpired(r.timelyTime, idleSlowTime)):
		r.recoveryTime = min(2*r.recoveryTime, maxRecoveryTime)
		if r.recoveredTime == 0 || c.isExpired(r.recoveredTime, relapseTime) {
			r.recoveryTime = minRecoveryTime
		}
		r.lowestDelay = delay
		r.setState(reliefSlow)
		c.Logger.Warn("this node is much slower than a peer, so it passes its leaderships on",
			"network_delay", r.networkDelay, "sync_duration", r.syncs.median, "pause_delay", r.getPauseDelay(), "peer_delay", reference, "recovery_time", r.recoveryTime)
	case r.state == reliefSlow && r.keptUpTime >= feedbackTime && r.moveTime < r.stateTime && !slices.ContainsFunc(c.ordered, (*replica).awaitsLeadership):
		c.Logger.Info("this node keeps up again, and has kept its leaderships", "delay", delay, "peer_delay", reference, "slow_duration", c.now-r.stateTime)
		r.setState(reliefNone)
	case r.state == reliefSlow && r.keptUpTime >= r.recoveryTime:
		r.recoveredTime, r.keptUpTime = c.now, 0
		c.Logger.Info("this node keeps up again, so its leaderships return", "delay", delay, "peer_delay", reference, "slow_duration", c.now-r.stateTime)
		r.setState(reliefRecovering)
	case r.state == reliefNone || r.state == reliefSlow:
	case !slices.ContainsFunc(c.ordered, (*replica).awaitsLeadership):
		r.setState(reliefNone)
	case keepsUp && r.keptUpTime >= r.recoveryTime/returnIntervalDivisor:
		r.state = reliefAccepting
	default:
		r.state = reliefRecovering
	}
}

// awaitsLeadership reports whether the group prefers this replica, and has another leader.
func (r *replica) awaitsLeadership() bool { return r.target.Leader == r.core.Node && !r.isLeader() }

func (r *reliefPolicy) setState(state reliefState) {
	r.state, r.stateTime, r.waitDeadline = state, r.core.now, 0
	r.isSlow.Store(state == reliefSlow)
	isNodeSlow.Set(0)
	if state == reliefSlow {
		isNodeSlow.Set(1)
	}
}

// reliefMove passes the leadership of a replica to successor.
type reliefMove struct {
	*replica
	successor base.ReplicaID
}

// startMoves starts the moves that the successors have room for, unless they should wait for a barrier.
func (r *reliefPolicy) startMoves() {
	c, moves := r.core, r.planMoves()
	if len(moves) == 0 {
		r.waitDeadline = 0
		return
	}
	if r.waitDeadline = cmp.Or(r.waitDeadline, c.now+maxReliefWait); c.now < min(c.suspendedUntil, r.waitDeadline) {
		return
	}
	r.moveTime, r.waitDeadline = c.now, 0
	for _, p := range c.orderedPeers {
		if p.relief.givenLoad == 0 {
			p.relief.giveTime = c.now
		}
		p.relief.givenLoad = p.relief.plannedLoad
	}
	for _, move := range moves {
		c.Logger.Info("passing a leadership on, because this node is slow", "group", move.group, "successor", move.successor.Node(),
			"load", move.load.perSecond, "delay", r.getDelay(), "successor_delay", r.getPeerDelay(c.getPeer(move.successor.Node())))
		transfersAway.Inc()
		move.leadership.transferAtOnce(move.successor)
	}
}

// transferAtOnce lets successor campaign as soon as it has the entries that are on their way. Raft would first wait for
// their acknowledgement, which a slow node reads late. A successor that has missed some only loses that election.
func (l *leadership) transferAtOnce(successor base.ReplicaID) {
	l.node.TransferLeader(uint64(successor))
	l.processOutput()
	if progress := l.getProgress(successor); l.isLeader() && progress.State == tracker.StateReplicate && progress.Match < l.lastIndex && progress.Next > l.lastIndex {
		l.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(l.id), To: uint64(successor), Term: l.hardState.Term})
	}
}

// planMoves gives each successor at most half of the load that this node had, in each feedbackTime. A group with more than
// that goes last and alone: if it is what overloads this node, the departure of the others may be enough, and it would
// overload any successor.
func (r *reliefPolicy) planMoves() (moves []reliefMove) {
	c := r.core
	for _, p := range c.orderedPeers {
		if c.isExpired(p.relief.giveTime, feedbackTime) {
			p.relief.givenLoad = 0
		}
		p.relief.plannedLoad = p.relief.givenLoad
	}
	var hottest *replica
	for _, replica := range c.ordered {
		switch {
		case !replica.isLeader() || !replica.leadership.canTransfer():
		case replica.group == base.SystemGroup:
			isDue := c.isExpired(r.stateTime, coordinatorSlowDiskTime) || c.isExpired(r.stateTime, coordinatorSlowTime) && 3*r.syncs.median < 2*r.getDelay()
			isDue = isDue && r.lateTickCount > 0 && c.now >= r.tenureEndTime && c.isExpired(replica.leadership.electionTime, coordinatorSlowTime)
			if successor := r.findFastestSuccessor(replica); isDue && successor != 0 {
				moves = append(moves, reliefMove{replica, successor})
			}
		case 2*replica.getLoad() > r.peakLoad:
			hottest = replica
		default:
			if successor := r.reserveSuccessor(replica); successor != 0 {
				moves = append(moves, reliefMove{replica, successor})
			}
		}
	}
	if hottest != nil && len(moves) == 0 && c.isExpired(r.moveTime, feedbackTime) {
		if successor := r.findFastestSuccessor(hottest); successor != 0 {
			moves = append(moves, reliefMove{hottest, successor})
		}
	}
	return moves
}

// observeMessage notices that a slow node passes the system group to this one.
func (r *reliefPolicy) observeMessage(group base.GroupID, message *raftpb.Message) {
	if message.Type == raftpb.MsgTimeoutNow && group == base.SystemGroup && r.isNodeSlow(base.ReplicaID(message.From)) {
		r.tenureEndTime = r.core.now + coordinatorTenure
	}
}

// canTransfer reports whether no change of the leader or of the membership is in progress.
func (l *leadership) canTransfer() bool {
	return l.install == nil && !l.target.IsSuspended && l.log.appliedIndex >= l.changeIndex && !l.membership.isJoint() && l.node.BasicStatus().LeadTransferee == raft.None
}

// listSuccessors returns the voters that may lead the group of leader and have room, in the order of preference.
func (r *reliefPolicy) listSuccessors(leader *replica) (successors []base.ReplicaID) {
	c, voters, delay := r.core, leader.membership.voters, r.getDelay()
	for offset := range voters {
		id := voters[(offset+leader.getSuccessorOffset())%len(voters)]
		isAllowed := leader.isTargeted(id) && !slices.Contains(leader.target.ExcludedLeaders, id.Node())
		if !isAllowed || !leader.leadership.isReady(id) || !c.canLead(id) || !c.isUpWithout(id, flagRebuilding) {
			continue
		}
		if p := c.getPeer(id.Node()); p.delay.reported.state == reliefSlow || 2*delay < minSlowDelay || delay < roomDelayRatio*r.getPeerDelay(p) {
			continue
		}
		if id.Node() == leader.target.Leader {
			successors = slices.Insert(successors, 0, id)
		} else {
			successors = append(successors, id)
		}
	}
	if slices.ContainsFunc(successors, func(id base.ReplicaID) bool { return !r.isNodeSlow(id) }) {
		return slices.DeleteFunc(successors, r.isNodeSlow)
	}
	return successors
}

// takesFullShare reports whether successor may get more than one ordinary group at a time.
func (r *reliefPolicy) takesFullShare(successor base.ReplicaID) bool {
	p := r.core.getPeer(successor.Node())
	return p.delay.reported.state == reliefNone || r.getDelay() >= urgentDelayRatio*computeSlowDelay(r.getPeerDelay(p))
}

// findFastestSuccessor returns the successor for a hot shard or the system group, or 0.
func (r *reliefPolicy) findFastestSuccessor(leader *replica) base.ReplicaID {
	successors := slices.DeleteFunc(r.listSuccessors(leader), func(id base.ReplicaID) bool { return !r.takesFullShare(id) })
	if len(successors) == 0 {
		return 0
	}
	return slices.MinFunc(successors, func(left, right base.ReplicaID) int {
		return cmp.Compare(r.getPeerDelay(r.core.getPeer(left.Node())), r.getPeerDelay(r.core.getPeer(right.Node())))
	})
}

// reserveSuccessor adds the group of leader to the plannedLoad of a successor, and returns that, or 0.
func (r *reliefPolicy) reserveSuccessor(leader *replica) base.ReplicaID {
	for _, id := range r.listSuccessors(leader) {
		if p := r.core.getPeer(id.Node()); p.relief.plannedLoad == 0 || 2*p.relief.plannedLoad < r.peakLoad && r.takesFullShare(id) {
			p.relief.plannedLoad += leader.getLoad()
			return id
		}
	}
	return 0
}

// admitReturn reports whether a group may now pass to its preferred leader, and counts it if so.
func (r *reliefPolicy) admitReturn(group base.GroupID, preferred base.ReplicaID) bool {
	c, p := r.core, r.core.getPeer(preferred.Node())
	if state := p.delay.reported.state; state != reliefAccepting {
		return state == reliefNone
	}
	if c.isExpired(p.relief.returnTime, feedbackTime) {
		p.relief.returnedCount, p.relief.returnTime = 0, c.now
	}
	if p.relief.returnedCount >= max(len(c.ordered)/replicasPerReturn, 1) {
		return false
	}
	p.relief.returnedCount++
	c.Logger.Info("returning a leadership to a node that was slow", "group", group, "successor", p.id, "delay", r.getDelay(), "successor_delay", p.delay.reported.delay)
	transfersBack.Inc()
	return true
}
