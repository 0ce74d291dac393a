package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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

func TestClientTreatsTheGatewayErrorOfAProxyAsALostConnection(t *testing.T) {
	node := startCluster(t, auth.Security{}).nodes[0]
	read := Route[echoRequest, int]{Method: http.MethodGet, Path: "/v1/read", Role: auth.RoleAny}
	write := Route[echoRequest, int]{Method: http.MethodPost, Path: "/v1/write", Role: auth.RoleAny}
	read.Handle(node.Server, func(context.Context, echoRequest) (int, error) { return 1, nil })
	var failureStatus atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.address})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if (request.URL.Path == read.Path || request.URL.Path == write.Path) && failureStatus.Load() != 0 {
			writer.WriteHeader(int(failureStatus.Swap(0)))
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	client := newTestClient(t, ClientOptions{}, server.Listener.Addr().String())
	for _, status := range []int64{http.StatusBadGateway, http.StatusGatewayTimeout} {
		failureStatus.Store(status)
		if _, err := read.Call(t.Context(), client, echoRequest{}); err != nil {
			t.Errorf("GET after status %d = %v, expected a successful retry", status, err)
		}
		failureStatus.Store(status)
		if _, err := write.Call(t.Context(), client, echoRequest{}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("POST after status %d = %v, expected ErrOutcomeUnknown", status, err)
		}
	}
}
