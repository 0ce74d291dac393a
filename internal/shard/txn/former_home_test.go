package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// formerLeader shares the replica of its testNode, as a follower that applies every entry at once.
type formerLeader struct {
	*testNode
	hasHandedOver bool
}

func (f *formerLeader) GetServingTerm(group base.GroupID) (uint64, bool) {
	term, isServing := f.testNode.GetServingTerm(group)
	return term, isServing && !f.hasHandedOver
}

func TestFormerLeaderOfTheHomeRepliesWithTheOutcomeThatItsSuccessorRecorded(t *testing.T) {
	for _, isWriteLost := range []bool{false, true} {
		c := newTestCluster(t, 0, 4)
		home, last := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
		environment := &formerLeader{testNode: home}
		former := NewCore(home.id, environment, testRetention)
		c.prefersLinear, home.core, last.isThrottled = true, former, true
		reply := c.credit("{d}id", "{d}", "a")
		c.expectReply(reply, 0, "pending", nil)

		environment.hasHandedOver, home.core, home.term = true, NewCore(home.id, home, testRetention), home.term+1
		last.isThrottled = false
		if !isWriteLost {
			last.receiveMessages(1)
		}
		c.runFor(prepareTimeout)
		former.Tick()
		former.Flush()
		if isWriteLost {
			c.expectReply(reply, 0, "", multiraft.ErrNotLeader)
		} else {
			c.expectReply(reply, 0, "OK", nil)
		}
		if balance := c.getBalance("a"); (balance == 0) != isWriteLost {
			t.Errorf("balance = %d with isWriteLost = %t", balance, isWriteLost)
		}
	}
}

func TestFailureThatAFormerLeaderCouldNotLogIsRefused(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, guarded := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	guarded.isThrottled = true
	reply := &testReply{text: "pending"}
	c.begin(new(testConnection), "{d}id", []kv.Operation{{Code: kv.CodeIfPresent, Key: []byte("a")}}, reply.finish)
	c.expectReply(reply, 0, "pending", nil)
	home.isDeposed, home.term = true, home.term+1
	guarded.receiveMessages(1)
	c.expectReply(reply, 2*TickInterval, "", multiraft.ErrNotLeader)
}
