package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
)

func TestCheckProbesTheNodesOnlyIfEveryReleaseHasThatRoute(t *testing.T) {
	for version, expectedStatus := range map[base.ClusterVersion]int{4: 0, 5: 1} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/healthz" {
				_, _ = io.WriteString(writer, "ok\n")
				return
			}
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(health.Status{SupportedClusterVersion: version, IsHealthy: request.URL.Path != health.CheckRoute.Path})
		}))
		expectExitStatus(t, expectedStatus, "", "status", "--check", "--admin", server.Listener.Addr().String())
		server.Close()
	}
}
