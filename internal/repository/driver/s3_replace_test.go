package driver_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestServerThatNeverOverwritesCountsAsWriteOnce(t *testing.T) {
	setStaticCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
	}))
	defer server.Close()
	err := mustOpen(t, "s3://bucket?region=us-east-1&endpoint="+server.URL).Replace(t.Context(), "name", nil)
	if !errors.Is(err, driver.ErrAccessDenied) || errors.Is(err, driver.ErrExists) {
		t.Errorf("error = %v, expected only ErrAccessDenied", err)
	}
}
