package barrier

import (
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// branch is a node that the coordinator addresses directly, followed by the nodes that it relays to.
type branch []base.NodeID

// planBranches divides nodes into groups, and gives each group two branches with different relays, so that no single
// node can delay another. The coordinator and each relay then send about as many messages. Relays are taken from the
// front of nodes. The coordinator's node never relays, and comes last so that its local work does not delay the sends.
func planBranches(nodes []base.NodeID, coordinator base.NodeID, maxFlatFanOut int) (branches []branch) {
	remote := slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return node == coordinator })
	groupCount := len(remote)
	if groupCount > maxFlatFanOut {
		groupCount = int(math.Ceil(math.Sqrt(float64(len(remote)) / 2)))
	}
	branches = make([]branch, groupCount)
	for index, node := range remote {
		branches[index%groupCount] = append(branches[index%groupCount], node)
	}
	for _, group := range branches[:groupCount] {
		if len(group) > 1 {
			branches = append(branches, slices.Concat(branch{group[1], group[0]}, group[2:]))
		}
	}
	if len(remote) < len(nodes) {
		branches = append(branches, branch{coordinator})
	}
	return branches
}

// listCandidates divides the other nodes by whether they have reported.
func (c *Coordinator) listCandidates() (responsive, silent []base.NodeID) {
	for _, member := range c.members {
		switch {
		case member.node == c.plan.Attempt.Coordinator:
		case member.reportRound == 0:
			silent = append(silent, member.node)
		default:
			responsive = append(responsive, member.node)
		}
	}
	return responsive, silent
}

// addDetours gives each candidate that has not reported another route, because its links or both of its relays may be down.
func (c *Coordinator) addDetours() {
	responsive, silent := c.listCandidates()
	if len(responsive) == 0 {
		c.detours = planBranches(silent, 0, len(silent))
		return
	}
	for nodes := range slices.Chunk(silent, DefaultMaxFlatFanOut) {
		relay := responsive[len(c.detours)%len(responsive)]
		c.detours = append(c.detours, append(branch{relay}, nodes...))
	}
}

// pruneDetours keeps the detours of the nodes that have reported.
func (c *Coordinator) pruneDetours() {
	isSilent := func(node base.NodeID) bool { return c.membersByNode[node].reportRound == 0 }
	var detours []branch
	for _, nodes := range c.detours {
		if kept := slices.DeleteFunc(slices.Clone(nodes), isSilent); len(kept) > 1 || len(kept) == len(nodes) {
			detours = append(detours, kept)
		}
	}
	c.detours = detours
}

// sendRequest sends request on every route. assign, unless nil, returns the part for one member.
func (c *Coordinator) sendRequest(request Message, assign func(*memberState) Assignment) {
	c.sendRequestTo(request, assign, func(base.NodeID) bool { return true })
}

// sendRequestTo is sendRequest for the nodes that satisfy isReceiver, and their relays.
func (c *Coordinator) sendRequestTo(request Message, assign func(*memberState) Assignment, isReceiver func(base.NodeID) bool) {
	request.Attempt = c.plan.Attempt
	for _, nodes := range slices.Concat(c.detours, c.branches) {
		if !slices.ContainsFunc(nodes, isReceiver) {
			continue
		}
		request.Assignments = make([]Assignment, 0, len(nodes))
		for index, node := range nodes {
			if index > 0 && !isReceiver(node) {
				continue
			}
			var assignment Assignment
			if member := c.membersByNode[node]; member != nil && assign != nil {
				assignment = assign(member)
			}
			assignment.Node = node
			request.Assignments = append(request.Assignments, assignment)
		}
		c.sends = append(c.sends, Send{To: nodes[0], Message: request})
		if c.plan.Attempt.IsLegacy {
			c.translateLegacyRequest(&c.sends[len(c.sends)-1].Message)
		}
	}
}
