package admin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

func TestAuditLogHasRefusalsWholeRequestsAndUnknownOutcomesButNoKey(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	node := testNode{Server: NewServer(Options{GetClusterID: func() string { return "own" }})}
	route := Route[echoRequest, Empty]{Method: http.MethodPost, Path: "/v1/echo", Role: auth.RoleAny}
	route.Handle(node.Server, func(ctx context.Context, _ echoRequest) (Empty, error) { return Empty{}, ctx.Err() })
	const target = "http://127.0.0.1/v1/echo"
	node.serveTestRequest(http.MethodPost, target, `{"text": "AGE-SECRET-KEY-1S3CRET `+strings.Repeat("id,", 10_000)+`last-id"}`, nil)
	node.serveTestRequest(http.MethodPost, target, strings.Repeat(" ", maxRequestBytes+1), nil)
	node.serveTestRequest(http.MethodPost, target, "{}", map[string]string{clusterHeader: "other"})
	node.serveTestRequest(http.MethodPost, target, "{}", map[string]string{"Sec-Fetch-Site": "cross-site"})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	node.http.Handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, target, nil))
	for fragment, expected := range map[string]int{"S3CRET": 0, "last-id": 1, "event=refused": 3, "event=unknown": 1, "event=failed": 0} {
		if count := strings.Count(log.String(), fragment); count != expected {
			t.Errorf("count of %q in the log = %d, expected %d", fragment, count, expected)
		}
	}
}
