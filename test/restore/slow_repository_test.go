//go:build external

package restore_test

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// restoreWithSlowRequests returns the error of a restore during which each request whose "METHOD /path?query" matches pattern
// succeeds after delay. If nodeCount exceeds 1, one shard is lost before.
func restoreWithSlowRequests(t *testing.T, nodeCount int, pattern string, delay time.Duration) error {
	var isSlow atomic.Bool
	var delayedCount atomic.Int64
	expression := regexp.MustCompile(pattern)
	cluster, _, _ := startBehindFailingLink(t, nodeCount, func(request *http.Request) bool {
		if !isSlow.Load() || !expression.MatchString(request.Method+" "+request.URL.RequestURI()) {
			return false
		}
		delayedCount.Add(1)
		body, err := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		return err != nil || syncutil.Sleep(request.Context(), delay) != nil
	})
	emptyID := cluster.MustCreateSnapshot().ID
	client := cluster.NewClient()
	for _, key := range []string{"a", "b", "c"} {
		cluster.Must(client.Set(t.Context(), key, "1", 0).Err())
	}
	if nodeCount > 1 {
		cluster.listOtherNodes(cluster.FindCoordinator())[0].Kill()
	}
	isSlow.Store(true)
	_, err := cluster.RunAdmin(t.Context(), "restore", emptyID, "--replace", "--yes")
	if delayedCount.Load() == 0 {
		t.Fatalf("no request matched %q; restore error = %v", pattern, err)
	}
	return err
}

// The driver restarts a stalled request after 4 s and after 8 s more, so a third try would end too late.
func TestSalvageCopyCompletesAlthoughEachUploadIsSlow(t *testing.T) {
	if err := restoreWithSlowRequests(t, 3, "^PUT .*/salvage/.*/data/.*/n[0-9]", 9*time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestKnownIssueSlowRepositoryFailsASafetySnapshot(t *testing.T) {
	err := restoreWithSlowRequests(t, 1, "^PUT .*/sequence/", 11*time.Second)
	testkit.ExpectFailure(t, err, "keeps its previous contents: the safety snapshot failed.*(did not answer within 20s|is decided|does not accept the previous statement)")
}

func TestKnownIssueSlowRepositoryFailsTheFenceOfLostShards(t *testing.T) {
	err := restoreWithSlowRequests(t, 3, "witness.*fence", 6*time.Second)
	testkit.ExpectFailure(t, err, "keeps its previous contents: .*record the fence in the repository.*deadline exceeded")
}

func TestKnownIssueUploadOfFifteenSecondsFailsASalvageCopy(t *testing.T) {
	err := restoreWithSlowRequests(t, 3, "^PUT .*/salvage/.*/data/.*/n[0-9]", 16*time.Second)
	testkit.ExpectFailure(t, err, "keeps its previous contents: the salvage copy failed.*the export made no progress for 15s")
}
