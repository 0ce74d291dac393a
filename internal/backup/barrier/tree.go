package barrier

import (
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// branch is a node that the coordinator addresses directly, followed by the nodes that it relays to.
type branch []base.NodeID

// buildTree arranges nodes in two levels with a fan-out of about the square root of their count.
// Relays are taken from the front of nodes. The coordinator's node never relays, and comes last so
// that its local work does not delay the sends.
func buildTree(nodes []base.NodeID, coordinator base.NodeID, maxFlatFanOut int) []branch {
	remote := slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return node == coordinator })
	branchCount := len(remote)
	if branchCount > maxFlatFanOut {
		branchCount = int(math.Ceil(math.Sqrt(float64(len(remote)))))
	}
	tree := make([]branch, branchCount, branchCount+1)
	for index, node := range remote {
		tree[index%branchCount] = append(tree[index%branchCount], node)
	}
	if len(remote) < len(nodes) {
		tree = append(tree, branch{coordinator})
	}
	return tree
}

// collection waits for one confirmation from each of a set of nodes.
type collection struct {
	// kind is the expected confirmation, or 0 if none is expected.
	kind          Kind
	round         uint32
	startTime     time.Duration
	expectedCount int
	pending       []base.NodeID
	// arrivals has one entry for each confirmation: its sender, and its time since startTime.
	arrivals []Measurement
	// latencies[i] is arrivals[i], attributed to the node of the sender's subtree that caused it.
	latencies   []Measurement
	longestHold Measurement
}

func newCollection(now time.Duration, kind Kind, round uint32, nodes []base.NodeID) collection {
	return collection{kind: kind, round: round, startTime: now, expectedCount: len(nodes), pending: slices.Clone(nodes)}
}

// add records a confirmation and reports whether it was the last one. It ignores late and
// duplicate messages.
func (c *collection) add(now time.Duration, message *Message) bool {
	index := slices.Index(c.pending, message.Origin)
	if message.Kind != c.kind || message.Round != c.round || index < 0 {
		return false
	}
	c.pending = slices.Delete(c.pending, index, index+1)
	latency := Measurement{Node: message.Origin, Duration: now - c.startTime}
	c.arrivals = append(c.arrivals, latency)
	if message.Slowest.Duration > latency.Duration/2 {
		latency.Node = message.Slowest.Node // The relay spent most of the time waiting for this child.
	}
	c.latencies = append(c.latencies, latency)
	c.longestHold.keepLonger(message.LongestHold)
	return len(c.pending) == 0
}

// findStraggler names the node that most likely kept the collection from finishing within limit.
// If several other nodes were asked and none answered in time, that is the collector itself.
// A relay that spent most of the time waiting for a child does not count as late.
func (c *collection) findStraggler(self base.NodeID, limit time.Duration) base.NodeID {
	remoteCount, timelyCount := c.expectedCount, 0
	if slices.Contains(c.pending, self) {
		remoteCount--
	}
	for index, arrival := range c.arrivals {
		if arrival.Node == self {
			remoteCount--
		} else if arrival.Duration <= limit || c.latencies[index].Node != arrival.Node {
			timelyCount++
		}
	}
	switch {
	case remoteCount > 1 && timelyCount == 0:
		return self
	case len(c.pending) > 0:
		return c.pending[0]
	default:
		return c.latencies[len(c.latencies)-1].Node
	}
}
