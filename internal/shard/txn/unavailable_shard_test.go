package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// stallShard runs the cluster for duration, while stalled answers messages and applies nothing.
func (c *testCluster) stallShard(stalled *testNode, duration time.Duration) {
	var delayed []func()
	for endTime := c.now + duration; c.now < endTime; c.tick() {
		for range 4 {
			c.deliverAllPackets()
			delayed, stalled.proposals = append(delayed, stalled.proposals...), nil
			c.runRound()
		}
	}
	stalled.proposals = append(delayed, stalled.proposals...)
}

func TestFailureThatMayStillBeRecordedIsUnknown(t *testing.T) {
	c, reply := newTestCluster(t, 0, 4), new(testReply)
	c.begin(new(testConnection), "{d}1", []kv.Operation{{Code: kv.CodeIfAtLeast, Key: []byte("a"), Integer: 1}}, reply.finish)
	c.stallShard(c.findNode([]byte("{d}")), 2*time.Second)
	c.expectReply(reply, 0, "", multiraft.ErrUnknown)
	c.expectReply(c.credit("{d}1", "a"), 0, "IDCONFLICT failed", nil)
}

func TestNewTransactionOnASilentShardLocksNoOtherKey(t *testing.T) {
	for _, contendedKey := range []string{"{a}", "c"} {
		for _, isLinear := range []bool{false, true} {
			c := newTestCluster(t, 0, 4)
			c.prefersLinear = isLinear
			home, stalled := c.findNode([]byte("{d}")), c.findNode([]byte("{a}"))
			home.core.coordinator.contended.addSlot(base.ComputeSlot([]byte(contendedKey)), c.now)
			home.core.coordinator.silentShards[stalled.machine.GetGroup()] = true
			c.credit("{d}1", "{d}", "{a}", "c")
			c.stallShard(stalled, 2*time.Second)
			if count, _ := home.countPending(); count != 0 {
				t.Errorf("contended key %s, linear %t: the healthy shard has %d intents, expected 0", contendedKey, isLinear, count)
			}
		}
	}
}

func TestManyOrphansAreDecidedWithinTwoSeconds(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, participant := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	for number := range 12 * maxInquiryCount {
		c.credit(fmt.Sprint("{d}", number), "a")
	}
	c.runRound()
	c.packets, home.core = nil, NewCore(home.id, home, testRetention)
	initialCount, _ := participant.countPending()
	c.runFor(2 * time.Second)
	if count, _ := participant.countPending(); count != 0 || initialCount != 12*maxInquiryCount {
		t.Errorf("%d of %d intents remain, expected 0 of %d", count, initialCount, 12*maxInquiryCount)
	}
}
