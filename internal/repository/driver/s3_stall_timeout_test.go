package driver_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestLongerStallTimeoutKeepsTheFirstTryOfASlowRequest(t *testing.T) {
	setStaticCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_ = syncutil.Sleep(request.Context(), 5*time.Second)
		_, _ = io.WriteString(response, "<ListBucketResult></ListBucketResult>")
	}))
	defer server.Close()
	store, err := driver.Open(t.Context(), "s3://bucket?region=us-east-1&endpoint="+server.URL)
	mustSucceed(t, err)
	// A restart after the default timeout would end after 9 s.
	ctx, cancel := context.WithTimeout(driver.WithStallTimeout(t.Context(), time.Minute), 8900*time.Millisecond)
	defer cancel()
	mustSucceed(t, store.List(ctx, "d/", func(string, int64) error { return nil }))
}
