package transport

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestEndsWithTwoConnectionsAgreeOnOneAndLoseNothing(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		network.options.switchTimeout = testTimeout
		lower, higher := network.startNode(1), network.startNode(2)
		received, replies := make(chan []byte), collectMessages(higher, LaneRaft)
		lower.Receive(LaneRaft, func(_ base.NodeID, payload []byte) { received <- payload })
		mustWarm(t, higher, LaneRaft, 1)
		previous := getCurrentConnection(higher, LaneRaft, 1)

		// The lower node's dial ends as if it had not accepted the first connection yet.
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		dialed, err := lower.dialNode(ctx, handshakeRequest{purpose: purposeLane, lane: LaneRaft, to: 2})
		if err != nil {
			t.Fatal(err)
		}
		link := lower.getLink(LaneRaft, 2)
		link.mu.Lock()
		link.current = nil
		link.mu.Unlock()
		link.acceptConnection(dialed)

		const messageCount = 200
		for index := range uint32(messageCount) {
			if index == messageCount/2 { // The first half is still unread.
				lower.Send(LaneRaft, 2, nil)
				receiveValue(t, replies)
			}
			higher.Send(LaneRaft, 1, binary.BigEndian.AppendUint32(nil, index))
		}
		for expected := range uint32(messageCount) {
			time.Sleep(time.Millisecond)
			if actual := binary.BigEndian.Uint32(receiveValue(t, received)); actual != expected {
				t.Fatalf("message = %d, expected %d", actual, expected)
			}
		}
		if current := getCurrentConnection(higher, LaneRaft, 1); current == previous || current.RemoteAddr().String() != dialed.LocalAddr().String() {
			t.Errorf("node 2 writes to %v, expected %v", current.RemoteAddr(), dialed.LocalAddr())
		}
	})
}
