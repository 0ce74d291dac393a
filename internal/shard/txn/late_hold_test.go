package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// lateNode is a leader for which followers stand in. During its first quorum check, it applies its
// delayed proposals, which are within the mark, and then begins a hold.
type lateNode struct {
	*testNode
	delayed   []func()
	holdCount uint64
}

func makeLate(n *testNode) *lateNode {
	late := &lateNode{testNode: n}
	n.core = NewCore(n.id, late, testRetention)
	n.machine.HandleEvents = n.core.HandleEvents
	return late
}

func (n *lateNode) delayProposals() { n.delayed, n.proposals = n.proposals, nil }

func (n *lateNode) GetHoldCount() uint64 { return n.holdCount }

func (n *lateNode) ConfirmLeadership(group base.GroupID, term uint64, done func(error)) {
	n.packets = append(n.packets, func() {
		if n.holdCount == 0 {
			packetCount := len(n.packets)
			for _, apply := range n.delayed {
				apply()
			}
			n.packets = n.packets[:packetCount] // Its reports of those entries are lost.
			n.holdCount++
		}
	})
	n.testNode.ConfirmLeadership(group, term, done)
}

func TestProbeFindsACommitThatALateLeaderCompletesBeforeItsHold(t *testing.T) {
	for name, lateIndex := range map[string]int{"staged record": 0, "grant": 2} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 0, 3)
			late, reader := makeLate(c.nodes[lateIndex]), c.nodes[1]
			c.credit(c.nodes[0].findKey(), reader.findKey(), c.nodes[2].findKey())
			c.deliverAllPackets()
			late.delayProposals()
			c.runRound()
			c.deliverAllPackets()
			intent, hasCommit := reader.listIntents()[0], false
			intent.IsOutsideCuts = false
			reader.core.Probe(reader.machine.GetGroup(), []kv.Pending{intent}, func(isCommitted bool, err error) { hasCommit = isCommitted && err == nil })
			reader.core.Flush()
			c.deliverAllPackets()
			if !hasCommit || late.holdCount == 0 {
				t.Errorf("probe = %t after %d holds, expected a commit after 1", hasCommit, late.holdCount)
			}
		})
	}
}

func TestReadOnlyTransactionShowsWhatALateLeaderAppliedBeforeItsHold(t *testing.T) {
	c := newTestCluster(t, 0, 3)
	late := makeLate(c.nodes[1])
	key := late.findKey()
	c.credit(key, key)
	late.delayProposals()
	c.expectReply(c.readKeys(key), resendTimeout, "1;", nil)
}
