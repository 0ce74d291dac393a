package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// The coordinator of a legacy attempt addresses each node directly, or through one other node if that link is down.
// Its reports name no voters, so only the leader covers a shard. legacy_member.go describes the messages.

// planLegacyDiscovery routes a silent candidate through a responsive one in every second round.
func (c *Coordinator) planLegacyDiscovery() {
	responsive, _ := c.listCandidates()
	responsive = slices.DeleteFunc(responsive, func(node base.NodeID) bool { return c.membersByNode[node].legacyRelay != 0 })
	var relay base.NodeID
	if c.round%2 == 0 && len(responsive) > 0 {
		relay = responsive[int(c.round/2)%len(responsive)]
	}
	c.legacyRelays = append(c.legacyRelays, relay)
	for _, member := range c.members {
		if member.reportRound == 0 && member.node != c.plan.Attempt.Coordinator {
			member.legacyRelay = relay
		}
	}
	c.planLegacyBranches(func(*memberState) bool { return true })
}

// recordLegacyRoute keeps the route that the first report of member has taken.
func (c *Coordinator) recordLegacyRoute(member *memberState, round uint32) {
	if member.reportRound == 0 && member.node != c.plan.Attempt.Coordinator {
		member.legacyRelay = c.legacyRelays[round-1]
	}
}

// selectLegacyMembers ends the attempt on the nodes that neither lead nor relay, and would fail it if they were slow.
func (c *Coordinator) selectLegacyMembers() {
	ending := slices.Concat(c.branches...)
	c.planLegacyBranches(func(member *memberState) bool { return len(c.listClaimed(member)) > 0 })
	kept := slices.Concat(c.branches...)
	for _, node := range ending {
		if !slices.Contains(kept, node) {
			c.sends = append(c.sends, Send{To: node, Message: Message{Kind: KindEnd, Attempt: c.plan.Attempt, Assignments: []Assignment{{Node: node}}}})
		}
	}
}

func (c *Coordinator) planLegacyBranches(isReceiver func(*memberState) bool) {
	children := map[base.NodeID][]base.NodeID{}
	for _, member := range c.members {
		if member.legacyRelay != 0 && isReceiver(member) {
			children[member.legacyRelay] = append(children[member.legacyRelay], member.node)
		}
	}
	var roots []base.NodeID
	for _, member := range c.members {
		if member.legacyRelay == 0 && (isReceiver(member) || len(children[member.node]) > 0) {
			roots = append(roots, member.node)
		}
	}
	c.branches = planBranches(roots, c.plan.Attempt.Coordinator, len(roots))
	for index, nodes := range c.branches {
		c.branches[index] = append(nodes, children[nodes[0]]...)
	}
}

func (c *Coordinator) translateLegacyRequest(request *Message) {
	switch request.Kind {
	case KindProbe:
		for index := range request.Assignments {
			assignment := &request.Assignments[index]
			member := c.membersByNode[assignment.Node]
			assignment.Incarnation, assignment.Leaderships = member.incarnation, c.listClaimed(member)
		}
	case KindAcquire:
		// The receiver computes the window's length from the configured hold timeout.
		backdating := computeHoldWindow(c.plan.HoldTimeout) - c.window.Length
		request.Time, request.HoldTimeout = c.window.StartTime-backdating+request.Assignments[0].ClockOffset.Duration, c.window.HoldTimeout
		request.Assignments = nil
	case KindCut:
		request.Assignments = nil
	default:
	}
}

// translateLegacyResponse returns a confirmation for each node of the origin's branch.
func (c *Coordinator) translateLegacyResponse(response Message) (responses []Message) {
	response.HoldAllowance = MaxHoldTimeout
	switch response.Kind {
	case KindReport, KindProgress:
		return []Message{response}
	case KindRefusal:
		if response.Round != 0 { // The coordinator's own timer repeats the probe.
			return nil
		}
		response.IsTimeout = response.Failure.Cause == CauseHoldBroken
		return []Message{response}
	default:
	}
	index := slices.IndexFunc(c.branches, func(nodes branch) bool { return nodes[0] == response.Origin })
	if index < 0 {
		return nil
	}
	for _, node := range c.branches[index] {
		if member := c.membersByNode[node]; member != nil {
			response.Origin, response.Incarnation = node, member.incarnation
			if response.Kind == KindValidated {
				response.Leaderships = c.listClaimed(member)
			}
			responses = append(responses, response)
		}
	}
	return responses
}

// isLegacyTimeUnset reports whether response comes from a release that leaves Message.Time at 0.
func isLegacyTimeUnset(response *Message) bool {
	return response.Attempt.IsLegacy && response.Kind == KindReport && response.Time == time.Duration(0)
}
