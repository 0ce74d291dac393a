package txn

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestTransactionsOfAStalledShardDoNotFillTheLimitOfTheNode(t *testing.T) {
	const transactionsPerTick = 100
	c, pacer := newTestCluster(t, 0, 4), pace.New(pace.Options{})
	home := c.findNode([]byte("{d}"))
	c.findNode([]byte("a")).isThrottled = true
	for number := range transactionsPerTick * int(prepareTimeout/TickInterval) {
		permit, err := pacer.AdmitTransaction(true, func() {})
		if err != nil {
			t.Fatalf("the node refuses every pipelined transaction at %v: %v", c.now, err)
		}
		transaction := NewTransaction(home.machine.GetGroup(), len(c.nodes), fmt.Appendf(nil, "{d}%d", number),
			[]kv.Operation{{Code: kv.CodeIncrement, Key: fmt.Appendf(nil, "{a}%d", number), Integer: 1}})
		transaction.Permit, transaction.Done = &permit, func(kv.Reply, error) { permit.Cancel() }
		home.core.Begin(transaction)
		if number%transactionsPerTick == 0 {
			home.core.Flush()
			c.runFor(TickInterval)
		}
	}
}
