package txn

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

type queuedPacket struct {
	from base.NodeID
	data []byte
}

// receiveMessages delivers the oldest packets in the inbox, until they have had messageCount messages.
func (n *testNode) receiveMessages(messageCount int) {
	for ; messageCount > 0 && len(n.inbox) > 0; n.inbox = n.inbox[1:] {
		n.mustSucceed(visitMessages(n.inbox[0].data, func(*message) { messageCount-- }))
		n.mustSucceed(n.core.Receive(n.inbox[0].from, n.inbox[0].data))
	}
	n.core.Flush()
}

func TestShardThatAllNodesOverloadKeepsCommittingAndRecovers(t *testing.T) {
	// A transfer takes two messages: the write and its release.
	const transfersPerTick, normalCapacity, reducedCapacity = 40, 120, 50
	c := newTestCluster(t, 0, 100)
	hot := c.findNode([]byte("hot"))
	hot.isThrottled, c.prefersLinear = true, true
	var sentCount, committedCount, unknownCount int
	offerLoad := func(capacity int, duration time.Duration) (tickCount int) {
		committedCount, unknownCount, tickCount = 0, 0, int(duration/TickInterval)
		for range tickCount {
			for range transfersPerTick {
				sentCount++
				c.begin(new(testConnection), strconv.Itoa(sentCount), []kv.Operation{{Code: kv.CodeIncrement, Key: []byte("hot"), Integer: 1}}, func(_ kv.Reply, err error) {
					if err == nil {
						committedCount++
					} else if errors.Is(err, multiraft.ErrUnknown) {
						unknownCount++
					}
				})
			}
			hot.receiveMessages(capacity)
			c.runFor(TickInterval)
		}
		return tickCount
	}
	offerLoad(normalCapacity, 5*time.Second)
	tickCount := offerLoad(reducedCapacity, 10*time.Second)
	if expected := tickCount * reducedCapacity / 2 * 85 / 100; committedCount < expected || unknownCount > 0 {
		t.Errorf("overload: %d OK and %d UNKNOWN, expected at least %d and none", committedCount, unknownCount, expected)
	}
	t.Logf("overload: %d OK, of at most %d", committedCount, tickCount*reducedCapacity/2)
	offerLoad(normalCapacity, 2*time.Second)
	tickCount = offerLoad(normalCapacity, 2*time.Second)
	if expected := tickCount * transfersPerTick * 95 / 100; committedCount < expected {
		t.Errorf("2 s after the overload: %d OK, expected at least %d", committedCount, expected)
	}
}
