//go:build external

package restore_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

const linkStepBytes = 16 << 10

type limitedBody struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter
}

func (b limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), linkStepBytes)])
	if waitErr := b.limiter.WaitN(b.ctx, count); waitErr != nil {
		return count, waitErr
	}
	return count, err
}

// startBehindLink returns a node that takes no cut by itself, and the limits of its link to S3 in bytes per second.
func startBehindLink(t *testing.T) (cluster testCluster, uploadLimiter, downloadLimiter *rate.Limiter) {
	return startBehindFailingLink(t, 1, func(*http.Request) bool { return false })
}

// startBehindFailingLink is startBehindLink, but the requests for which isRefused is true get the status 503.
// Each of nodeCount nodes has the only replica of one shard.
func startBehindFailingLink(t *testing.T, nodeCount int, isRefused func(*http.Request) bool) (cluster testCluster, uploadLimiter, downloadLimiter *rate.Limiter) {
	t.Parallel()
	target, err := url.Parse(s3test.Start(t).Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	uploadLimiter, downloadLimiter = rate.NewLimiter(rate.Inf, linkStepBytes), rate.NewLimiter(rate.Inf, linkStepBytes)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Body = limitedBody{response.Body, response.Request.Context(), downloadLimiter}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body = limitedBody{request.Body, request.Context(), uploadLimiter}
		if isRefused(request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	cluster = testCluster{clustertest.Start(t, devcluster.Options{
		NodeCount: nodeCount, ShardCount: nodeCount, ReplicaCount: 1, MemoryBytes: 2 << 30,
		Repository: s3test.FormatURL(server.URL, s3test.Bucket, "link"), Environment: s3test.GetEnvironment(s3test.Administrator),
	}), t}
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	return cluster, uploadLimiter, downloadLimiter
}

// The read-back takes 18 s, which exceeds barrier.StallTimeout.
func TestSnapshotCompletesOverASlowDownlink(t *testing.T) {
	cluster, _, downloadLimiter := startBehindLink(t)
	cluster.writeLargeValues(7)
	downloadLimiter.SetLimit(400 << 10)
	cluster.MustRunAdmin("snapshot", "create", "--max-attempts", "1")
}

// The export buffers all of its bytes at once, and their upload takes 36 s.
func TestSafetySnapshotCompletesOverASlowUplink(t *testing.T) {
	cluster, uploadLimiter, _ := startBehindLink(t)
	emptyID := cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(14)
	uploadLimiter.SetLimit(400 << 10)
	if operation := cluster.mustRestore(emptyID, "--replace"); operation.SafetySnapshotID == "" {
		t.Errorf("operation = %+v, expected a safety snapshot", operation)
	}
}

// The driver repeats an upload for a minute, and clients are refused until the restore gives up.
func TestUploadsThatFailSlowlyEndTheFenceAfter30Seconds(t *testing.T) {
	expectBoundedResends(t, 1, "the safety snapshot failed")
}

func TestUploadsOfASalvageCopyThatFailSlowlyEndTheFenceAfter30Seconds(t *testing.T) {
	expectBoundedResends(t, 3, "the salvage copy failed")
}

// expectBoundedResends fails each large upload of a restore. If nodeCount exceeds 1, one shard is lost before.
func expectBoundedResends(t *testing.T, nodeCount int, expectedError string) {
	const failureDelay, maxResendDuration = 3 * time.Second, 35 * time.Second
	var mutex sync.Mutex
	var uploadTimes []time.Time
	cluster, _, _ := startBehindFailingLink(t, nodeCount, func(request *http.Request) bool {
		if request.Method != http.MethodPut || request.ContentLength < 512<<10 {
			return false
		}
		mutex.Lock()
		uploadTimes = append(uploadTimes, time.Now())
		mutex.Unlock()
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(failureDelay)
		return true
	})
	emptyID := cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(nodeCount)
	if nodeCount > 1 {
		cluster.listOtherNodes(cluster.FindCoordinator())[0].Kill()
	}
	if _, err := cluster.RunAdmin(t.Context(), "restore", emptyID, "--replace", "--yes"); err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("error = %v, expected %q", err, expectedError)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(uploadTimes) < 2 {
		t.Fatalf("upload count = %d, expected resends", len(uploadTimes))
	}
	if duration := uploadTimes[len(uploadTimes)-1].Sub(uploadTimes[0]); duration > maxResendDuration {
		t.Errorf("the upload was repeated for %v, expected at most %v", duration, maxResendDuration)
	}
}
