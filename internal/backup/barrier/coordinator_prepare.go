package barrier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// prepareTimeout counts from when the members' budgets allow a hold.
	prepareTimeout = time.Second
	// Rounds of discovery are discoveryInterval apart, or discoveryIntervalPerNode for each candidate if that is more.
	discoveryInterval, discoveryIntervalPerNode = 100 * time.Millisecond, 400 * time.Microsecond
	// maxDiscoveryInterval leaves time for two more rounds within prepareTimeout.
	maxDiscoveryInterval = 400 * time.Millisecond
	// leaderSearchInterval separates the questions to the replicas of the shards that have no leader, between two rounds of discovery.
	leaderSearchInterval = 20 * time.Millisecond
	// maxSearchedShardCount bounds the shards of such a question, unless a fiftieth of all is more.
	maxSearchedShardCount = 64
	minProbeInterval      = 20 * time.Millisecond
	// A probe must take at most three quarters of the hold timeout. After slowProbeDelay, that is the longest hold timeout.
	// After anyProbeDelay there is no limit if different nodes have been slow. The cause is then the load, and the holds will remove much of that.
	slowProbeDelay = 150 * time.Millisecond
	anyProbeDelay  = 500 * time.Millisecond
	// maxHoldWait bounds the wait for the members' budgets, which another attempt can use up again.
	maxHoldWait = 1200 * time.Millisecond
)

// prepareState is the state of PREPARE. Rounds of KindPrepare find the leader and the voters of every shard.
// Rounds of KindProbe then wait for a moment at which the leader or a quorum of each answers in time.
type prepareState struct {
	// claims and memberships hold the report with the highest term for shard i+1 at index i.
	claims            []claim
	memberships       []Membership
	claimedShardCount int
	// reportTimes has the time of each candidate's first report.
	reportTimes []Measurement
	// holdTime is when the budgets of all members that have answered allow a hold, of at most holdAllowance.
	holdTime, holdAllowance time.Duration
	// isDiscovering is set during a round of KindPrepare. probe is the last round of KindProbe, or nil.
	isDiscovering bool
	probe         *coverage
	// sets is nil if claims has changed since the last probe.
	sets           *replicaSets
	firstProbeTime time.Duration
	// discoveryTime is when the last round of KindPrepare was sent to all candidates.
	discoveryTime time.Duration
	// slowestRoundTrip is that of the probes.
	slowestRoundTrip time.Duration
	// probeDelays has the longest probe that each leader has delayed beyond the first limit.
	probeDelays map[base.NodeID]time.Duration
	// hasTimelyAnswer is set once another node has answered the first round or a probe within the first limit.
	hasTimelyAnswer bool
}

func (c *Coordinator) startPrepare(now time.Duration) {
	c.startPhase(now, PhasePrepare)
	c.prepareState = prepareState{claims: make([]claim, c.plan.ShardCount), memberships: make([]Membership, c.plan.ShardCount), holdTime: now, holdAllowance: MaxHoldTimeout,
		probeDelays: map[base.NodeID]time.Duration{}}
	c.branches = planBranches(c.plan.Candidates, c.plan.Attempt.Coordinator, c.plan.MaxFlatFanOut)
	c.sendPrepare(now)
}

// startRound repeats the discovery after a probe that left a shard uncovered, because its leader may have changed.
func (c *Coordinator) startRound(now time.Duration) {
	mayRediscover := c.probe == nil || !c.plan.Attempt.IsLegacy
	hasProbeFailed := !c.isDiscovering && !c.probe.isComplete()
	if hasProbeFailed {
		c.recordProbeDelay(now)
	}
	switch {
	case now >= c.holdTime+prepareTimeout:
		c.abort(c.explainPrepareTimeout())
	case c.isDiscovering && c.claimedShardCount < len(c.claims) && c.areReportsArriving(now):
		c.deadline = now + leaderSearchInterval
	case c.isDiscovering && c.claimedShardCount < len(c.claims) && now < c.discoveryTime+c.getDiscoveryInterval():
		c.searchLeaders(now)
	case mayRediscover && (c.claimedShardCount < len(c.claims) || hasProbeFailed):
		c.sendPrepare(now)
	default:
		c.sendProbe(now)
	}
}

// areReportsArriving reports whether a repeated request would only add to the work of a busy coordinator.
func (c *Coordinator) areReportsArriving(now time.Duration) bool {
	count := len(c.reportTimes)
	return count > 0 && now < c.status.Phases[0].StartTime+c.reportTimes[count-1].Duration+leaderSearchInterval/2
}

func (c *Coordinator) getDiscoveryInterval() time.Duration {
	return min(max(discoveryInterval, time.Duration(len(c.members))*discoveryIntervalPerNode), maxDiscoveryInterval)
}

func (c *Coordinator) canSearchLeaders() bool {
	return c.probe == nil && c.plan.ListReplicas != nil && !c.plan.Attempt.IsLegacy
}

func (c *Coordinator) sendPrepare(now time.Duration) {
	c.round++
	if c.plan.Attempt.IsLegacy {
		c.planLegacyDiscovery()
	} else if c.round > 1 {
		c.addDetours()
	}
	c.isDiscovering, c.discoveryTime, c.deadline = true, now, now+c.getDiscoveryInterval()
	if !c.canSearchLeaders() {
		c.sendRequest(c.describePrepare(), nil)
		return
	}
	c.deadline = now + 2*leaderSearchInterval
	isAsked := func(base.NodeID) bool { return true }
	// A move can give a shard a leader that ListReplicas omits, so the later rounds ask every candidate.
	if len(c.reportTimes) > 0 && now < c.status.Phases[0].StartTime+prepareTimeout/2 {
		isReplica := c.findReplicasWithoutLeader()
		isAsked = func(node base.NodeID) bool { return isReplica[node] || c.isSilent(node) }
	}
	c.sendRequestTo(c.describePrepare(), nil, isAsked)
}

func (c *Coordinator) findReplicasWithoutLeader() map[base.NodeID]bool {
	isReplica := map[base.NodeID]bool{}
	for index, current := range c.claims {
		if current.member == nil {
			for _, node := range c.plan.ListReplicas(base.ShardID(index + 1)) {
				isReplica[node] = true
			}
		}
	}
	return isReplica
}

func (c *Coordinator) describePrepare() Message {
	return Message{Kind: KindPrepare, Round: c.round, Generation: c.plan.Generation, HoldTimeout: c.plan.HoldTimeout}
}

// searchLeaders asks again those replicas of the shards without a leader that have reported. In a large cluster some
// leadership is nearly always being handed over, and that takes much less than discoveryInterval.
func (c *Coordinator) searchLeaders(now time.Duration) {
	c.deadline = min(now+leaderSearchInterval, c.discoveryTime+c.getDiscoveryInterval())
	if unclaimedCount := len(c.claims) - c.claimedShardCount; !c.canSearchLeaders() || unclaimedCount > max(len(c.claims)/50, maxSearchedShardCount) {
		return
	}
	isReplica := c.findReplicasWithoutLeader()
	c.round++
	c.sendRequestTo(c.describePrepare(), nil, func(node base.NodeID) bool { return isReplica[node] && !c.isSilent(node) })
}

func (c *Coordinator) sendProbe(now time.Duration) {
	if c.probe == nil {
		c.firstProbeTime = now
		if c.plan.Attempt.IsLegacy {
			c.selectLegacyMembers()
		}
	}
	if c.sets == nil {
		c.sets = groupReplicaSets(c.claims, c.memberships)
		c.pruneDetours()
	}
	c.round++
	c.isDiscovering, c.probe, c.deadline = false, newCoverage(now, c.sets), now+probeTimeout
	c.sendRequest(Message{Kind: KindProbe, Round: c.round, Generation: c.plan.Generation, HoldTimeout: c.plan.HoldTimeout}, assignClockOffset)
}

func assignClockOffset(member *memberState) Assignment {
	return Assignment{ClockOffset: member.clockOffset}
}

// receiveReadiness handles KindReport and KindReady.
func (c *Coordinator) receiveReadiness(now time.Duration, member *memberState, response *Message) {
	if response.Round == 0 || response.Round > c.round {
		return
	}
	if !isLegacyTimeUnset(response) {
		member.clockOffset.keepHigher(response.Time - now)
	}
	if member.node != c.plan.Attempt.Coordinator {
		isTimelyReport := response.Round == 1 && now-c.status.Phases[0].StartTime <= c.getFirstRoundTripLimit()
		isTimelyProbe := !c.isDiscovering && response.Round == c.round && now-c.probe.startTime <= c.getFirstRoundTripLimit()
		c.hasTimelyAnswer = c.hasTimelyAnswer || isTimelyReport || isTimelyProbe
	}
	if response.HoldDelay > 0 {
		c.holdTime = max(c.holdTime, min(now+response.HoldDelay, c.status.Phases[0].StartTime+maxHoldWait))
	} else {
		c.holdAllowance = min(c.holdAllowance, response.HoldAllowance)
	}
	if response.Kind == KindReport {
		c.receiveReport(now, member, response)
	} else if !c.isDiscovering && response.Round == c.round && !c.probe.isComplete() {
		if c.probe.addAnswer(now, response); c.probe.isComplete() {
			c.finishProbe(now)
		}
	}
}

// receiveReport starts the first probe as soon as every shard has a leader. Of two claims to a shard, the lower term is a deposed leader's.
func (c *Coordinator) receiveReport(now time.Duration, member *memberState, report *Message) {
	if report.Round <= member.reportRound || c.plan.Attempt.IsLegacy && c.probe != nil {
		return
	}
	if c.plan.Attempt.IsLegacy {
		c.recordLegacyRoute(member, report.Round)
	}
	if member.reportRound == 0 {
		c.reportTimes = append(c.reportTimes, Measurement{Node: member.node, Duration: now - c.status.Phases[0].StartTime})
	}
	for _, leadership := range c.listClaimed(member) {
		c.claims[leadership.Shard-1].member = nil
		c.claimedShardCount--
	}
	member.reportRound, member.incarnation, member.reported, c.sets = report.Round, report.Incarnation, nil, nil
	member.needsOwnConfirmation = report.NeedsOwnConfirmation
	for _, leadership := range report.Leaderships {
		if !c.isShard(leadership.Shard) || leadership.Term < c.claims[leadership.Shard-1].term || c.claims[leadership.Shard-1].member == member {
			continue
		}
		if c.claims[leadership.Shard-1].member == nil {
			c.claimedShardCount++
		}
		c.claims[leadership.Shard-1], c.memberships[leadership.Shard-1] = claim{member: member, term: leadership.Term}, leadership.Membership
		member.reported = append(member.reported, c.assignShard(leadership))
	}
	if c.claimedShardCount < len(c.claims) || !c.isDiscovering {
		return
	}
	if c.probe == nil && now >= c.holdTime {
		c.sendProbe(now)
	} else if c.probe == nil {
		c.deadline = c.holdTime
	}
}

func (c *Coordinator) isShard(shard base.ShardID) bool {
	return shard > 0 && int(shard) <= c.plan.ShardCount
}

// assignShard returns what the exporter of a shard needs to know.
func (c *Coordinator) assignShard(leadership Leadership) Leadership {
	assigned := Leadership{Shard: leadership.Shard, Term: leadership.Term}
	if c.plan.AfterIndexes != nil {
		assigned.AfterIndex = c.plan.AfterIndexes[leadership.Shard-1]
	}
	return assigned
}

// listClaimed returns the shards of member's report for which no other node has claimed a higher term.
func (c *Coordinator) listClaimed(member *memberState) []Leadership {
	return slices.DeleteFunc(slices.Clone(member.reported), func(leadership Leadership) bool { return c.claims[leadership.Shard-1].member != member })
}

func (c *Coordinator) getFirstRoundTripLimit() time.Duration { return c.plan.HoldTimeout * 3 / 4 }

// blameDelay returns the failure of a delay that seems to be that of node. If several other nodes have answered
// PREPARE and none of them in time, the delay is the coordinator's.
func (c *Coordinator) blameDelay(node base.NodeID, cause Cause, format string, arguments ...any) Failure {
	if responsive, _ := c.listCandidates(); len(responsive) > 1 && !c.hasTimelyAnswer {
		return newFailure(c.plan.Attempt.Coordinator, CauseSlowMember, "no node answered the coordinator within %v", c.getFirstRoundTripLimit())
	}
	return newFailure(node, cause, format, arguments...)
}

func (c *Coordinator) getRoundTripLimit(now time.Duration) time.Duration {
	switch elapsed := now - max(c.firstProbeTime, c.holdTime); {
	case elapsed < slowProbeDelay:
		return c.getFirstRoundTripLimit()
	case elapsed < anyProbeDelay || len(c.probeDelays) < 2 || !c.hasTimelyAnswer:
		return getLongestHoldTimeout(c.plan.HoldTimeout) * 3 / 4
	default:
		return probeTimeout
	}
}

// finishProbe starts ACQUIRE if the probe was fast enough. A hold lasts about one such round trip.
func (c *Coordinator) finishProbe(now time.Duration) {
	roundTrip := now - c.probe.startTime
	c.slowestRoundTrip = max(c.slowestRoundTrip, roundTrip)
	if roundTrip > c.getFirstRoundTripLimit() {
		c.recordProbeDelay(now)
	}
	if roundTrip > c.getRoundTripLimit(now) || now < c.holdTime || c.claimedShardCount < len(c.claims) {
		c.deadline = max(c.probe.startTime+minProbeInterval, now, c.holdTime)
		return
	}
	c.summarizePrepare()
	c.startAcquire(now)
}

func (c *Coordinator) recordProbeDelay(now time.Duration) {
	leader := c.probe.findUncovered(c.getFirstRoundTripLimit()).leader
	c.probeDelays[leader] = max(c.probeDelays[leader], now-c.probe.startTime)
}

// summarizePrepare also lists the leaders that have delayed a probe, and a former leader whose successor the discovery has waited for.
func (c *Coordinator) summarizePrepare() {
	timing := c.getPhaseTiming()
	timing.summarize(c.reportTimes)
	delays := maps.Clone(c.probeDelays)
	if index := slices.IndexFunc(c.plan.KnownLeaders, c.isSilent); index >= 0 && c.firstProbeTime-timing.StartTime > discoveryInterval {
		delays[c.plan.KnownLeaders[index]] = c.firstProbeTime - timing.StartTime
	}
	for _, report := range timing.Slowest {
		delays[report.Node] = max(delays[report.Node], report.Duration)
	}
	timing.Slowest = nil
	for _, node := range slices.Sorted(maps.Keys(delays)) {
		timing.Slowest = append(timing.Slowest, Measurement{Node: node, Duration: delays[node]})
	}
	slices.SortStableFunc(timing.Slowest, func(a, b Measurement) int { return cmp.Compare(b.Duration, a.Duration) })
	timing.Slowest = timing.Slowest[:min(len(timing.Slowest), maxSlowestCount)]
}

func (c *Coordinator) isSilent(node base.NodeID) bool {
	member := c.membersByNode[node]
	return member != nil && member.reportRound == 0
}

func (c *Coordinator) explainPrepareTimeout() Failure {
	index := slices.IndexFunc(c.claims, func(current claim) bool { return current.member == nil })
	otherCount := len(c.claims) - c.claimedShardCount - 1
	switch {
	case index < 0 && c.probe == nil:
		return newFailure(c.plan.Attempt.Coordinator, CauseSlowMember, "the coordinator was stalled for the %v of PREPARE", prepareTimeout)
	case index < 0:
		set := c.probe.findUncovered(c.getFirstRoundTripLimit())
		return c.blameDelay(set.leader, CauseSlowMember, "neither the leader nor a quorum of shard %d answered PREPARE within %v", set.shard, c.getFirstRoundTripLimit())
	case index < len(c.plan.KnownLeaders) && c.isSilent(c.plan.KnownLeaders[index]):
		return newFailure(c.plan.KnownLeaders[index], CauseSlowMember, "PREPARE was not answered within %v; shard %d and %d others have no other leader",
			prepareTimeout, index+1, otherCount)
	default:
		return newFailure(0, CauseNoLeader, "no leader was found within %v for shard %d and %d others", prepareTimeout, index+1, otherCount)
	}
}
