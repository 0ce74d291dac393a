package txn

import (
	"fmt"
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

// checkBounds requires a value of at least 1 in each of keys.
func (c *testCluster) checkBounds(id string, keys ...string) *testReply {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Operation{Code: kv.CodeIfAtLeast, Key: []byte(key), Integer: 1})
	}
	reply := new(testReply)
	c.begin(new(testConnection), id, operations, reply.finish)
	return reply
}

func TestErrorsOfGuardsOnSeveralShardsAreFinal(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = seed%2 == 0
		c.expectReply(c.setKeys("{d}set", "a", "1.5", "b", "1.5", "c", "1.5", "d", "1"), time.Second, "OK", nil)
		for _, keys := range [][]string{{"a", "b"}, {"a", "b", "c"}, {"a", "b", "d"}} {
			c.expectReply(c.checkBounds("{d}"+strings.Join(keys, ""), keys...), 100*time.Millisecond, "ERR", nil)
		}
	}
}

func TestErrorsOfGuardsOnTwoShardsHideNoFalseGuard(t *testing.T) {
	for seed := range uint64(2000) {
		c := newTestCluster(t, seed, 4)
		values := []string{"0", "1.5"}
		c.expectReply(c.setKeys("{d}set", "a", values[1], "b", values[0]), time.Second, "OK", nil)
		reply := c.checkBounds("{d}id", "a", "b")
		for round := range 12 {
			swap := c.setKeys(fmt.Sprint("{a}swap", round), "a", values[round%2], "b", values[1-round%2])
			for swap.text == "pending" {
				if !c.runRandomEvent() {
					c.tick()
				}
			}
		}
		if strings.HasPrefix(reply.text, "ERR") {
			t.Fatalf("seed %d: reply = %q, expected GUARDFAILED", seed, reply.text)
		}
	}
}
