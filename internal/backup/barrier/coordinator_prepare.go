package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// claim is a node's report that it leads a shard.
type claim struct {
	member *memberState
	term   uint64
}

// sendPrepare asks all candidates which shards they lead. Each round builds a new tree, with
// relays that answered before, so a dead relay costs one round and not the attempt.
func (c *Coordinator) sendPrepare(now time.Duration) {
	var responsive, silent []base.NodeID
	for _, member := range c.members {
		if member.reportRound != 0 {
			responsive = append(responsive, member.node)
		} else {
			silent = append(silent, member.node)
		}
	}
	if c.round > 0 && len(silent) > 0 {
		// The front of the list held the last round's relays.
		offset := int(c.round) * len(c.tree) % len(silent)
		silent = slices.Concat(silent[offset:], silent[:offset])
	}
	c.round++
	if c.round%2 != 0 || !c.planDetours(responsive, silent) {
		c.tree = buildTree(append(responsive, silent...), c.plan.Attempt.Coordinator, c.plan.MaxFlatFanOut)
	}
	relays := make(map[base.NodeID]base.NodeID, len(c.members))
	for _, nodes := range c.tree {
		for _, node := range nodes {
			relays[node] = nodes[0]
		}
	}
	c.relays = append(c.relays, relays)
	c.deadline = min(now+discoveryInterval*time.Duration(c.round), c.status.Phases[0].StartTime+discoveryTimeout)
	c.sendToTree(Message{Kind: KindPrepare, Round: c.round, Generation: c.plan.Generation}, func(*memberState) Assignment { return Assignment{} })
}

// planDetours builds a tree in which each silent candidate has a responsive relay, other than its
// parent in the previous round: only the link to that parent may be down. It reports whether there is a relay.
func (c *Coordinator) planDetours(responsive, silent []base.NodeID) bool {
	tree := buildTree(responsive, c.plan.Attempt.Coordinator, c.plan.MaxFlatFanOut)
	relayCount := len(tree) - 1
	if relayCount < 1 || !slices.Contains(responsive, c.plan.Attempt.Coordinator) {
		return false
	}
	previousRelays := c.relays[len(c.relays)-1]
	for index, node := range silent {
		branchIndex := (index + int(c.round/2)) % relayCount
		if tree[branchIndex][0] == previousRelays[node] {
			branchIndex = (branchIndex + 1) % relayCount
		}
		tree[branchIndex] = append(tree[branchIndex], node)
	}
	c.tree = tree
	return true
}

// receiveReport starts the probe as soon as every shard has a leader. Candidates that have not
// answered by then are not members. Of two claims to a shard, the lower term is a deposed leader's.
func (c *Coordinator) receiveReport(now time.Duration, member *memberState, report *Message) {
	if c.probeCount > 0 || report.Round <= member.reportRound || report.Round > c.round {
		return
	}
	for _, leadership := range member.leaderships {
		if current := &c.claims[leadership.Shard-1]; current.member == member {
			current.member = nil
			c.claimedShardCount--
		}
	}
	if isLate := report.Round == 1 && c.round > 1; isLate && c.prepareDelay.Node == 0 {
		// Only the first late report counts, because a frozen relay also delays its children.
		c.prepareDelay = Measurement{Node: member.node, Duration: now - c.status.Phases[0].StartTime}
	}
	if member.reportRound == 0 || c.membersByNode[member.relay].reportRound == 0 {
		member.relay = c.relays[report.Round-1][member.node]
	}
	member.reportRound, member.incarnation, member.leaderships = report.Round, report.Incarnation, nil
	for _, leadership := range report.Leaderships {
		if leadership.Shard == 0 || int(leadership.Shard) > len(c.claims) || leadership.Term < c.claims[leadership.Shard-1].term {
			continue
		}
		if c.claims[leadership.Shard-1].member == nil {
			c.claimedShardCount++
		}
		c.claims[leadership.Shard-1] = claim{member: member, term: leadership.Term}
		member.leaderships = append(member.leaderships, leadership)
	}
	if c.claimedShardCount == len(c.claims) && c.findSilentRelay() == nil {
		c.slowestRoundTrip = now - c.status.Phases[0].StartTime
		c.measureSilentLeader(c.slowestRoundTrip)
		c.selectMembers()
		c.sendProbe(now)
	}
}

// measureSilentLeader attributes a discovery of several rounds to a previous leader that never reported.
func (c *Coordinator) measureSilentLeader(duration time.Duration) {
	if c.round == 1 {
		return
	}
	for _, node := range c.plan.KnownLeaders {
		if leader := c.membersByNode[node]; leader != nil && leader.reportRound == 0 {
			c.prepareDelay = Measurement{Node: node, Duration: duration}
			return
		}
	}
}

// recordPrepareDelay lists prepareDelay first if it exceeds the latencies of the last probe.
func (c *Coordinator) recordPrepareDelay() {
	timing := &c.status.Phases[0]
	if c.prepareDelay.Duration > timing.Slowest[0].Duration {
		others := slices.DeleteFunc(timing.Slowest, func(latency Measurement) bool { return latency.Node == c.prepareDelay.Node })
		timing.Slowest = append([]Measurement{c.prepareDelay}, others[:min(len(others), maxSlowestCount-1)]...)
	}
}

// findSilentRelay returns the relay of a leader whose own report has not arrived, or nil.
func (c *Coordinator) findSilentRelay() *memberState {
	for _, member := range c.members {
		if relay := c.membersByNode[member.relay]; len(member.leaderships) > 0 && relay.reportRound == 0 {
			return relay
		}
	}
	return nil
}

// selectMembers assigns each shard to its leader, and releases the candidates that neither lead nor relay.
func (c *Coordinator) selectMembers() {
	for _, member := range c.members {
		member.leaderships = nil
	}
	for index, current := range c.claims {
		leadership := Leadership{Shard: base.ShardID(index + 1), Term: current.term}
		if c.plan.AfterIndexes != nil {
			leadership.AfterIndex = c.plan.AfterIndexes[index]
		}
		current.member.leaderships = append(current.member.leaderships, leadership)
	}
	isRelay := map[base.NodeID]bool{}
	for _, member := range c.members {
		if len(member.leaderships) > 0 {
			isRelay[member.relay] = true
		}
	}
	var others []base.NodeID
	c.members = slices.DeleteFunc(c.members, func(member *memberState) bool {
		if len(member.leaderships) > 0 || isRelay[member.node] {
			return false
		}
		others = append(others, member.node)
		delete(c.membersByNode, member.node)
		return true
	})
	c.tree = buildTree(others, c.plan.Attempt.Coordinator, c.plan.MaxFlatFanOut)
	c.sendEnd()
	c.buildMemberTree()
	c.status.MemberCount = len(c.members)
}

// buildMemberTree uses only links that a report has crossed.
func (c *Coordinator) buildMemberTree() {
	c.tree = nil
	branchIndexes := map[base.NodeID]int{}
	for _, member := range c.members {
		if member.node == c.plan.Attempt.Coordinator || len(member.leaderships) == 0 {
			continue
		}
		if _, hasBranch := branchIndexes[member.relay]; !hasBranch {
			branchIndexes[member.relay] = len(c.tree)
			c.tree = append(c.tree, branch{member.relay})
		}
	}
	for _, member := range c.members {
		if _, isRoot := branchIndexes[member.node]; !isRoot && member.node != c.plan.Attempt.Coordinator {
			c.tree[branchIndexes[member.relay]] = append(c.tree[branchIndexes[member.relay]], member.node)
		}
	}
	if c.membersByNode[c.plan.Attempt.Coordinator] != nil {
		c.tree = append(c.tree, branch{c.plan.Attempt.Coordinator})
	}
}

func (c *Coordinator) sendProbe(now time.Duration) {
	c.round++
	c.probeCount++
	c.probeFailure = nil
	c.sendToTree(Message{Kind: KindProbe, Round: c.round, HoldTimeout: c.plan.HoldTimeout}, func(member *memberState) Assignment {
		return Assignment{Incarnation: member.incarnation, Leaderships: member.leaderships}
	})
	c.startCollection(now, KindReady, c.round, probeTimeout)
}

func (c *Coordinator) getRoundTripLimit() time.Duration { return c.plan.HoldTimeout * 3 / 4 }

func (c *Coordinator) timeFirstReport(now time.Duration, message *Message) {
	switch {
	case message.Kind != KindReport || message.Round != 1 || message.Origin == c.plan.Attempt.Coordinator:
	case now-c.status.Phases[0].StartTime <= c.getRoundTripLimit():
		c.timelyReportCount++
	default:
		c.lateReportCount++
	}
}

// findProbeStraggler also uses the candidates that are not members. With only one other member,
// they alone can show that it is the coordinator that is slow.
func (c *Coordinator) findProbeStraggler(limit time.Duration) base.NodeID {
	if c.timelyReportCount == 0 && c.lateReportCount > 1 && len(c.members) <= 2 {
		return c.plan.Attempt.Coordinator
	}
	return c.confirmations.findStraggler(c.plan.Attempt.Coordinator, limit)
}

// finishProbe starts ACQUIRE if the probe was fast enough. A hold lasts about one such round trip.
//
// A node that is slow by itself stops the attempt, so that it loses its leaderships. Once different
// branches have been slow, the cause is the load, which no retry avoids. The limit is then that of the
// longest hold, and the last probe has none, because the holds will remove much of that load.
func (c *Coordinator) finishProbe(now time.Duration) {
	roundTrip, limit := now-c.confirmations.startTime, c.getRoundTripLimit()
	longestHoldTimeout := min(computeHoldWindow(c.plan.HoldTimeout), MaxHoldTimeout)
	c.slowestRoundTrip = max(c.slowestRoundTrip, roundTrip)
	if roundTrip > limit {
		straggler := c.findProbeStraggler(limit)
		c.markBranchSlow(straggler)
		if len(c.slowBranches) == 1 || roundTrip > longestHoldTimeout*3/4 && c.probeCount < maxProbeCount {
			c.retryProbe(now, newFailure(straggler, CauseSlowMember,
				"the round trip before the hold took %v, the limit is %v", roundTrip.Round(time.Microsecond), limit))
			return
		}
	}
	c.holdTimeout = min(max(holdTimeoutPerRoundTrip*c.slowestRoundTrip, c.plan.HoldTimeout), longestHoldTimeout)
	c.startPhase(now, PhaseAcquire)
	request := Message{Kind: KindAcquire, Attempt: c.plan.Attempt, HoldTimeout: c.holdTimeout}
	for _, nodes := range c.tree {
		c.sends = append(c.sends, c.clockOffsets.addressAcquire(nodes[0], request, computeWindowStart(now, c.plan.HoldTimeout, c.slowestRoundTrip)))
	}
	c.startCollection(now, KindHeld, 0, c.holdTimeout)
}

// markBranchSlow records a branch and not a node, because a slow relay also makes its children seem slow.
func (c *Coordinator) markBranchSlow(straggler base.NodeID) {
	c.slowBranches[slices.IndexFunc(c.tree, func(nodes branch) bool { return slices.Contains(nodes, straggler) })] = true
}

func (c *Coordinator) retryProbe(now time.Duration, failure Failure) {
	c.markBranchSlow(failure.Node)
	if failure.Cause == CauseSlowMember {
		c.prepareDelay.keepLonger(Measurement{Node: failure.Node, Duration: now - c.confirmations.startTime})
	}
	if c.probeCount < maxProbeCount {
		c.sendProbe(now)
	} else {
		c.abort(failure)
	}
}

func (c *Coordinator) handlePrepareTimeout(now time.Duration) {
	switch {
	case c.probeFailure != nil:
		c.retryProbe(now, *c.probeFailure)
	case c.probeCount > 0:
		straggler := c.findProbeStraggler(probeTimeout)
		c.retryProbe(now, newFailure(straggler, CauseSlowMember, "PREPARE was not confirmed within %v", probeTimeout))
	case now < c.status.Phases[0].StartTime+discoveryTimeout:
		c.sendPrepare(now)
	default:
		c.abort(c.explainMissingLeader())
	}
}

func (c *Coordinator) explainMissingLeader() Failure {
	if c.claimedShardCount == len(c.claims) {
		return newFailure(c.findSilentRelay().node, CauseSlowMember, "PREPARE was not answered within %v", discoveryTimeout)
	}
	index := slices.IndexFunc(c.claims, func(current claim) bool { return current.member == nil })
	missingCount := len(c.claims) - c.claimedShardCount
	if index < len(c.plan.KnownLeaders) {
		if leader := c.membersByNode[c.plan.KnownLeaders[index]]; leader != nil && leader.reportRound == 0 {
			return newFailure(leader.node, CauseSlowMember, "PREPARE was not answered within %v; shard %d and %d others have no other leader",
				discoveryTimeout, index+1, missingCount-1)
		}
	}
	return newFailure(0, CauseNoLeader, "no leader was found within %v for shard %d and %d others", discoveryTimeout, index+1, missingCount-1)
}
