//go:build external

package audit

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func TestTimeIsRefusedRightAfterAMoveFromASlowRepository(t *testing.T) {
	t.Parallel()
	target, err := url.Parse(s3test.Start(t).Endpoint)
	mustSucceed(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/registers/notice/") {
			time.Sleep(time.Second)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	environment, current := s3test.GetEnvironment(s3test.Administrator), filepath.Join(t.TempDir(), "current")
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, Repository: s3test.FormatURL(proxy.URL, s3test.Bucket, "former"), Environment: environment})
	cluster.MustCreateSnapshot()
	cluster.MustRunAdmin("snapshot", "settings", "--repository", current)
	expectTimeRefusals(t, cluster.Repository, current, environment...)
}
