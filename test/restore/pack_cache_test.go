//go:build external

package restore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

// packGateway counts the reads of packs from S3.
type packGateway struct {
	proxy *httputil.ReverseProxy

	mutex            sync.Mutex
	readCountsByPath map[string]int
	// The pack at zeroedPath is served as zeros.
	zeroedPath string
}

var packPathPattern = regexp.MustCompile(`/data/[^/]+/n\d+-`)

type zeroingWriter struct{ http.ResponseWriter }

func (w zeroingWriter) Write(data []byte) (int, error) {
	return w.ResponseWriter.Write(make([]byte, len(data)))
}

func (g *packGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet && packPathPattern.MatchString(request.URL.Path) {
		g.mutex.Lock()
		if g.readCountsByPath[request.URL.Path]++; request.URL.Path == g.zeroedPath {
			writer = zeroingWriter{writer}
		}
		g.mutex.Unlock()
	}
	g.proxy.ServeHTTP(writer, request)
}

// resetCounts returns the counts since its last call, and sets zeroedPath.
func (g *packGateway) resetCounts(zeroedPath string) (readCountsByPath map[string]int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	readCountsByPath, g.readCountsByPath, g.zeroedPath = g.readCountsByPath, map[string]int{}, zeroedPath
	return readCountsByPath
}

func TestRestoreFromS3SharesTheReadsOfPacksAndChecksThem(t *testing.T) {
	t.Parallel()
	target, err := url.Parse(s3test.Start(t).Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	gateway := &packGateway{proxy: httputil.NewSingleHostReverseProxy(target), readCountsByPath: map[string]int{}}
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	cluster := testCluster{clustertest.Start(t, devcluster.Options{
		NodeCount: 3, ShardCount: 24, Repository: s3test.FormatURL(server.URL, s3test.Bucket, "packs"), Environment: s3test.GetEnvironment(s3test.Administrator),
	}), t}
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0")
	for index := range 4 {
		cluster.writeKeys(fmt.Sprint(index))
		cluster.MustCreateSnapshot()
	}
	snapshotID := cluster.createOutdatedSnapshot()

	// A dry run reads every piece, and no verification runs beside it. A reader bypasses a node that is slow to answer.
	var readPath string
	clustertest.WaitUntil(t, func() error {
		gateway.resetCounts("")
		cluster.mustRestore(snapshotID, "--dry-run", "--replace")
		for path, count := range gateway.resetCounts("") {
			if readPath = max(readPath, path); count > 1 {
				return fmt.Errorf("%s was read %d times, expected once", path, count)
			}
		}
		return nil
	})

	cluster.mustRestore(snapshotID, "--replace")
	cluster.expectKeys(snapshotValue)

	cluster.writeKeys(liveValue)
	gateway.resetCounts(readPath)
	if operation, err := cluster.runRestore(snapshotID, "--replace"); err == nil {
		t.Fatalf("operation = %+v, expected a failure because of %s", operation, readPath)
	}
	cluster.expectKeys(liveValue)
}
