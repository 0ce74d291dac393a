//go:build external

package driver_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func TestS3(t *testing.T) {
	server := s3test.Start(t)
	s3test.SetEnvironment(t, s3test.Administrator)
	openStore := func(t *testing.T) driver.Driver {
		return mustOpen(t, s3test.FormatURL(server.Endpoint, s3test.Bucket, t.Name()))
	}
	t.Run("Conformance", func(t *testing.T) {
		runConformanceSuite(t, openStore)
		clustertest.WaitUntil(t, func() error {
			result, err := server.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(s3test.Bucket)})
			if err == nil && len(result.Uploads) > 0 {
				return errors.New("a multipart upload remains for " + *result.Uploads[0].Key)
			}
			return err
		})
	})
	t.Run("VersionedBucket", func(t *testing.T) { testVersionedBucket(t, server) })
	t.Run("AbortsOnlySelectedUploads", func(t *testing.T) {
		for _, name := range []string{"a/abandoned", "a/running", "b/abandoned"} {
			upload, err := server.Client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(s3test.Bucket), Key: new(t.Name() + "/" + name)})
			mustSucceed(t, err)
			_, err = server.Client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part")})
			mustSucceed(t, err)
		}
		mustSucceed(t, openStore(t).AbortUploads(t.Context(), "a/", func(name string) bool { return name != "a/running" }))
		// Credentials without the permission abort nothing, and that is no error.
		s3test.SetEnvironment(t, s3test.Auditor)
		mustSucceed(t, openStore(t).AbortUploads(t.Context(), "", func(string) bool { return true }))
		result, err := server.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(s3test.Bucket)})
		mustSucceed(t, err)
		var names []string
		for _, upload := range result.Uploads {
			names = append(names, strings.TrimPrefix(*upload.Key, t.Name()+"/"))
		}
		slices.Sort(names)
		if expected := []string{"a/running", "b/abandoned"}; !slices.Equal(names, expected) {
			t.Errorf("remaining uploads = %v, expected %v", names, expected)
		}
	})
	t.Run("RetriesTransientFailures", func(t *testing.T) {
		proxy := newFailingProxy(t, server.Endpoint)
		store := mustOpen(t, s3test.FormatURL(proxy.URL, s3test.Bucket, t.Name()))
		data := generateBytes(20 << 20)
		mustSucceed(t, driver.WriteObject(t.Context(), store, "a/large", data))
		mustSucceed(t, driver.WriteObject(t.Context(), store, "a/small", data[:100]))
		expectObject(t, store, "a/large", data)
		if sizes := listSizes(t, store, "a/"); len(sizes) != 2 {
			t.Errorf("objects = %v, expected 2", sizes)
		}
		mustSucceed(t, deleteObject(t, store, "a/small"))
		expectAbsent(t, store, "a/small")
	})
	t.Run("Faults", func(t *testing.T) { runFaultSuite(t, server) })
	t.Run("ReloadsRenewedCredentials", func(t *testing.T) { testReloadsRenewedCredentials(t, server) })
	t.Run("DeleteMarkerFreesNothing", func(t *testing.T) {
		_, err := server.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("locked"), ObjectLockEnabledForBucket: new(true)})
		mustSucceed(t, err)
		for bucket, expectedHidden := range map[string][]string{s3test.Bucket: nil, "locked": {"a/1"}} {
			store := mustOpen(t, s3test.FormatURL(server.Endpoint, bucket, t.Name()))
			for _, name := range []string{"a/1", "a/3"} {
				mustSucceed(t, driver.WriteObject(t.Context(), store, name, []byte("data")))
				if isFreed, err := store.Delete(t.Context(), name); err != nil || isFreed != (expectedHidden == nil) {
					t.Errorf("bucket %s: freed = %t with error %v", bucket, isFreed, err)
				}
			}
			if hidden, err := store.ListHidden(t.Context(), "a/", "a/2"); err != nil || !slices.Equal(hidden, expectedHidden) {
				t.Errorf("bucket %s: hidden names = %v with error %v, expected %v", bucket, hidden, err, expectedHidden)
			}
		}
	})
	t.Run("ReadOnlyCredentials", func(t *testing.T) {
		mustSucceed(t, driver.WriteObject(t.Context(), openStore(t), "a/object", []byte("data")))
		s3test.SetEnvironment(t, s3test.Auditor)
		store := openStore(t)
		expectObject(t, store, "a/object", []byte("data"))
		if driver.WriteObject(t.Context(), store, "a/other", nil) == nil || deleteObject(t, store, "a/object") == nil {
			t.Error("a write or a deletion with read-only credentials reported success")
		}
	})
	t.Run("WrongCredentialsAreNotLoss", func(t *testing.T) {
		s3test.SetEnvironment(t, "nobody")
		expectUnreachable(t.Context(), t, openStore(t))
	})
	t.Run("MissingBucketIsNotLoss", func(t *testing.T) {
		expectUnreachable(t.Context(), t, mustOpen(t, s3test.FormatURL(server.Endpoint, "absent", "prefix")))
	})
	t.Run("FrozenServerIsNotLoss", func(t *testing.T) {
		mustSucceed(t, server.Signal(syscall.SIGSTOP))
		defer func() { _ = server.Signal(syscall.SIGCONT) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		store := openStore(t)
		// SIGSTOP is asynchronous, so the server may still answer the first requests.
		for ctx.Err() == nil {
			_, _ = store.ReadAt(ctx, "a/object", make([]byte, 1), 0)
		}
		ctx, cancel = context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		expectUnreachable(ctx, t, store)
	})
}

func expectUnreachable(ctx context.Context, t *testing.T, store driver.Driver) {
	t.Helper()
	_, readErr := store.ReadAt(ctx, "a/object", make([]byte, 1), 0)
	for _, err := range []error{readErr, store.List(ctx, "", func(string, int64) error { return nil })} {
		if err == nil || errors.Is(err, driver.ErrNotFound) {
			t.Errorf("error = %v, expected one that is not ErrNotFound", err)
		}
	}
}

// newFailingProxy answers the first try of each request with status 503. It cuts the connection in
// the body of the second try of each large download.
func newFailingProxy(t *testing.T, endpoint string) *httptest.Server {
	target, err := url.Parse(endpoint)
	mustSucceed(t, err)
	var mutex sync.Mutex
	tryCounts := make(map[string]int)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		key := request.Method + request.URL.String()
		mutex.Lock()
		tryCounts[key]++
		tryCount := tryCounts[key]
		mutex.Unlock()
		if tryCount == 1 {
			_, _ = io.Copy(io.Discard, request.Body)
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			return
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		proxy.ModifyResponse = func(response *http.Response) error {
			if tryCount == 2 && request.Method == http.MethodGet && response.ContentLength > 1<<20 {
				response.Body = struct {
					io.Reader
					io.Closer
				}{io.LimitReader(response.Body, 1<<20), response.Body}
			}
			return nil
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server
}
