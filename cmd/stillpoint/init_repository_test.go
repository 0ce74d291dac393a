package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func TestInitRepeatsARepositoryCheckThatSkippedANode(t *testing.T) {
	for needsAllNodes, expectedCount := range map[bool]int32{true: 2, false: 1} {
		// The node is down from the first check on, for two status requests.
		var checkCount, statusCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/healthz" {
				_, _ = io.WriteString(writer, "ok\n")
				return
			}
			var status cluster.Status
			if request.URL.Path == snapshot.CheckRepositoryRoute.Path {
				checkCount.Add(1)
			} else if request.URL.Path == cluster.StatusRoute.Path && checkCount.Load() > 0 && statusCount.Add(1) <= 2 {
				status.Nodes = []cluster.NodeStatus{{State: cluster.StateDown}}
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
		if ids, err := checkRepositoryOnNodes(command, client, needsAllNodes); err != nil || len(ids) > 0 || checkCount.Load() != expectedCount {
			t.Errorf("needsAllNodes %t: %d checks, untested nodes %v and error %v, expected %d checks", needsAllNodes, checkCount.Load(), ids, err, expectedCount)
		}
	}
}

func TestKnownIssueRepeatedInitSkipsANodeThatIsDown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			_, _ = io.WriteString(writer, "ok\n")
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(cluster.Status{Nodes: []cluster.NodeStatus{{State: cluster.StateDown}}})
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
	// needsAllNodes is false for a cluster that was already initialized.
	untestedIDs, err := checkRepositoryOnNodes(command, client, false)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if len(untestedIDs) == 0 {
		violation = fmt.Errorf("untested nodes = %v, expected the node that is down", untestedIDs)
	}
	testkit.ExpectFailure(t, violation)
}
