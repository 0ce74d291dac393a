package txn

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// stalledHome leads a second shard, and never applies a proposal of its first.
type stalledHome struct{ *testNode }

func (stalledHome) Propose(base.GroupID, []byte, bool, func(kv.Result, error)) {}

func (h stalledHome) ListServingReplicas() []*kv.Replica { return []*kv.Replica{h.machine, h.machine} }

func TestTransactionsOfAStalledShardDoNotFillTheLimitOfTheNode(t *testing.T) {
	t.Run("participant", func(t *testing.T) {
		c := newTestCluster(t, 0, 4)
		c.findNode([]byte("a")).isThrottled = true
		expectNoRefusalByTheNode(t, c, "{a}")
	})
	t.Run("home", func(t *testing.T) {
		c := newTestCluster(t, 0, 4)
		home := c.findNode([]byte("{d}"))
		home.core = NewCore(home.id, stalledHome{home}, testRetention)
		expectNoRefusalByTheNode(t, c, "{d}")
	})
}

func expectNoRefusalByTheNode(t *testing.T, c *testCluster, keyPrefix string) {
	const transactionsPerTick = 180
	home, pacer := c.findNode([]byte("{d}")), pace.New(pace.Options{})
	for number := range transactionsPerTick * int(backlogTimeout/TickInterval) {
		permit, err := pacer.AdmitTransaction(1, true, func() {})
		if err != nil {
			t.Fatalf("the node refuses every pipelined transaction at %v: %v", c.now, err)
		}
		transaction := NewTransaction(home.machine.GetGroup(), len(c.nodes), fmt.Appendf(nil, "{d}%d", number),
			[]kv.Operation{{Code: kv.CodeIncrement, Key: fmt.Appendf(nil, "%s%d", keyPrefix, number), Integer: 1}})
		transaction.Permit, transaction.Done = &permit, func(kv.Reply, error) { permit.Cancel() }
		home.core.Begin(transaction)
		if number%transactionsPerTick == 0 {
			home.core.Flush()
			c.runFor(TickInterval)
		}
	}
}
