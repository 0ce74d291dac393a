package transport

import (
	"testing"
	"time"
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
		if elapsed, expected := time.Since(startTime), (roundCount-1)*coalescingInterval; elapsed < expected {
			t.Errorf("%d rounds took %v, expected at least %v", roundCount, elapsed, expected)
		}
		if !sender.getLink(LaneBarrier, 2).coalescing.endTime.IsZero() {
			t.Error("LaneBarrier coalesces its writes")
		}
	})
}

func TestCoalescingEndsAtItsEndTime(t *testing.T) {
	coalescer := writeCoalescer{endTime: time.Now().Add(-time.Millisecond), nextWriteTime: time.Now().Add(time.Hour)}
	for range 2 {
		if delay := coalescer.reserveWrite(); delay != 0 {
			t.Errorf("delay = %v, expected 0", delay)
		}
	}
}
