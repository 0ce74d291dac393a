package transport

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestQueuesOfAllLinksShareOneMemoryLimit(t *testing.T) {
	const peerCount, limitBytes, payloadBytes = 4, 8 << 20, 256 << 10
	account, resume := memory.NewAccount(limitBytes), make(chan struct{})
	network := &testNetwork{TB: t, options: Options{QueueMemory: account}}
	sender, payload := network.startNode(1), make([]byte, payloadBytes)
	for peer := base.NodeID(2); peer < 2+peerCount; peer++ {
		network.startNode(peer).Receive(LaneRaft, func(base.NodeID, []byte) { <-resume })
		acceptedCount := 0
		for sender.Send(LaneRaft, peer, payload) {
			acceptedCount++
		}
		if acceptedCount == 0 {
			t.Errorf("no message to node %d was accepted beside the full queues", peer)
		}
	}
	// Each link may exceed the limit by one queued message, and by the one that it is writing.
	if usedBytes, maxBytes := account.GetUsedBytes(), int64(limitBytes+2*peerCount*(payloadBytes+queueEntryBytes)); usedBytes == 0 || usedBytes > maxBytes {
		t.Errorf("queued bytes = %d, expected from 1 to %d", usedBytes, maxBytes)
	}
	close(resume)
	testkit.WaitUntil(t, "the queues are empty", func() bool { return account.GetUsedBytes() == 0 })
}
