package driver_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestS3UploadReportsProgressWhileCommitSendsItsBuffer(t *testing.T) {
	var reportCount atomic.Int64
	store := startUploadServer(t, nil, func(string, int, []byte) {})
	ctx := driver.WithTransferProgress(t.Context(), func() { reportCount.Add(1) })
	mustSucceed(t, driver.WriteObject(ctx, store, "object", make([]byte, partBytes)))
	if count := reportCount.Load(); count < partBytes/(128<<10) {
		t.Errorf("report count = %d, expected one for each 128 KiB of %d bytes", count, partBytes)
	}
}

// A restore refuses clients for as long as its safety snapshot reports progress.
func TestResendsAreProgressUntilTheRequestHasWaitedForItsLimit(t *testing.T) {
	const failureDelay = 100 * time.Millisecond
	setStaticCredentials(t)
	for maxWaitDuration, isProgressExpected := range map[time.Duration]bool{0: true, time.Minute: true, 2 * failureDelay: false} {
		var tryCount, laterReportCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if request.URL.Path == "/bucket/object" && tryCount.Add(1) < 3 {
				time.Sleep(failureDelay)
				response.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		store, err := driver.OpenWithAccount(t.Context(), "s3://bucket?region=us-east-1&endpoint="+server.URL, nil)
		mustSucceed(t, err)
		ctx := driver.WithTransferProgress(t.Context(), func() {
			if tryCount.Load() >= 2 {
				laterReportCount.Add(1)
			}
		})
		if maxWaitDuration > 0 {
			ctx = driver.WithResendProgressLimit(ctx, maxWaitDuration)
		}
		mustSucceed(t, driver.WriteObject(ctx, store, "object", make([]byte, 1<<20)))
		if count := laterReportCount.Load(); (count > 0) != isProgressExpected {
			t.Errorf("maxWaitDuration = %v: the second resend has %d reports, and isProgressExpected = %t", maxWaitDuration, count, isProgressExpected)
		}
	}
}

func TestReadReportsProgressBeforeItEnds(t *testing.T) {
	object := make([]byte, 4<<20)
	setStaticCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(object))
	}))
	t.Cleanup(server.Close)
	directory := t.TempDir()
	mustSucceed(t, os.WriteFile(filepath.Join(directory, "object"), object, 0o600))
	for _, location := range []string{directory, "s3://bucket?region=us-east-1&endpoint=" + server.URL} {
		store, err := driver.OpenWithAccount(t.Context(), location, nil)
		mustSucceed(t, err)
		var reportCount atomic.Int64
		count, err := store.ReadAt(driver.WithTransferProgress(t.Context(), func() { reportCount.Add(1) }), "object", make([]byte, len(object)), 0)
		if err != nil || count != len(object) || reportCount.Load() < 2 {
			t.Errorf("%s: read %d bytes with %d reports and the error %v, expected %d bytes with several reports", location, count, reportCount.Load(), err, len(object))
		}
	}
}
