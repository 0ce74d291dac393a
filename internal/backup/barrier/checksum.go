package barrier

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// ChecksumMode says whether an attempt computes the total of the transaction checksum.
//
// If it does, each member also pins the state of its shards at the mark. During EXPORT it computes its sum
// with queries to the state pins of other members, so it keeps its own until every member has reported.
type ChecksumMode uint8

// The modes. All but ChecksumNone need base.FeatureTransactionChecksum.
const (
	ChecksumNone ChecksumMode = iota
	ChecksumWithExport
	// ChecksumOnly exports nothing.
	ChecksumOnly
)

// SelectChecksumMode returns the mode of the cuts of a cluster at version.
func SelectChecksumMode(version base.ClusterVersion) ChecksumMode {
	if version.Supports(base.FeatureTransactionChecksum) {
		return ChecksumWithExport
	}
	return ChecksumNone
}

// ComputeSum computes this member's part of the total from its state pin. The answer is
// Node.OnSumComputed or Node.OnChecksumFailed.
type ComputeSum struct {
	Attempt AttemptID
	// Leaders holds the member whose pin of shard i+1 counts at index i. The sum must omit the other pinned shards.
	Leaders []base.NodeID
}

// UnpinState cancels ComputeSum, if that runs, and releases the state pin, if there is one.
type UnpinState struct{}

func (ComputeSum) isAction() {}
func (UnpinState) isAction() {}

// NewSibling returns a second Node for the server of n. Its attempts are independent of those of n, except
// that both have one budget of holds. The two must not be used concurrently.
func (n *Node) NewSibling() *Node {
	return &Node{id: n.id, incarnation: n.incarnation, budget: n.budget}
}

// OnSumComputed answers ComputeSum.
func (n *Node) OnSumComputed(_ time.Duration, attempt AttemptID, sum record.Checksum) []Action {
	if attempt == n.attempt && n.step >= stepExporting {
		n.sum = &sum
		n.sendProgress()
	}
	return n.takeActions()
}

// OnChecksumFailed reports that the state pin is unreadable, or that failure.Node answers no query.
func (n *Node) OnChecksumFailed(_ time.Duration, attempt AttemptID, failure Failure) []Action {
	if attempt == n.attempt && n.hasStatePin {
		n.refuse(Message{Failure: failure})
	}
	return n.takeActions()
}

func (n *Node) isSumPending() bool { return n.attempt.Checksum != ChecksumNone && n.sum == nil }

func (n *Node) unpinState() {
	if n.hasStatePin {
		n.hasStatePin, n.actions = false, append(n.actions, UnpinState{})
	}
}

// isTotalPending reports whether some member may still query the state pins of the others.
func (c *Coordinator) isTotalPending() bool {
	return c.plan.Attempt.Checksum != ChecksumNone && c.status.Checksum == nil
}

// dependsOn reports whether the loss of member would fail the attempt.
func (c *Coordinator) dependsOn(member *memberState) bool {
	return !member.isFinished || c.isTotalPending()
}

// listLeaders returns Message.Leaders.
func (c *Coordinator) listLeaders() (leaders []base.NodeID) {
	if c.isTotalPending() {
		for _, current := range c.pins {
			leaders = append(leaders, current.member.node)
		}
	}
	return leaders
}

// addSum counts the first sum that member reports. sum may be nil.
func (c *Coordinator) addSum(member *memberState, sum *record.Checksum) {
	if sum == nil || member.hasSum {
		return
	}
	member.hasSum = true
	c.partialTotal += *sum
	c.sumCount++
	if c.sumCount == len(c.members) {
		c.status.Checksum = new(c.partialTotal)
	}
}
