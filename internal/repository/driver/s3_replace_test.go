package driver_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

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

func TestReplaceReportsARetry(t *testing.T) {
	setStaticCredentials(t)
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			response.WriteHeader(http.StatusGatewayTimeout)
		}
	}))
	defer server.Close()
	opened := mustOpen(t, "s3://bucket?region=us-east-1&endpoint="+server.URL)
	for _, expected := range []bool{true, false} {
		isReported := false
		err := opened.Replace(driver.WithReplaceRetryReport(t.Context(), func() { isReported = true }), "name", nil)
		if err != nil || isReported != expected {
			t.Errorf("isReported = %t with error %v, expected %t", isReported, err, expected)
		}
	}
}

func TestParallelTriesOfAReadDoNotMixVersions(t *testing.T) {
	setStaticCredentials(t)
	var requestCount atomic.Int32
	secondHasStarted := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Length", "6")
		controller := http.NewResponseController(response)
		switch requestCount.Add(1) {
		case 1:
			_ = controller.Flush()
			<-secondHasStarted
			time.Sleep(200 * time.Millisecond) // The second try then waits for the buffer.
			_, _ = response.Write([]byte("oldold"))
		case 2:
			_, _ = response.Write([]byte("new"))
			_ = controller.Flush()
			close(secondHasStarted)
			fallthrough
		default:
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	buffer := make([]byte, 6)
	_, err := mustOpen(t, "s3://bucket?region=us-east-1&endpoint="+server.URL).ReadAt(t.Context(), "name", buffer, 0)
	if err != nil || string(buffer) != "oldold" {
		t.Errorf("buffer = %q with error %v, expected the first version", buffer, err)
	}
}
