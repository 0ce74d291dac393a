package driver_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// openMockServer numbers the requests from 1.
func openMockServer(t *testing.T, handle func(requestNumber int64, writer http.ResponseWriter, request *http.Request)) driver.Driver {
	setStaticCredentials(t)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { handle(requestCount.Add(1), writer, request) }))
	t.Cleanup(server.Close)
	return mustOpen(t, "s3://bucket/prefix?region=us-east-1&endpoint="+server.URL)
}

// The first body sends a byte after each byteDelay, so it never ends within the test.
func TestSecondTryReplacesASlowOrStalledBody(t *testing.T) {
	for objectBytes, byteDelay := range map[int]time.Duration{1 << 20: 10 * time.Millisecond, 1 << 10: time.Hour} {
		expected := bytes.Repeat([]byte("n"), objectBytes)
		store := openMockServer(t, func(requestNumber int64, writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", fmt.Sprint(objectBytes))
			if requestNumber > 1 {
				_, _ = writer.Write(expected)
				return
			}
			for request.Context().Err() == nil {
				_, _ = writer.Write([]byte("o"))
				_ = http.NewResponseController(writer).Flush()
				select {
				case <-time.After(byteDelay):
				case <-request.Context().Done():
				}
			}
		})
		ctx, cancel := context.WithTimeout(driver.WithStallTimeout(t.Context(), time.Hour), 30*time.Second)
		buffer := make([]byte, objectBytes)
		if count, err := store.ReadAt(ctx, "object", buffer, 0); err != nil || count != objectBytes || !bytes.Equal(buffer, expected) {
			t.Errorf("byteDelay = %v: ReadAt returned %d bytes %.20q with error %v, expected the second body", byteDelay, count, buffer, err)
		}
		cancel()
	}
}

func TestListHiddenReportsAnErrorOfALaterPage(t *testing.T) {
	store := openMockServer(t, func(requestNumber int64, writer http.ResponseWriter, _ *http.Request) {
		if requestNumber > 1 {
			http.Error(writer, "<Error><Code>InvalidArgument</Code></Error>", http.StatusBadRequest)
			return
		}
		fmt.Fprint(writer, "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>prefix/a</NextKeyMarker><NextVersionIdMarker>1</NextVersionIdMarker></ListVersionsResult>")
	})
	if names, err := store.ListHidden(t.Context(), "", ""); err == nil {
		t.Errorf("ListHidden returned %q and no error, expected the error of page 2", names)
	}
}
