package driver_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func setStaticCredentials(t *testing.T) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

func TestConcurrentS3ReadsReuseTheirConnections(t *testing.T) {
	const readerCount, roundCount, objectBytes = 64, 10, 100
	setStaticCredentials(t)
	// No request is answered until all of its round have arrived, so all connections become idle at once.
	var arrivals [roundCount]sync.WaitGroup
	for round := range arrivals {
		arrivals[round].Add(readerCount)
	}
	var requestCount, connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		arrival := &arrivals[(requestCount.Add(1)-1)/readerCount]
		arrival.Done()
		arrival.Wait()
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", objectBytes-1, objectBytes))
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = writer.Write(make([]byte, objectBytes))
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	store := mustOpen(t, "s3://bucket?region=us-east-1&endpoint="+server.URL)
	for range roundCount {
		var readers errgroup.Group
		for range readerCount {
			readers.Go(func() error {
				_, err := store.ReadAt(t.Context(), "object", make([]byte, objectBytes), 0)
				return err
			})
		}
		mustSucceed(t, readers.Wait())
	}
	if count := connectionCount.Load(); count > 2*readerCount {
		t.Fatalf("%d reads opened %d connections, expected about %d", readerCount*roundCount, count, readerCount)
	}
}

func TestAcceptEncodingIsSentButNotSigned(t *testing.T) {
	setStaticCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		encoding, authorization := request.Header.Get("Accept-Encoding"), request.Header.Get("Authorization")
		if encoding != "identity" || !strings.Contains(authorization, "SignedHeaders") || strings.Contains(authorization, "accept-encoding") {
			t.Errorf("Accept-Encoding = %q with the authorization %q, expected identity and no signature of it", encoding, authorization)
		}
	}))
	defer server.Close()
	mustSucceed(t, driver.WriteObject(t.Context(), mustOpen(t, "s3://bucket?region=us-east-1&endpoint="+server.URL), "object", nil))
}
