package admin

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

func TestForwardingEndsWhenTheCoordinatorIsSilent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, auth.Security{})
	probeMethod.Handle(cluster.nodes[0].options.Transport, func(ctx context.Context, _ base.NodeID, _ Empty) (Empty, error) {
		<-ctx.Done()
		return Empty{}, ctx.Err()
	})
	response := cluster.nodes[1].serveTestRequest("POST", "http://127.0.0.1/v1/repeats", `{"text":"hang"}`, nil)
	if response.Code != http.StatusServiceUnavailable {
		t.Errorf("status = %d, expected %d, on which a client tries another node", response.Code, http.StatusServiceUnavailable)
	}
}

func TestForwardingWaitsForACoordinatorThatAnswersProbes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, auth.Security{})
	route := Route[Empty, Empty]{Method: http.MethodPost, Path: "/v1/slow", Role: auth.RoleAdmin, RunsOnCoordinator: true}
	for _, node := range cluster.nodes {
		route.Handle(node.Server, func(ctx context.Context, _ Empty) (Empty, error) {
			return Empty{}, syncutil.Sleep(ctx, coordinatorSilenceTimeout+time.Second)
		})
	}
	if response := cluster.nodes[1].serveTestRequest("POST", "http://127.0.0.1/v1/slow", "", nil); response.Code != http.StatusOK {
		t.Errorf("response = %d %s, expected status %d", response.Code, response.Body, http.StatusOK)
	}
}
