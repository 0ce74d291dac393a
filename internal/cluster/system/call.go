package system

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// CallTimeout bounds one control call that does not wait for an event.
	CallTimeout = 2 * time.Second
	// LongCallTimeout bounds an exchange that includes a commit or a transfer of the whole topology.
	LongCallTimeout = 10 * time.Second
	// RetryInterval is the usual delay before a failed step is repeated, and MinRetryDelay the shortest.
	RetryInterval = time.Second
	MinRetryDelay = 10 * time.Millisecond
)

// ScaleInterval returns perNode times nodeCount, and at least minimum. It paces traffic to the
// coordinator so that the total rate does not grow with the cluster.
func ScaleInterval(minimum, perNode time.Duration, nodeCount int) time.Duration {
	return max(minimum, perNode*time.Duration(nodeCount))
}

// ComputeSpread returns the interval over which calls that all nodes make at once are spread, so
// that the coordinator gets about 500 a second. Unpaced retries starve the voters of the system
// group, which then cannot elect a leader (journal/membership-at-scale.md).
func ComputeSpread(current *topology.Topology) time.Duration {
	return ScaleInterval(MinRetryDelay, 2*time.Millisecond, len(current.Nodes))
}

// ComputeRetryTimeout returns how long one node-initiated call to the coordinator keeps retrying.
func ComputeRetryTimeout(current *topology.Topology) time.Duration {
	return max(LongCallTimeout, 16*ComputeSpread(current))
}

// CallCoordinator calls call with the node that is probably the coordinator, and repeats it after
// every error but ErrInvalidRequest until ctx ends. It then returns the last error. The context of call also ends when
// another coordinator becomes known, so a frozen one does not block the caller.
func (n *Node) CallCoordinator(ctx context.Context, call func(ctx context.Context, node base.NodeID) error) error {
	return n.retryCoordinatorCall(ctx, MinRetryDelay, call)
}

// retryCoordinatorCall backs off from firstDelay. A new term ends the backoff within firstDelay.
func (n *Node) retryCoordinatorCall(ctx context.Context, firstDelay time.Duration, call func(context.Context, base.NodeID) error) error {
	var lastErr error
	for attempt, delay := 0, firstDelay; ; attempt, delay = attempt+1, min(2*delay, max(RetryInterval, 4*firstDelay)) {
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
			n.WaitForNewTerm(attemptContext, term, node)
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
		n.WaitForNewTerm(backoffContext, term, 0)
		cancelBackoff()
		if syncutil.Sleep(ctx, rand.N(firstDelay)) != nil {
			return lastErr
		}
	}
}

// CallCoordinator calls a method that was registered with HandleAsCoordinator, and that every node
// may be calling at the same time.
func CallCoordinator[Request, Response any](ctx context.Context, n *Node, method transport.Method[Request, Response], request Request) (response Response, err error) {
	spread := ComputeSpread(n.GetTopology())
	err = n.retryCoordinatorCall(ctx, spread, func(ctx context.Context, node base.NodeID) error {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout+4*spread)
		defer cancel()
		response, err = CallAroundDeadLink(ctx, n, node, method, request)
		return err
	})
	return response, err
}

// HandleFromMember serves method, and refuses callers that have not joined the cluster.
func HandleFromMember[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	method.Handle(peers, func(ctx context.Context, from base.NodeID, request Request) (response Response, err error) {
		if from == 0 {
			return response, ErrCallerNotMember
		}
		return handle(ctx, request)
	})
}

// HandleAsCoordinator serves method, directly and through relays, with the result of getTerm. That is nil
// unless this node is the coordinator.
func HandleAsCoordinator[Term, Request, Response any](peers *transport.Transport, getTerm func() *Term, method transport.Method[Request, Response],
	handle func(*Term, base.NodeID, Request) (Response, error),
) {
	ServeRelay(peers, method)
	method.Handle(peers, func(_ context.Context, from base.NodeID, request Request) (response Response, err error) {
		term := getTerm()
		if term == nil {
			return response, ErrNotCoordinator
		}
		return handle(term, from, request)
	})
}
