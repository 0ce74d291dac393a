package txn

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// newClusterWithLargeReads starts more reads of 2 MiB than the memory of the first node holds, and lets the first eight wait for a slow shard.
func newClusterWithLargeReads(t *testing.T) (c *testCluster, queued *testReply, smallKey string) {
	c = newTestCluster(t, 0, 3)
	slow, largeKey, smallKey := c.nodes[1], c.nodes[1].findKey(), c.nodes[2].findKey()
	for key, byteCount := range map[string]int{largeKey: 1 << 20, smallKey: 3000} {
		reply := &testReply{text: "pending"}
		c.begin(new(testConnection), key, []kv.Operation{{Code: kv.CodeSet, Key: []byte(key), Value: bytes.Repeat([]byte("v"), byteCount)}}, reply.finish)
		c.expectReply(reply, time.Second, "OK", nil)
	}
	slow.isThrottled = true
	for range 20 {
		queued = c.readKeys(largeKey, largeKey)
	}
	c.runFor(0)
	slow.receiveMessages(len(slow.inbox))
	c.runFor(0)
	return c, queued, smallKey
}

func TestSmallReadOnlyTransactionPassesQueuedLargeOnes(t *testing.T) {
	c, _, smallKey := newClusterWithLargeReads(t)
	reply := c.readKeys(smallKey)
	if c.runFor(0); reply.text == "pending" || reply.err != nil {
		t.Errorf("reply = %.20s, %v, expected the value without a wait", reply.text, reply.err)
	}
}

func TestQueuedReadIsRefusedBeforeItCouldStartTooLate(t *testing.T) {
	c, queued, _ := newClusterWithLargeReads(t)
	if c.runFor(time.Second); !errors.Is(queued.err, errReadMemoryFull) {
		t.Errorf("error = %v after 1 s, expected errReadMemoryFull", queued.err)
	}
}

func TestClientOfLargeReadsWaitsForMemoryBeforeItsValuesAreMeasured(t *testing.T) {
	c, _, _ := newClusterWithLargeReads(t)
	reader, slow := c.nodes[0], c.nodes[1]
	read, reply := NewRead(reader.machine.GetGroup(), len(c.nodes), []kv.Operation{{Code: kv.CodeGet, Key: []byte(slow.findKey())}}), &testReply{text: "pending"}
	read.Done, read.LastValueBytes = reply.finish, new(atomic.Int64)
	read.LastValueBytes.Store(512 << 10)
	reader.core.BeginRead(read)
	if read.round > 0 {
		t.Errorf("round = %d behind queued reads, expected 0", read.round)
	}
	slow.isThrottled = false
	slow.receiveMessages(len(slow.inbox))
	if c.runFor(0); reply.err != nil || read.LastValueBytes.Load() != 1<<20 {
		t.Errorf("error = %v and LastValueBytes = %d, expected none and %d", reply.err, read.LastValueBytes.Load(), 1<<20)
	}
}
