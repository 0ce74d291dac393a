//go:build faults

package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
)

func setLinks(t *testing.T, links ...fault.Link) {
	if err := fault.SetPlan(fault.Plan{Links: links}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = fault.SetPlan(fault.Plan{}) })
}

func TestInjectedPartitionIsOneWayAndHeals(t *testing.T) {
	network := &testNetwork{TB: t}
	first, second := network.startNode(1), network.startNode(2)
	firstMessages, secondMessages := collectMessages(first, LaneRaft), collectMessages(second, LaneRaft)
	handleEcho(second)
	setLinks(t, fault.Link{Peer: 2, Direction: fault.Outbound, DropPercent: 100})
	first.Send(LaneRaft, 2, []byte("lost"))
	second.Send(LaneRaft, 1, []byte("delivered"))
	receiveValue(t, firstMessages)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := echoMethod.Call(ctx, first, 2, "hello"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("call across the partition = %v, expected a timeout", err)
	}
	setLinks(t)
	first.Send(LaneRaft, 2, []byte("healed"))
	if payload := receiveValue(t, secondMessages); string(payload) != "healed" {
		t.Fatalf("payload = %q, expected %q", payload, "healed")
	}
}

func TestInjectedDelayPreservesOrder(t *testing.T) {
	network := &testNetwork{TB: t}
	first, second := network.startNode(1), network.startNode(2)
	messages := collectMessages(second, LaneRaft)
	const delay = 100 * time.Millisecond
	setLinks(t, fault.Link{Peer: 2, Direction: fault.Outbound, Delay: delay})
	startTime := time.Now()
	first.Send(LaneRaft, 2, []byte("delayed"))
	setLinks(t)
	first.Send(LaneRaft, 2, []byte("next"))
	if payload := receiveValue(t, messages); string(payload) != "delayed" || time.Since(startTime) < delay {
		t.Fatalf("%q arrived after %v, expected the delayed message after at least %v", payload, time.Since(startTime), delay)
	}
}
