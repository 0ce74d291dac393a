package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

// point is a moment at which a fault can strike: the arrival of a barrier.Kind, or one of these.
type point int

const (
	pointPin point = point(barrier.KindBatch) + 1 + iota
	pointStage
	pointPublish
	pointInstall
	pointRestorePlan
	pointRestoreInstall
	pointRestoreFence
	pointRestoreSnapshot
	pointRestoreLocate
	pointRestoreSalvage
	pointRestoreSwitch
	pointRestoreEnd
)

type faultState struct {
	isChaotic bool
	// onPoint, if set, is called whenever a process reaches a point.
	onPoint func(reached point, p *process)
	// endTime is when the last fault so far is undone.
	endTime time.Duration
	// slowSyncEndTime is when the last slowed sync returns, which can be seconds after endTime.
	slowSyncEndTime time.Duration
	// isBounded is set while at most one node is faulty, so that the time bounds apply.
	isBounded bool
	// faulted node is that node. Its shards must take writes again from recoveryTime on.
	faultedNode   *node
	faultedGroups []base.GroupID
	recoveryTime  time.Duration
	// slowNode, if set, sends its barrier messages slowDelay late.
	slowNode  *node
	slowDelay time.Duration
	// deafNode, if set, receives no barrier message before deafUntil.
	deafNode  *node
	deafUntil time.Duration
}

func (s *simulation) reachPoint(reached point, p *process) {
	if s.faults.onPoint != nil && !p.isDead {
		s.faults.onPoint(reached, p)
	}
}

// schedulePoint is reachPoint for a task, which a fault cannot interrupt. The fault follows shortly.
func (p *process) schedulePoint(reached point) {
	if s := p.simulation; s.faults.onPoint != nil {
		s.schedule(s.drawDuration(0, 3*time.Millisecond), func() { s.reachPoint(reached, p) })
	}
}

func (s *simulation) runScenario() {
	switch draw := s.random.IntN(11); {
	case s.restores != nil:
		s.restores.runRestores()
	case draw < 3:
		s.runSingleFault()
	case draw < 4:
		s.runRollback()
	case draw < 5:
		s.runSlowMember()
	default:
		s.runChaos()
	}
	s.endFaults()
}

// endFaults stops injecting faults, and waits until all are undone.
func (s *simulation) endFaults() {
	s.faults.onPoint, s.faults.isChaotic = nil, false
	s.runFor(max(s.faults.endTime-s.now, 0))
}

func (s *simulation) scheduleUndo(delay time.Duration, undo func()) {
	s.FaultCount++
	s.faults.endTime = max(s.faults.endTime, s.now+delay)
	s.schedule(delay, undo)
}

// runSingleFault takes snapshots while one node is killed, frozen or cut off for 2 s, starting in
// some phase of an attempt. The workload then checks the bounds of P4, P10 and failover.
func (s *simulation) runSingleFault() {
	const duration = 2 * time.Second
	s.runFor(time.Second)
	s.faults.isBounded = true
	trigger := []point{
		point(barrier.KindPrepare), point(barrier.KindProbe), point(barrier.KindAcquire), point(barrier.KindHeld),
		point(barrier.KindCut), pointPin, point(barrier.KindValidated), point(barrier.KindExport), pointStage, pointPublish,
	}[s.random.IntN(10)]
	s.faults.onPoint = func(reached point, p *process) {
		if reached != trigger {
			return
		}
		s.faults.onPoint, s.faults.faultedNode, s.faults.recoveryTime = nil, p.node, s.now+1500*time.Millisecond
		for _, leadership := range p.listLeaderships(firstGeneration) {
			s.faults.faultedGroups = append(s.faults.faultedGroups, base.NewGroupID(firstGeneration, leadership.Shard))
		}
		switch s.random.IntN(3) {
		case 0:
			s.faults.recoveryTime = s.now + 500*time.Millisecond
			s.crashNode(p.node, true, duration)
		case 1:
			s.freezeNode(p.node, duration)
		default:
			s.degradeLinks(p.node, s.random.IntN(3), duration, linkState{lossPercent: 100})
		}
		s.schedule(duration-maxWriteDelay, func() { s.faults.isBounded = false })
	}
	s.requestSnapshot()
	s.runUntil(recoveryTimeout, "the snapshot request to end", s.requests.isIdle)
	s.runFor(max(s.faults.endTime-s.now, 0))
	s.faults.isBounded = false
}

// runRollback restarts a node on an old copy of its disk, which must be detected.
func (s *simulation) runRollback() {
	n := s.getNode(s.placement.groups[1].target.Voters[s.random.IntN(replicaCount)].Node())
	s.runFor(s.drawDuration(0, time.Second))
	saved := n.disk.clone()
	saved.dropUnflushed()
	// The copy is outdated only once the node has logged something more.
	savedSequence := n.process.core.GetLogSequence()
	s.runUntil(recoveryTimeout, "a log write", func() bool { return n.process.core.GetLogSequence() > savedSequence })
	s.runFor(s.drawDuration(time.Second, 2*time.Second))
	s.FaultCount++
	n.process.kill(s.drawChance(50))
	n.disk, n.isRolledBack = saved, true
	s.runFor(s.drawDuration(0, time.Second))
	s.startProcess(n)
	s.runUntil(time.Second, "the outdated disk to be detected", func() bool { return n.isRetired })
}

func (s *simulation) runChaos() {
	s.startLifecycle()
	s.faults.isChaotic = true
	pointPercent, meanGap := s.random.IntN(12), s.drawDuration(100*time.Millisecond, 2*time.Second)
	s.faults.onPoint = func(_ point, p *process) {
		if s.drawChance(pointPercent) {
			s.injectFault(p.node)
		}
	}
	for end := s.now + 8*time.Second; s.now < end && s.err == nil; {
		if s.requests.isIdle() || s.drawChance(5) {
			s.requestSnapshot()
		}
		s.injectFault(s.nodes[s.random.IntN(len(s.nodes))])
		s.runFor(s.drawDuration(0, 2*meanGap))
	}
}

func (s *simulation) injectFault(n *node) {
	duration := s.drawDuration(0, []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second}[s.random.IntN(3)])
	g := s.placement.groups[s.random.IntN(len(s.placement.groups))]
	kind := s.random.IntN(20)
	s.log(func() string { return fmt.Sprintf("fault %d on node %d for %v", kind, n.id, duration) })
	switch kind {
	case 0, 1, 2:
		s.crashNode(n, s.drawChance(50), duration)
	case 3:
		s.crashAllNodes(duration)
	case 4, 5, 6:
		s.freezeNode(n, duration)
	case 7, 8:
		s.degradeLinks(n, s.random.IntN(3), duration, linkState{lossPercent: 100})
	case 9:
		s.cutLink(n.id, s.nodes[s.random.IntN(len(s.nodes))].id, duration)
	case 10:
		s.degradeLinks(n, 2, duration, linkState{lossPercent: s.random.IntN(50), extraDelay: s.drawDuration(0, 100*time.Millisecond)})
	case 11:
		n.syncDelay = s.drawDuration(0, duration)
		s.scheduleUndo(duration, func() { n.syncDelay = 0 })
	case 12:
		n.applyDelay = s.drawDuration(0, duration/4)
		s.scheduleUndo(duration, func() { n.applyDelay = 0 })
	case 13:
		n.clockOffset, s.lifecycle.wasClockStepped = s.drawDuration(-5*time.Hour, 5*time.Hour), true
	case 14:
		n.isDiskFull = true
		s.scheduleUndo(duration, func() { n.isDiskFull = false })
	case 15:
		*[]*time.Duration{&s.repository.fullUntil, &s.repository.hungUntil}[s.random.IntN(2)] = s.now + duration
		s.scheduleUndo(duration, func() {})
	case 16:
		s.setTarget(g, g.target.Voters)
	case 17:
		s.wipeNode(n)
	default:
		s.moveReplica(g, s.random.IntN(len(g.target.Voters)))
	}
}

// wipeNode loses the disk of n, unless a group, live or staged, might not survive that.
func (s *simulation) wipeNode(n *node) {
	if s.restores != nil && s.restores.getRunningOperation() != nil && s.restores.getRunningOperation().ReplicaCount < replicaCount {
		return
	}
	if s.areTargetsReached() && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.isRetired }) &&
		!slices.ContainsFunc(s.placement.groups, func(g *groupPlacement) bool { return len(g.target.Voters) < replicaCount }) {
		s.FaultCount++
		s.retireNode(n)
	}
}

func (s *simulation) crashNode(n *node, isAnnounced bool, duration time.Duration) {
	if n.process != nil {
		n.process.kill(isAnnounced)
		s.scheduleUndo(duration, func() { s.startProcess(n) })
	}
}

func (s *simulation) crashAllNodes(maxDuration time.Duration) {
	for _, n := range s.nodes {
		s.crashNode(n, false, s.drawDuration(0, maxDuration))
	}
}

// isolateNode cuts the links between n and all nodes outside side.
func (s *simulation) isolateNode(n *node, side []*node, duration time.Duration) {
	for _, other := range s.nodes {
		if !slices.Contains(side, other) {
			s.cutLink(n.id, other.id, duration)
			s.cutLink(other.id, n.id, duration)
		}
	}
}

func (s *simulation) cutLink(from, to base.NodeID, duration time.Duration) {
	state := s.network.getLink(from, to)
	state.lossPercent = 100
	s.scheduleUndo(duration, func() { state.lossPercent = 0 })
}

func (s *simulation) freezeNode(n *node, duration time.Duration) {
	if n.process != nil {
		n.process.freeze(duration)
		s.scheduleUndo(duration, func() {})
	}
}

// degradeLinks affects what n sends (direction 0), what it receives (1), or both (2).
func (s *simulation) degradeLinks(n *node, direction int, duration time.Duration, condition linkState) {
	s.log(func() string { return fmt.Sprintf("links of node %d in direction %d: %+v", n.id, direction, condition) })
	var states []*linkState
	for _, other := range s.nodes {
		if other != n && direction != 1 {
			states = append(states, s.network.getLink(n.id, other.id))
		}
		if other != n && direction != 0 {
			states = append(states, s.network.getLink(other.id, n.id))
		}
	}
	apply := func(condition linkState) {
		for _, state := range states {
			state.lossPercent, state.extraDelay = condition.lossPercent, condition.extraDelay
		}
	}
	apply(condition)
	s.scheduleUndo(duration, func() { apply(linkState{}) })
}

// isExpectedToServe reports whether a request sent now to p for group must succeed in bounded time.
// The caller asks again at the deadline, because the fault may start in between.
func (s *simulation) isExpectedToServe(p *process, group base.GroupID, sendTime time.Duration) bool {
	f := &s.faults
	return f.isBounded && (p == nil || p.node != f.faultedNode || sendTime >= f.recoveryTime) &&
		(sendTime >= f.recoveryTime || !slices.Contains(f.faultedGroups, group))
}
