package txn

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A resend between a credit and its debit can be answered before the credit has reached the account.
func TestDebitFollowsItsCreditThroughAnAnsweredPredecessor(t *testing.T) {
	account := []byte("a")
	guard := []kv.Operation{{Code: kv.CodeIfAtLeast, Key: account}}
	for seed := range uint64(200) {
		c, connection := newTestCluster(t, seed, 4), new(testConnection)
		c.begin(new(testConnection), "{c}old", guard, new(testReply).finish)
		c.runFor(time.Second)
		resend, debit := new(testReply), new(testReply)
		c.begin(connection, "{c}credit", []kv.Operation{{Code: kv.CodeIncrement, Key: account, Integer: 1}}, new(testReply).finish)
		c.begin(connection, "{c}old", guard, resend.finish)
		for resend.text == "" && c.runRandomEvent() {
		}
		c.begin(connection, "{c}debit", []kv.Operation{{Code: kv.CodeIfAtLeast, Key: account, Integer: 1}}, debit.finish)
		c.expectReply(debit, time.Second, "OK", nil)
	}
}
