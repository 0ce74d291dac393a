package txn

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// Time stands still, so no order of the grant and messageForward may need a resend.
func TestLinearAttemptNeedsNoTimeoutInAnyOrder(t *testing.T) {
	for seed := range uint64(100) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = true
		c.expectReply(c.credit("{d}1", "{d}", "a", "c"), 0, "OK", nil)
		for _, missingKey := range []string{"{d}x", "{a}x", "{c}x"} {
			reply := new(testReply)
			c.begin(new(testConnection), "{d}"+missingKey, []kv.Operation{
				{Code: kv.CodeSet, Key: []byte("{d}")}, {Code: kv.CodeSet, Key: []byte("a")}, {Code: kv.CodeSet, Key: []byte("c")},
				{Code: kv.CodeIfPresent, Key: []byte(missingKey)},
			}, reply.finish)
			c.expectReply(reply, 0, "GUARDFAILED IFEXISTS "+missingKey, nil)
		}
		if balances := []int64{c.getBalance("{d}"), c.getBalance("a"), c.getBalance("c")}; !slices.Equal(balances, []int64{1, 1, 1}) {
			t.Fatalf("seed %d: balances = %v, expected 1 each", seed, balances)
		}
	}
}

func TestLastShardWritesOnlyAfterTheStagedRecordAndTheMiddleGrant(t *testing.T) {
	for _, stalledKey := range []string{"{d}", "a"} {
		c := newTestCluster(t, 0, 4)
		c.prefersLinear = true
		reply, stalled := c.credit("{d}1", "a", "c"), c.findNode([]byte(stalledKey))
		c.packets[0]()
		proposals := stalled.proposals
		c.packets, stalled.proposals = c.packets[1:], nil
		c.expectReply(reply, 0, "pending", nil)
		if index := c.findNode([]byte("c")).index; index != 0 {
			t.Errorf("the last shard applied %d entries while the shard of %s applied none", index, stalledKey)
		}
		stalled.proposals = proposals
		c.expectReply(reply, 0, "OK", nil)
	}
}

func TestLinearAttemptCommitsOnceAfterAnyLostPacket(t *testing.T) {
	const packetCount = 5
	for lostIndex := range packetCount {
		c := newTestCluster(t, 0, 4)
		c.prefersLinear = true
		reply := c.credit("{d}1", "a", "c")
		for index := 0; index <= lostIndex; index++ {
			for len(c.packets) == 0 {
				c.runRound()
			}
			deliver := c.packets[0]
			c.packets = c.packets[1:]
			if index < lostIndex {
				deliver()
			}
		}
		c.expectReply(reply, resendTimeout+TickInterval, "OK", nil)
		c.runFor(forwardTimeout)
		for _, key := range []string{"a", "c"} {
			if balance, pending := c.getBalance(key), c.findNode([]byte(key)).core.participant.forwarder.pending; balance != 1 || len(pending) > 0 {
				t.Errorf("packet %d lost: %s = %d with pending forwards %v, expected 1 and none", lostIndex, key, balance, pending)
			}
		}
	}
}

// Time stands still, so the refusal of a former leader must reach the coordinator through the middle shard.
func TestLinearAttemptNeedsNoTimeoutAfterTheLastShardHasChangedItsLeader(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	c.prefersLinear = true
	c.findNode([]byte("a")).outdatedLeaders = map[base.GroupID]base.NodeID{c.findNode([]byte("c")).machine.GetGroup(): c.findNode([]byte("b")).id}
	c.expectReply(c.credit("{d}1", "a", "c"), 0, "OK", nil)
}
