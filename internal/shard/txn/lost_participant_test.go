package txn

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The only shard with a key grants, is lost before it acknowledges the commit, and is re-formed without
// the grant. No shard has evidence of the attempt, so `shard recover` cannot report it.
func TestResendAppliesATransactionWhoseOnlyGrantWasLost(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	first, lost := c.credit("{d}id", "a"), c.findNode([]byte("a"))
	c.runRound()
	deliverVote := c.packets[0]
	c.packets = c.packets[1:]
	deliverVote()
	lost.isSilent = true
	c.expectReply(first, 5*time.Second, "", multiraft.ErrUnknown)

	clear(lost.records)
	machine, err := kv.OpenMachine(lost.machine.GetGroup(), len(c.nodes), lost.records)
	c.mustSucceed(err)
	lost.machine, lost.term, lost.isSilent = kv.NewReplica(machine, lost), lost.term+1<<20, false
	c.runFor(2 * time.Second)
	c.expectReply(c.credit("{d}id", "a"), time.Second, "OK", nil)
	if balance := c.getBalance("a"); balance != 1 {
		t.Errorf("balance after OK = %d, expected 1", balance)
	}
}

func TestDirectWriteOfASilentHomeDoesNotStayQueued(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, participant := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	c.begin(new(testConnection), "{c}id", []kv.Operation{{Code: kv.CodeSet, Key: []byte("a")}}, new(testReply).finish)
	c.runRound()
	c.findNode([]byte("{c}")).isSilent, c.prefersLinear = true, true
	c.credit("{d}id", "a")
	c.runFor(0)
	home.isSilent = true
	for _, expectedCount := range []int{2, 1} {
		if count, _ := participant.countPending(); count != expectedCount {
			t.Fatalf("%d intents and waiters at %v, expected %d", count, c.now, expectedCount)
		}
		c.runFor(4 * time.Second)
	}
}
