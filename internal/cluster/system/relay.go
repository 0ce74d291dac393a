package system

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// callCheckInterval is how often CallWithLinkCheck checks the route of a call that has no answer yet.
const callCheckInterval = time.Second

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
	return callByRoute(ctx, n.Transport, n.ChooseRelay(callee), callee, method, request)
}

// callByRoute makes a direct call if relay is 0.
func callByRoute[Request, Response any](ctx context.Context, peers *transport.Transport, relay, callee base.NodeID, method transport.Method[Request, Response], request Request) (Response, error) {
	if relay != 0 {
		return CallThrough(ctx, peers, relay, callee, method, request)
	}
	return method.Call(ctx, peers, callee, request)
}

// CallWithLinkCheck is CallAroundDeadLink for a call with a long timeout. It fails, with an unknown outcome, once the link that it
// uses is found dead or a node on its route is marked as down. A slow call causes probes, so all nodes must not make one at once.
func CallWithLinkCheck[Request, Response any](ctx context.Context, n *Node, callee base.NodeID, method transport.Method[Request, Response], request Request) (Response, error) {
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	relay, startTopology := n.ChooseRelay(callee), n.GetTopology()
	go func() {
		for firstHop := cmp.Or(relay, callee); syncutil.Sleep(callContext, callCheckInterval) == nil; n.TrackLink(firstHop) {
			for _, node := range []base.NodeID{firstHop, callee} {
				if startTopology.IsUp(node) && !n.GetTopology().IsUp(node) {
					cancel(fmt.Errorf("node %d has been marked as down", node))
				}
			}
			if n.ChooseRelay(firstHop) != 0 {
				cancel(fmt.Errorf("the link to node %d is dead", firstHop))
			}
		}
	}()
	response, err := callByRoute(callContext, n.Transport, relay, callee, method, request)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		err = fmt.Errorf("call %s on node %d: %w", method.Name, callee, context.Cause(callContext))
	}
	return response, err
}
