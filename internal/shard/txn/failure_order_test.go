package txn

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// setKeys takes alternating keys and values.
func (c *testCluster) setKeys(id string, pairs ...string) *testReply {
	var operations []kv.Operation
	for index := 0; index < len(pairs); index += 2 {
		operations = append(operations, kv.Operation{Code: kv.CodeSet, Key: []byte(pairs[index]), Value: []byte(pairs[index+1])})
	}
	reply := &testReply{text: "pending"}
	c.begin(new(testConnection), id, operations, reply.finish)
	return reply
}

// incrementIfOpen increments keys if the key a has the value open.
func (c *testCluster) incrementIfOpen(id string, keys ...string) *testReply {
	operations := []kv.Operation{{Code: kv.CodeIfEqual, Key: []byte("a"), Value: []byte("open")}}
	for _, key := range keys {
		operations = append(operations, kv.Operation{Code: kv.CodeIncrement, Key: []byte(key), Integer: 1})
	}
	reply := &testReply{text: "pending"}
	c.begin(new(testConnection), id, operations, reply.finish)
	return reply
}

func TestErrorIsFinalOnlyIfTheGuardsHeldAtItsTime(t *testing.T) {
	for seed := range uint64(400) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = seed%2 == 0
		c.expectReply(c.setKeys("{d}close", "a", "closed", "b", "text"), time.Second, "OK", nil)
		reply := c.incrementIfOpen([]string{"{b}id", "{c}id"}[seed/2%2], "b")
		c.expectReply(c.setKeys("{a}open", "a", "open", "b", "0"), time.Second, "OK", nil)
		if reply.err != nil || (reply.text != "OK" && !strings.HasPrefix(reply.text, "GUARDFAILED")) {
			t.Fatalf("seed %d: reply = %q, %v, expected OK or GUARDFAILED", seed, reply.text, reply.err)
		}
	}
}

func TestErrorsBesideATrueGuardAreFinal(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = seed%2 == 0
		c.expectReply(c.setKeys("{d}set", "a", "open", "{a}2", "text", "b", "text", "c", "text"), time.Second, "OK", nil)
		for index, keys := range [][]string{{"b"}, {"b", "d"}, {"b", "c"}, {"b", "{a}2"}, {"{a}2", "d"}} {
			for _, home := range []string{"{a}", "{b}", "{d}"} {
				c.expectReply(c.incrementIfOpen(home+strconv.Itoa(index), keys...), 100*time.Millisecond, "ERR", nil)
			}
		}
	}
}
