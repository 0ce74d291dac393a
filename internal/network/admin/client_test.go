package admin

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

// A node that is cut off from the coordinator answers probes, but no request.
func TestClientLeavesANodeAfterTheCallersTimeout(t *testing.T) {
	cluster := startCluster(t, auth.Security{})
	route := Route[echoRequest, int]{Method: http.MethodGet, Path: "/v1/index", Role: auth.RoleAny}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var silentIndex atomic.Int64
	for index, node := range cluster.nodes {
		route.Handle(node.Server, func(requestContext context.Context, _ echoRequest) (int, error) {
			if ctx.Err() == nil {
				silentIndex.Store(int64(index))
				cancel()
				<-requestContext.Done()
			}
			return index, nil
		})
	}
	client := newTestClient(t, ClientOptions{}, cluster.nodes[0].address, cluster.nodes[1].address)
	if _, err := route.Call(ctx, client, echoRequest{}); err == nil {
		t.Fatal("the canceled call succeeded")
	}
	if client.preferredIndex.Load() == silentIndex.Load() {
		t.Errorf("the client still prefers address %d, expected the other one", silentIndex.Load())
	}
}
