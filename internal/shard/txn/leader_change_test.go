package txn

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestRequestReachesALeaderThatIsElectedAfterTheFirstResends(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	electing := c.findNode([]byte("a"))
	electing.outdatedLeaders = map[base.GroupID]base.NodeID{electing.machine.GetGroup(): 0}
	reply := c.credit("{d}id", "a")
	c.expectReply(reply, 100*time.Millisecond, "pending", nil)
	electing.outdatedLeaders = nil
	c.expectReply(reply, electionResendTimeout, "OK", nil)
}

func TestNewLeaderResolvesAnInheritedIntentWithoutKnowingTheLeaderOfItsHome(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.expectReply(c.credit("{d}id", "a"), 0, "OK", nil)
	successor := c.findNode([]byte("a"))
	machine, err := kv.OpenMachine(successor.machine.GetGroup(), len(c.nodes), successor.records)
	c.mustSucceed(err)
	successor.machine, successor.core, successor.term = kv.NewReplica(machine, successor), NewCore(successor.id, successor, testRetention), successor.term+1
	successor.outdatedLeaders = map[base.GroupID]base.NodeID{c.findNode([]byte("{d}")).machine.GetGroup(): c.findNode([]byte("b")).id}
	c.runFor(outcomeLogDelay + 2*TickInterval)
	if count, _ := successor.countPending(); count != 0 {
		t.Errorf("%d intents remain after %v, expected 0", count, c.now)
	}
}
