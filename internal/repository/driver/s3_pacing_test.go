package driver_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestS3UploadWaitsForItsPacer(t *testing.T) {
	const objectBytes, maxStepBytes = 4 << 20, 128 << 10
	setStaticCredentials(t)
	var storedBytes, pacedBytes atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if count, err := io.Copy(io.Discard, request.Body); err == nil {
			storedBytes.Add(count)
		}
	}))
	defer server.Close()
	store := mustOpen(t, "s3://bucket?region=us-east-1&endpoint="+server.URL)

	ctx := driver.WithUploadPacer(t.Context(), func(_ context.Context, byteCount int) error {
		if pacedBytes.Add(int64(byteCount)); byteCount > maxStepBytes {
			t.Errorf("step has %d bytes, expected at most %d", byteCount, maxStepBytes)
		}
		return nil
	})
	mustSucceed(t, driver.WriteObject(ctx, store, "object", make([]byte, objectBytes)))
	if storedBytes.Load() != objectBytes || pacedBytes.Load() < objectBytes-maxStepBytes {
		t.Fatalf("stored %d bytes and paced %d, expected %d", storedBytes.Load(), pacedBytes.Load(), objectBytes)
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx = driver.WithUploadPacer(ctx, func(context.Context, int) error {
		cancel()
		return context.Canceled
	})
	if err := driver.WriteObject(ctx, store, "canceled", make([]byte, objectBytes)); !errors.Is(err, context.Canceled) || storedBytes.Load() != objectBytes {
		t.Fatalf("error = %v with %d bytes stored, expected context.Canceled and only the first object", err, storedBytes.Load())
	}
}
