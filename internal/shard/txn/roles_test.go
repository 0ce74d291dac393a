package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The ActionAbort that withdraws it is the only action of a coordinator without a result.
func TestSingleShardTransactionBehindAnIntentIsWithdrawn(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.begin(new(testConnection), "{c}id", []kv.Operation{{Code: kv.CodeSet, Key: []byte("a")}}, new(testReply).finish)
	c.runRound()
	c.findNode([]byte("{c}")).isSilent = true
	c.expectReply(c.credit("{a}id", "a"), prepareTimeout+TickInterval, "", kv.ErrConflict)
}

func TestSingleShardTransactionIsNotProposedInALaterTerm(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	n, reply := c.nodes[0], new(testReply)
	transaction := NewTransaction(n.machine.GetGroup(), 1, []byte("id"), []kv.Operation{{Code: kv.CodeIncrement, Key: []byte("a"), Integer: 1}})
	transaction.Done = reply.finish
	n.core.Begin(transaction)
	n.core.coordinatorRole.flush(func(passed *handover) {
		n.term += 2
		n.core.participantRole.receiveHandover(passed)
	})
	n.core.Flush()
	c.expectReply(reply, 0, "", multiraft.ErrNotLeader)
	if balance := c.getBalance("a"); balance != 0 {
		t.Errorf("balance = %d, expected 0", balance)
	}
}
