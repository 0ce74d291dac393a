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
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// peerCallTimeout bounds a call to all nodes.
	peerCallTimeout = 3 * time.Second
	// The nodes together list about totalListedKeyCount keys, but each at least minListedKeyCount.
	totalListedKeyCount, minListedKeyCount = 6400, 32
)

// HotKeys is the response of ListHotKeysRoute.
type HotKeys struct {
	ClientLoad
	// MissingNodes did not answer, so the rates lack the commands that they received.
	MissingNodes []base.NodeID `json:"missing_nodes"`
}

// ListHotKeysRoute returns the busiest keys and users of the whole cluster.
var ListHotKeysRoute = admin.Route[admin.Empty, HotKeys]{Method: http.MethodGet, Path: "/v1/hot-keys", Role: auth.RoleRead}

var listLoadMethod = transport.Method[int, ClientLoad]{Name: "frontend.list_load"}

// listHotKeysMethod replaces listLoadMethod without base.FeatureLoadPlacement.
var listHotKeysMethod = transport.Method[int, []KeyLoad]{Name: "frontend.list_hot_keys"}

// HandleRoutes serves the admin routes of this package, and the calls of other nodes. Call it after Attach.
func (s *Server) HandleRoutes(adminServer *admin.Server, member *cluster.Member) {
	handleMemberCalls(s, scanKeysMethod, func(_ context.Context, scan kv.KeyScan) (kv.KeyPage, error) { return s.store.ScanKeys(scan) })
	handleMemberCalls(s, listHotKeysMethod, func(_ context.Context, count int) ([]KeyLoad, error) {
		keys := s.load.listLoad(count, s.Membership.GetTopology().GetShardCount()).Keys
		return slices.DeleteFunc(keys, func(key KeyLoad) bool { return key.ScannedKeysPerSecond != 0 }), nil
	})
	handleMemberCalls(s, listLoadMethod, func(_ context.Context, count int) (ClientLoad, error) {
		return s.load.listLoad(count, s.Membership.GetTopology().GetShardCount()), nil
	})
	handleMemberCalls(s, saveTopologyMethod, func(ctx context.Context, version uint64) (struct{}, error) {
		return struct{}{}, saveTopology(ctx, member, version)
	})
	SetWritePauseRoute.Handle(adminServer, func(ctx context.Context, pause WritePause) (WritePauseResult, error) {
		return s.setWritePause(ctx, member.GetCoordinator(), pause)
	})
	ListHotKeysRoute.Handle(adminServer, func(ctx context.Context, _ admin.Empty) (HotKeys, error) { return s.collectHotKeys(ctx), nil })
}

// collectHotKeys asks every node, because the node of a TXN's id counts its keys.
func (s *Server) collectHotKeys(ctx context.Context) HotKeys {
	current := s.Membership.GetTopology()
	count := min(max(totalListedKeyCount/len(current.Nodes), minListedKeyCount), health.MaxListedLoadCount)
	var loads []ClientLoad
	var failedNodes []base.NodeID
	if current.ClusterVersion.Supports(base.FeatureLoadPlacement) {
		loads, failedNodes = callAllNodes(ctx, s, listLoadMethod, count)
	} else {
		var keys [][]KeyLoad
		keys, failedNodes = callAllNodes(ctx, s, listHotKeysMethod, count)
		loads = []ClientLoad{{Keys: slices.Concat(keys...)}}
	}
	for index := range loads {
		loads[index].confine(admin.GetUserName(ctx), admin.GetKeyPrefixes(ctx))
	}
	return HotKeys{mergeClientLoads(loads, health.MaxListedLoadCount), failedNodes}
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
