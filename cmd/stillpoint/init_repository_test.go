package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// runRepositoryCheck runs checkRepositoryOnNodes against a server whose status has the result of listNodes.
func runRepositoryCheck(t *testing.T, timeout time.Duration, listNodes func(checkCount int32) []health.NodeStatus) (untestedIDs []base.NodeID, checkCount int32) {
	var checkCounter atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var status health.Status
		switch request.URL.Path {
		case "/healthz":
			_, _ = io.WriteString(writer, "ok\n")
			return
		case snapshot.CheckRepositoryRoute.Path:
			checkCounter.Add(1)
		case health.StatusRoute.Path:
			status.Nodes = listNodes(checkCounter.Load())
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(status)
	}))
	t.Cleanup(server.Close)
	client, err := admin.NewClient(admin.ClientOptions{Addresses: []string{server.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	command := newInitCommand()
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	untestedIDs, err = checkRepositoryOnNodes(command, client, timeout)
	if err != nil {
		t.Fatal(err)
	}
	return untestedIDs, checkCounter.Load()
}

func TestInitRepeatsARepositoryCheckThatSkippedANode(t *testing.T) {
	// The node is down from the first check on, for two status requests.
	var statusCount atomic.Int32
	untestedIDs, checkCount := runRepositoryCheck(t, downNodeTimeout, func(checkCount int32) []health.NodeStatus {
		if checkCount > 0 && statusCount.Add(1) <= 2 {
			return []health.NodeStatus{{State: health.StateDown}}
		}
		return nil
	})
	if len(untestedIDs) > 0 || checkCount != 2 {
		t.Errorf("%d checks and untested nodes %v, expected 2 checks and no such node", checkCount, untestedIDs)
	}
}

func TestInitReportsEachNodeThatIsDownAndMayReturn(t *testing.T) {
	untestedIDs, _ := runRepositoryCheck(t, 0, func(int32) []health.NodeStatus {
		return []health.NodeStatus{
			{ID: 1, State: health.StateUp, Mode: "ACTIVE"},
			{ID: 2, State: health.StateDown, Mode: "ACTIVE"},
			{ID: 3, State: health.StateDown, Mode: "DRAINED"},
			{ID: 4, State: health.StateDown, Mode: "REPLACED"},
			{ID: 5, State: health.StateDown, Mode: "LOST"},
		}
	})
	if expected := []base.NodeID{2, 3}; !slices.Equal(untestedIDs, expected) {
		t.Errorf("untested nodes = %v, expected %v", untestedIDs, expected)
	}
}
