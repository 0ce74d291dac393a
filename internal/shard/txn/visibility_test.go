package txn

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func (c *testCluster) deliverAllPackets() {
	for ; len(c.packets) > 0; c.packets = c.packets[1:] {
		c.packets[0]()
	}
}

// A cut has the transaction once all grants are applied, even if none has reached the coordinator.
func TestProbeFindsACommitThatTheCoordinatorDoesNotKnow(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.credit("{d}1", "a", "c")
	c.runRound()
	c.packets = nil
	reader, isCommitFound := c.findNode([]byte("a")), false
	intents, _ := reader.machine.ListPending(kv.AllPending)
	reader.core.Probe(reader.machine.GetGroup(), intents, func(hasCommit bool, err error) { isCommitFound = hasCommit && err == nil })
	reader.core.Flush()
	c.deliverAllPackets()
	if !isCommitFound {
		t.Error("the probe found no commit, although the staged record and all grants are applied")
	}
}

func TestReadOnlyTransactionWaitsForTheExpiryOfADueKey(t *testing.T) {
	c, key := newTestCluster(t, 0, 4), []byte("a")
	c.begin(new(testConnection), "a", []kv.Operation{{Code: kv.CodeSet, Key: key, Value: key}, {Code: kv.CodeExpire, Key: key, Integer: 10}}, new(testReply).finish)
	c.runFor(100 * time.Millisecond)
	read := c.readKeys("a")
	for endTime := c.now + 2*resendTimeout; c.now < endTime; c.tick() {
		c.deliverAllPackets()
	}
	c.expectReply(read, 0, ";", nil)
}

func TestReadOnlyTransactionReturnsNoDueKeyWhileProposalsAreRefused(t *testing.T) {
	c, key := newTestCluster(t, 0, 4), []byte("a")
	c.begin(new(testConnection), "a", []kv.Operation{{Code: kv.CodeSet, Key: key, Value: key}, {Code: kv.CodeExpire, Key: key, Integer: 10}}, new(testReply).finish)
	c.runFor(100 * time.Millisecond)
	leader := &refusingNode{testNode: c.findNode(key), endTime: c.now + resendTimeout}
	leader.core = NewCore(leader.id, leader, testRetention)
	read := c.readKeys("a")
	c.expectReply(read, resendTimeout-TickInterval, "pending", nil)
	c.expectReply(read, resendTimeout, ";", nil)
}

func TestReadOnlyTransactionReturnsADueKeyOnlyIfItOverlapsABarrier(t *testing.T) {
	for barrierEndDelay, expected := range map[time.Duration]string{-time.Millisecond: ";", time.Hour: "a;"} {
		c, key := newTestCluster(t, 0, 4), []byte("a")
		c.begin(new(testConnection), "a", []kv.Operation{{Code: kv.CodeSet, Key: key, Value: key}, {Code: kv.CodeExpire, Key: key, Integer: 10}}, new(testReply).finish)
		c.runFor(100 * time.Millisecond)
		leader := &recentBarrierNode{testNode: c.findNode(key), endTime: c.now + barrierEndDelay}
		leader.core = NewCore(leader.id, leader, testRetention)
		c.expectReply(c.readKeys("a"), resendTimeout, expected, nil)
	}
}

// recentBarrierNode has a barrier until endTime, and its backlog afterwards.
type recentBarrierNode struct {
	*testNode
	endTime time.Duration
}

func (*recentBarrierNode) HasRecentBarrier() bool { return true }

func (n *recentBarrierNode) HasBarrierSince(elapsed time.Duration) bool { return n.endTime >= elapsed }

// refusingNode refuses all proposals until endTime, and still confirms its leadership.
type refusingNode struct {
	*testNode
	endTime time.Duration
}

func (n *refusingNode) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	if n.now >= n.endTime {
		n.testNode.Propose(group, command, isEssential, done)
		return
	}
	n.proposals = append(n.proposals, func() {
		done(kv.Result{}, multiraft.ErrNotProposed)
		n.core.Flush()
	})
}
