package system

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// relayedRequest asks a node to make a call for one that cannot reach To.
type relayedRequest[Request any] struct {
	To      base.NodeID
	Request Request
}

func getRelayMethod[Request, Response any](method transport.Method[Request, Response]) transport.Method[relayedRequest[Request], Response] {
	return transport.Method[relayedRequest[Request], Response]{Name: method.Name + ".relay", IsProbe: method.IsProbe}
}

// ServeRelay lets members call method on other nodes through this one.
func ServeRelay[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response]) {
	HandleFromMember(peers, getRelayMethod(method), func(ctx context.Context, relayed relayedRequest[Request]) (Response, error) {
		return method.Call(ctx, peers, relayed.To, relayed.Request)
	})
}

// HandleWithRelay is HandleFromMember together with ServeRelay.
func HandleWithRelay[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	HandleFromMember(peers, method, handle)
	ServeRelay(peers, method)
}

// CallThrough asks relay to call method on callee.
func CallThrough[Request, Response any](ctx context.Context, peers *transport.Transport, relay, callee base.NodeID, method transport.Method[Request, Response], request Request) (Response, error) {
	return getRelayMethod(method).Call(ctx, peers, relay, relayedRequest[Request]{callee, request})
}

// CallAroundDeadLink calls method on callee, through a relay if the link to it is known to be dead.
func CallAroundDeadLink[Request, Response any](ctx context.Context, n *Node, callee base.NodeID, method transport.Method[Request, Response], request Request) (Response, error) {
	if relay := n.ChooseRelay(callee); relay != 0 {
		return CallThrough(ctx, n.Transport, relay, callee, method, request)
	}
	return method.Call(ctx, n.Transport, callee, request)
}
