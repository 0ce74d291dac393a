package transport

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestCoalescingSpacesWritesAndKeepsTheirOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		const roundCount, messageCount = 10, 200
		sender := network.startNode(1)
		received := collectMessages(network.startNode(2), LaneRaft)
		mustWarm(t, sender, LaneRaft, 2)
		mustWarm(t, sender, LaneBarrier, 2)
		wasCoalescing := sender.IsCoalescingWrites()
		sender.CoalesceWrites(time.Hour)
		if isCoalescing := sender.IsCoalescingWrites(); wasCoalescing || !isCoalescing {
			t.Errorf("IsCoalescingWrites() = %v before and %v after CoalesceWrites, expected false and true", wasCoalescing, isCoalescing)
		}
		startTime := time.Now()
		for range roundCount {
			for index := range byte(messageCount) {
				sender.Send(LaneRaft, 2, []byte{index})
			}
			for expected := range byte(messageCount) {
				if actual := receiveValue(t, received)[0]; actual != expected {
					t.Fatalf("message = %d, expected %d", actual, expected)
				}
			}
		}
		if elapsed, expected := time.Since(startTime), (roundCount-1)*congestedWriteInterval; elapsed < expected {
			t.Errorf("%d rounds took %v, expected at least %v", roundCount, elapsed, expected)
		}
		if sender.getWriteInterval(LaneBarrier) != 0 {
			t.Error("LaneBarrier coalesces its writes")
		}
	})
}

func TestCoalescingEndsAtItsEndTime(t *testing.T) {
	sender := (&testNetwork{TB: t}).startNode(1)
	sender.CoalesceWrites(time.Millisecond)
	time.Sleep(2 * time.Millisecond)
	if interval := sender.getWriteInterval(LaneRaft); interval != 0 {
		t.Errorf("interval = %v, expected 0", interval)
	}
}

func TestOnlySmallMessagesOfABusyLinkAreHeld(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		sender := network.startNode(1)
		received := collectMessages(network.startNode(2), LaneTransaction)
		mustWarm(t, sender, LaneTransaction, 2)
		link := sender.getLink(LaneTransaction, 2)
		for isWriting := true; isWriting; time.Sleep(time.Millisecond) {
			link.mu.Lock()
			isWriting = link.isWriting
			link.mu.Unlock()
		}
		sender.SetWriteInterval(time.Hour)
		sender.Send(LaneTransaction, 2, nil)
		receiveValue(t, received)
		sender.Send(LaneTransaction, 2, make([]byte, 1))
		if time.Sleep(20 * time.Millisecond); len(received) != 0 {
			t.Fatal("the second message was not held")
		}
		sender.Send(LaneTransaction, 2, make([]byte, maxHeldBytes))
		for _, expected := range []int{1, maxHeldBytes} {
			if actual := len(receiveValue(t, received)); actual != expected {
				t.Fatalf("message size = %d, expected %d", actual, expected)
			}
		}
	})
}

func TestOnlyANodeWithManyPeersIsPacketBound(t *testing.T) {
	network := &testNetwork{TB: t}
	sender := network.startNode(1)
	for peerCount := range base.NodeID(packetBoundPeerCount) {
		if sender.IsPacketBound() {
			t.Fatalf("IsPacketBound() = true with %d peers", peerCount)
		}
		mustWarm(t, sender, LaneTransaction, network.startNode(peerCount+2).GetNodeID())
	}
	if !sender.IsPacketBound() {
		t.Errorf("IsPacketBound() = false with %d peers", packetBoundPeerCount)
	}
}
