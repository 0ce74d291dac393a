package audit

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestFeedStartsAtTheNewestCutOfBothRepositories(t *testing.T) {
	t.Parallel()
	cluster, current := clustertest.Start(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "current")
	formerID := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin("snapshot", "settings", "--repository", current)
	cluster.Must(cluster.NewClient().Do(t.Context(), "TXN", "pay:1", "SET", "key", "1").Err())
	cluster.MustCreateSnapshot()
	for selector, isListed := range map[string]bool{formerID: true, "latest": false, "@now": false} {
		lines := cluster.MustRun("feed", "--from", selector, "--repository", current, "--from-repository", cluster.Repository)
		if bytes.Contains(lines, []byte("pay:1")) != isListed {
			t.Errorf("lines after %s = %s, expected pay:1 among them: %t", selector, lines, isListed)
		}
	}
}
