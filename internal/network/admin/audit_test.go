package admin

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

type failingResponse struct{ Reason string }

func (r failingResponse) GetFailure() error { return errors.New(r.Reason) }

func TestAuditLogHasTheOutcomeAndNoSecret(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	node := testNode{Server: NewServer(Options{})}
	route := Route[echoRequest, failingResponse]{Method: http.MethodPost, Path: "/v1/fail", Role: auth.RoleAny}
	route.Handle(node.Server, func(_ context.Context, request echoRequest) (failingResponse, error) {
		return failingResponse{request.Text}, nil
	})
	bodies := []string{
		`{"text": "s3://bucket?region=north&AWS_SECRET_ACCESS_KEY=s3cret"}`,
		`{"text": "s3:\/\/bucket?region=north\u0026secret=a\/s3cret"}`,
		`{"text": "s3://key:a@b/ s3cret@bucket"}`,
		`{"text": "s3://bucket?endpoint=http%3A%2F%2Fkey%3As3cret%40host"}`,
		`{"text": "s3://bucket?region=north;token=s3cret"}`,
		`{"secret_access_key": "s3cret"}`,
	}
	for _, body := range bodies {
		node.serveTestRequest(http.MethodPost, "http://127.0.0.1/v1/fail", body, nil)
	}
	if text := log.String(); strings.Contains(text, "s3cret") || !strings.Contains(text, "region=north") || strings.Count(text, "event=failed") != len(bodies) {
		t.Errorf("expected %d failures, the region and no secret:\n%s", len(bodies), text)
	}
}
