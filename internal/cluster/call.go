package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const minRetryDelay = 10 * time.Millisecond

// scaleInterval returns perNode times nodeCount, and at least minimum. It paces traffic to the
// coordinator so that the total rate does not grow with the cluster.
func scaleInterval(minimum, perNode time.Duration, nodeCount int) time.Duration {
	return max(minimum, perNode*time.Duration(nodeCount))
}

// computeSpread returns the interval over which calls that all nodes make at once are spread, so
// that the coordinator gets about 500 a second. Unpaced retries starve the voters of the system
// group, which then cannot elect a leader (journal/membership-at-scale.md).
func computeSpread(current *topology.Topology) time.Duration {
	return scaleInterval(minRetryDelay, 2*time.Millisecond, len(current.Nodes))
}

// computeRetryTimeout returns how long one node-initiated call to the coordinator keeps retrying.
func computeRetryTimeout(current *topology.Topology) time.Duration {
	return max(joinTimeout, 16*computeSpread(current))
}

// CallCoordinator calls call with the node that is probably the coordinator, and repeats it after
// every error but ErrInvalidRequest until ctx ends. It then returns the last error. The context of call also ends when
// another coordinator becomes known, so a frozen one does not block the caller.
func (n *localNode) CallCoordinator(ctx context.Context, call func(ctx context.Context, node base.NodeID) error) error {
	return n.retryCoordinatorCall(ctx, minRetryDelay, call)
}

// retryCoordinatorCall backs off from firstDelay. A new term ends the backoff within firstDelay.
func (n *localNode) retryCoordinatorCall(ctx context.Context, firstDelay time.Duration, call func(context.Context, base.NodeID) error) error {
	var lastErr error
	for attempt, delay := 0, firstDelay; ; attempt, delay = attempt+1, min(2*delay, max(retryInterval, 4*firstDelay)) {
		current := n.GetTopology()
		if current == nil {
			return ErrNotInitialized
		}
		node, term := current.GetCoordinator()
		if voters := current.GetShard(topology.SystemShard).Replicas; attempt%3 == 2 {
			// A node that is not yet part of the rings may have missed the leader's report.
			node = voters[rand.N(len(voters))].Node()
		}
		attemptContext, cancel := context.WithCancel(ctx)
		go func() {
			n.waitForNewTerm(attemptContext, term, node)
			cancel()
		}()
		err := call(attemptContext, node)
		cancel()
		if err == nil || errors.Is(err, ErrInvalidRequest) {
			return err
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		backoffContext, cancelBackoff := context.WithTimeout(ctx, delay)
		n.waitForNewTerm(backoffContext, term, 0)
		cancelBackoff()
		if syncutil.Sleep(ctx, rand.N(firstDelay)) != nil {
			return lastErr
		}
	}
}

// callCoordinator calls a method that was registered with handleAsCoordinator, and that every node
// may be calling at the same time.
func callCoordinator[Request, Response any](ctx context.Context, n *localNode, method transport.Method[Request, Response], request Request) (response Response, err error) {
	spread := computeSpread(n.GetTopology())
	err = n.retryCoordinatorCall(ctx, spread, func(ctx context.Context, node base.NodeID) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout+4*spread)
		defer cancel()
		if slices.Contains(n.links.listUnreachableNodes(), node) {
			if chosen := n.links.chooseRelays(node, 1); len(chosen) > 0 {
				response, err = getRelayMethod(method).Call(ctx, n.transport, chosen[0], relayedRequest[Request]{node, request})
				return err
			}
		}
		response, err = method.Call(ctx, n.transport, node, request)
		return err
	})
	return response, err
}

func handleAsCoordinator[Request, Response any](m *Member, method transport.Method[Request, Response], handle func(*Coordinator, base.NodeID, Request) (Response, error)) {
	serveRelay(m.transport, method)
	method.Handle(m.transport, func(_ context.Context, from base.NodeID, request Request) (response Response, err error) {
		coordinator := m.GetCoordinator()
		if coordinator == nil {
			return response, ErrNotCoordinator
		}
		return handle(coordinator, from, request)
	})
}

// HandleFromMember serves method, and refuses callers that have not joined the cluster.
func HandleFromMember[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	method.Handle(peers, func(ctx context.Context, from base.NodeID, request Request) (response Response, err error) {
		if from == 0 {
			return response, errCallerNotMember
		}
		return handle(ctx, request)
	})
}
