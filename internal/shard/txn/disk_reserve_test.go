package txn

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestFullDiskAcceptsALimitedAmountOfDeletingTransactions(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	deleteKey := func(id, guardedKey, deletedKey string) *testReply {
		reply := new(testReply)
		c.begin(new(testConnection), id, []kv.Operation{{Code: kv.CodeIfPresent, Key: []byte(guardedKey)}, {Code: kv.CodeDeleteIf, Key: []byte(deletedKey)}}, reply.finish)
		return reply
	}
	c.expectReply(c.credit("{d}1", "{d}", "a", "b"), 0, "OK", nil)
	for _, n := range c.nodes {
		n.isDiskFull = true
	}
	c.expectReply(deleteKey("{d}2", "{d}", "{d}"), 0, "OK", nil)
	c.expectReply(c.credit("{d}3", "a", "b"), 0, "", multiraft.ErrDiskFull)
	earlier, deletion, later := c.credit("{d}4", "a", "b"), deleteKey("{d}5", "b", "a"), c.credit("{d}6", "a", "b")
	c.expectReply(deletion, 0, "OK", nil)
	c.expectReply(earlier, 0, "", multiraft.ErrDiskFull)
	c.expectReply(later, 0, "", multiraft.ErrDiskFull)
	if c.getBalance("a")+c.getBalance("{d}") != 0 {
		t.Error("a deleted key remains")
	}
	for extraBytes := range maxReserveBytes/8000 + 1 {
		deletion = deleteKey("{d}"+strings.Repeat("x", 8000+extraBytes), "b", "a")
		c.runFor(0)
	}
	c.expectReply(deletion, 0, "", multiraft.ErrDiskFull)
}
