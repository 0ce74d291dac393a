package txn

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// unconfirmedNode leaves the completion of its quorum checks to the test.
type unconfirmedNode struct {
	*testNode
	completions []func(error)
}

func (n *unconfirmedNode) ConfirmLeadership(_ base.GroupID, _ uint64, done func(error)) {
	n.completions = append(n.completions, done)
}

func TestResendWaitsForItsQuorumCheckUntilTheDecisionTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		checkDelay  time.Duration
		isCommitted bool
	}{
		"timely check": {multiraft.DecisionTimeout - 2*TickInterval, true},
		"late check":   {multiraft.DecisionTimeout + 2*TickInterval, false},
	} {
		c := newTestCluster(t, 0, 4)
		c.expectReply(c.credit("{d}id", "{d}", "a"), 0, "OK", nil)
		c.runFor(time.Second)
		home := &unconfirmedNode{testNode: c.findNode([]byte("{d}"))}
		home.core = NewCore(home.id, home, testRetention)
		home.machine.HandleEvents, home.isDiskFull = home.core.HandleEvents, true
		replyCount, isCommitted := 0, false
		operations := []kv.Operation{{Code: kv.CodeIncrement, Key: []byte("{d}"), Integer: 1}, {Code: kv.CodeIncrement, Key: []byte("a"), Integer: 1}}
		c.begin(new(testConnection), "{d}id", operations, func(reply kv.Reply, err error) {
			replyCount, isCommitted = replyCount+1, err == nil && string(reply.Bytes) == "OK"
		})
		if c.runFor(test.checkDelay); len(home.completions) == 0 || (replyCount == 0) != test.isCommitted {
			t.Fatalf("%s: %d replies and %d quorum checks after %v, expected a check, and a reply only after %v",
				name, replyCount, len(home.completions), test.checkDelay, multiraft.DecisionTimeout)
		}
		for _, done := range home.completions {
			done(nil)
		}
		if c.runFor(time.Second); replyCount != 1 || isCommitted != test.isCommitted {
			t.Errorf("%s: %d replies with isCommitted = %t, expected one with %t", name, replyCount, isCommitted, test.isCommitted)
		}
	}
}
