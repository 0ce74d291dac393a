package frontend

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// peerCallTimeout bounds a call to all nodes.
	peerCallTimeout = 3 * time.Second
	// MaxHotKeyCount is the number of keys in the response of ListHotKeysRoute.
	MaxHotKeyCount = 200
)

// HotKeys is the response of ListHotKeysRoute.
type HotKeys struct {
	// Keys is in descending order of load.
	Keys []KeyLoad `json:"keys"`
	// MissingNodes did not answer, so Keys lacks the commands that they received.
	MissingNodes []base.NodeID `json:"missing_nodes"`
}

// ListHotKeysRoute returns the keys that the most commands of the whole cluster have recently named.
var ListHotKeysRoute = admin.Route[admin.Empty, HotKeys]{Method: http.MethodGet, Path: "/v1/hot-keys", Role: auth.RoleRead}

var listHotKeysMethod = transport.Method[int, []KeyLoad]{Name: "frontend.list_hot_keys"}

// HandleRoutes serves the admin routes of this package, and the calls of other nodes. Call it after Attach.
func (s *Server) HandleRoutes(adminServer *admin.Server, member *cluster.Member) {
	handleMemberCalls(s, scanKeysMethod, func(_ context.Context, scan kv.KeyScan) (kv.KeyPage, error) { return s.store.ScanKeys(scan) })
	handleMemberCalls(s, listHotKeysMethod, func(_ context.Context, count int) ([]KeyLoad, error) {
		return s.load.listHotKeys(count, s.Membership.GetTopology().GetShardCount()), nil
	})
	handleMemberCalls(s, saveTopologyMethod, func(ctx context.Context, version uint64) (struct{}, error) {
		return struct{}{}, saveTopology(ctx, member, version)
	})
	SetWritePauseRoute.Handle(adminServer, func(ctx context.Context, pause WritePause) (WritePauseResult, error) {
		return s.setWritePause(ctx, member.GetCoordinator(), pause)
	})
	// The node of a TXN's id counts its keys, so the load of one key is spread over all nodes.
	ListHotKeysRoute.Handle(adminServer, func(ctx context.Context, _ admin.Empty) (HotKeys, error) {
		loads, failedNodes := callAllNodes(ctx, s, listHotKeysMethod, MaxHotKeyCount)
		return HotKeys{Keys: mergeKeyLoads(slices.Concat(loads...), MaxHotKeyCount), MissingNodes: failedNodes}, nil
	})
}

func handleMemberCalls[Request, Response any](s *Server, method transport.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	method.Handle(s.Transport, func(ctx context.Context, from base.NodeID, request Request) (response Response, err error) {
		if from == 0 {
			return response, errors.New("the caller is not a member of this cluster")
		}
		return handle(ctx, request)
	})
}

// callAllNodes calls method on every node concurrently. The response of a failed node is the zero value.
func callAllNodes[Request, Response any](ctx context.Context, s *Server, method transport.Method[Request, Response], request Request) (responses []Response, failedNodes []base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	nodes := s.Membership.GetTopology().Nodes
	responses, failedNodes = make([]Response, len(nodes)), []base.NodeID{}
	callErrors := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { responses[index], callErrors[index] = method.Call(ctx, s.Transport, node.ID, request) })
	}
	calls.Wait()
	for index, node := range nodes {
		if callErrors[index] != nil {
			failedNodes = append(failedNodes, node.ID)
		}
	}
	return responses, failedNodes
}
