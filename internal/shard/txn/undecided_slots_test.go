package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The account's shard receives nothing until the credit has ended as UNKNOWN, and then receives its packets in any order.
func TestDebitDoesNotOvertakeItsUndecidedCredit(t *testing.T) {
	account, committedCount := []byte("a"), 0
	for seed := range uint64(200) {
		c, connection := newTestCluster(t, seed, 4), new(testConnection)
		credit, debit, delayed := new(testReply), new(testReply), c.findNode(account)
		delayed.isThrottled = true
		c.begin(connection, "{d}credit", []kv.Operation{{Code: kv.CodeIncrement, Key: account, Integer: 1}}, credit.finish)
		for credit.err == nil {
			c.runFor(TickInterval)
		}
		if !errors.Is(credit.err, multiraft.ErrUnknown) {
			t.Fatalf("seed %d: error of the credit = %v, expected %v", seed, credit.err, multiraft.ErrUnknown)
		}
		c.begin(connection, "{d}debit", []kv.Operation{{Code: kv.CodeIfAtLeast, Key: account, Integer: 1}}, debit.finish)
		c.runFor(2 * TickInterval)
		delayed.isThrottled = false
		for _, queued := range delayed.inbox {
			c.nodes[queued.from-1].Send(delayed.id, queued.data)
		}
		c.runFor(2 * time.Second)
		if c.getBalance("a") == 1 {
			committedCount++
			if debit.err == nil && debit.text != "OK" {
				t.Fatalf("seed %d: the credit was applied, and the debit behind it got %q", seed, debit.text)
			}
		}
	}
	if committedCount == 0 {
		t.Fatal("no credit committed")
	}
}
