package txn

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The guard between a credit and its debit is refused at once, because another client is using its id.
func TestDebitFollowsItsCreditThroughAnAnsweredPredecessor(t *testing.T) {
	account := []byte("a")
	guard := []kv.Operation{{Code: kv.CodeIfAtLeast, Key: account}}
	for seed := range uint64(200) {
		c, connection := newTestCluster(t, seed, 4), new(testConnection)
		c.begin(new(testConnection), "{c}used", []kv.Operation{{Code: kv.CodeSet, Key: []byte("b")}}, new(testReply).finish)
		refused, debit := new(testReply), new(testReply)
		c.begin(connection, "{c}credit", []kv.Operation{{Code: kv.CodeIncrement, Key: account, Integer: 1}}, new(testReply).finish)
		c.begin(connection, "{c}used", guard, refused.finish)
		if refused.err == nil {
			t.Fatal("the guard with a pending id was not refused")
		}
		c.begin(connection, "{c}debit", []kv.Operation{{Code: kv.CodeIfAtLeast, Key: account, Integer: 1}}, debit.finish)
		c.expectReply(debit, time.Second, "OK", nil)
	}
}
