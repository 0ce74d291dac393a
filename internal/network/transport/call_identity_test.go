package transport

import (
	"context"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestCallAfterSetIdentityUsesNoConnectionThatWasBusy(t *testing.T) {
	network := &testNetwork{TB: t}
	caller, callee := network.startNode(0), network.startNode(1)
	method, started, released := Method[bool, base.NodeID]{Name: "test.caller"}, make(chan bool), make(chan bool)
	method.Handle(callee, func(_ context.Context, from base.NodeID, isBlocking bool) (base.NodeID, error) {
		if isBlocking {
			started <- true
			<-released
		}
		return from, nil
	})
	callers := make(chan base.NodeID)
	callMethod := func(isBlocking bool) {
		from, err := method.CallAddress(t.Context(), caller, callee.GetAddress(), isBlocking)
		if err != nil {
			t.Error(err)
		}
		callers <- from
	}
	go callMethod(true)
	receiveValue(t, started)
	caller.SetIdentity("cluster", 2)
	for _, hasEarlierCall := range []bool{true, false} {
		go callMethod(false)
		if from := receiveValue(t, callers); from != 2 {
			t.Fatalf("caller = %d, expected 2", from)
		}
		if hasEarlierCall {
			close(released)
			receiveValue(t, callers)
		}
	}
}

func TestCallAfterTheCalleeHasJoinedUsesNoEarlierConnection(t *testing.T) {
	network := &testNetwork{TB: t}
	caller, callee := network.startNode(1), network.startNode(0)
	method := Method[struct{}, base.NodeID]{Name: "test.caller"}
	method.Handle(callee, func(_ context.Context, from base.NodeID, _ struct{}) (base.NodeID, error) { return from, nil })
	for _, expected := range []base.NodeID{0, 1} {
		if from, err := method.CallAddress(t.Context(), caller, callee.GetAddress(), struct{}{}); err != nil || from != expected {
			t.Fatalf("caller = %d with error %v, expected %d", from, err, expected)
		}
		callee.SetIdentity("cluster", 2)
	}
}
