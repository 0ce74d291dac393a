package txn

import (
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestErrorsOnTwoGuardedShardsHideNoFalseGuard(t *testing.T) {
	for seed := range uint64(100) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = seed%2 == 0
		c.expectReply(c.setKeys("{d}set", "a", "closed", "b", "open", "{a}2", "text", "{b}2", "text"), time.Second, "OK", nil)
		var operations []kv.Operation
		for _, key := range []string{"a", "b"} {
			operations = append(operations, kv.Operation{Code: kv.CodeIfEqual, Key: []byte(key), Value: []byte("open")},
				kv.Operation{Code: kv.CodeIncrement, Key: []byte("{" + key + "}2"), Integer: 1})
		}
		reply := new(testReply)
		c.begin(new(testConnection), "{b}id", operations, reply.finish)
		c.expectReply(c.setKeys("{a}swap", "a", "open", "b", "closed"), time.Second, "OK", nil)
		if !strings.HasPrefix(reply.text, "GUARDFAILED") {
			t.Fatalf("seed %d: reply = %q, expected GUARDFAILED", seed, reply.text)
		}
		c.expectReply(c.setKeys("{b}open", "b", "open"), time.Second, "OK", nil)
		reply = new(testReply)
		c.begin(new(testConnection), "{b}later", operations, reply.finish)
		c.expectReply(reply, 100*time.Millisecond, "ERR", nil)
	}
}
