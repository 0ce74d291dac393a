package txn

import (
	"errors"
	"fmt"
	"testing"
	"time"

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

func TestFormerLeaderMakesItsSuccessorDecideAnAttemptWithoutVotes(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, last := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	c.prefersLinear, last.isThrottled = true, true
	reply := c.credit("{d}id", "a")
	c.expectReply(reply, 0, "pending", nil)
	last.isThrottled, last.inbox = false, nil
	// The release of a later attempt raises the watermark above the first one.
	c.expectReply(c.credit("{d}later", "a"), 0, "OK", nil)
	votes, _ := last.machine.ListPending(kv.AllPending)
	last.Propose(last.machine.GetGroup(), kv.AppendAction(nil, &kv.Action{Kind: kv.ActionRelease, Key: votes[0].Key}), true, ignoreResult)

	successor := c.findNode([]byte("b"))
	home.isDeposed, home.term = true, home.term+1
	successor.machine, successor.records, successor.index, successor.term = home.machine, home.records, home.index, home.term
	for _, n := range c.nodes {
		n.outdatedLeaders = map[base.GroupID]base.NodeID{home.machine.GetGroup(): successor.id}
	}
	c.expectReply(reply, multiraft.DecisionTimeout, "", multiraft.ErrNotLeader)
	if balance := c.getBalance("a"); balance != 1 {
		t.Errorf("balance = %d, expected 1", balance)
	}
}

func TestReelectedLeaderOfTheHomeRepliesWithTheOutcome(t *testing.T) {
	for _, test := range []struct {
		isDecidedBySuccessor, isWriteLost bool
		termIncrease                      uint64
		expectedErr                       error
		expectedBalance                   int64
	}{
		{false, false, 2, nil, 1},
		{false, true, 2, nil, 1},
		{true, false, 2, nil, 1},
		{true, true, 2, multiraft.ErrNotLeader, 0},
		{false, false, kv.ReformedTermGap, multiraft.ErrUnknown, 1},
	} {
		t.Run(fmt.Sprint(test.isDecidedBySuccessor, test.isWriteLost, test.termIncrease), func(t *testing.T) {
			c := newTestCluster(t, 0, 4)
			home, last := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
			c.prefersLinear, last.isThrottled = true, true
			reply := c.credit("{d}id", "{d}", "a")
			c.expectReply(reply, 0, "pending", nil)
			reelected, job := home.core, home.core.coordinator.jobList[0]
			home.isSilent, last.isThrottled = true, false
			if !test.isWriteLost {
				last.receiveMessages(1)
			}
			c.expectReply(reply, 0, "pending", nil)
			home.isSilent = false
			if test.isDecidedBySuccessor {
				home.core, home.term = NewCore(home.id, home, testRetention), job.term+1
				c.runFor(time.Second)
			}

			home.core, home.term = reelected, job.term+test.termIncrease
			reelected.coordinator.findAttempt(job.group, job.id, job.key)
			reelected.Flush()
			c.runFor(multiraft.DecisionTimeout)
			if balance := c.getBalance("a"); !errors.Is(reply.err, test.expectedErr) || (reply.text == "OK") != (test.expectedErr == nil) || balance != test.expectedBalance {
				t.Errorf("reply = %q, %v and balance = %d, expected error %v and balance %d", reply.text, reply.err, balance, test.expectedErr, test.expectedBalance)
			}
		})
	}
}

func TestReelectedLeaderAwaitsTheResultOfASingleShardTransaction(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, last := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	last.isThrottled = true
	c.expectReply(c.credit("{b}holder", "{d}", "a"), 0, "pending", nil)
	reply := &testReply{text: "pending"}
	c.begin(new(testConnection), "{d}id", []kv.Operation{{Code: kv.CodeIfPresent, Key: []byte("{d}")}}, reply.finish)
	c.expectReply(reply, 0, "pending", nil)
	home.term += 2
	c.expectReply(reply, 2*orphanSearchInterval, "pending", nil)
	last.isThrottled = false
	last.receiveMessages(1)
	c.expectReply(reply, TickInterval, "", kv.ErrConflict)
}
