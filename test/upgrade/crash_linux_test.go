//go:build external

package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestBackupsContinueWithoutAnObservationAfterProcessesOf021Crash(t *testing.T) {
	t.Parallel()
	if rollback.ReadInstanceID(t.TempDir()) == "" {
		t.Skip("the kernel cannot tell this directory from a clone")
	}
	c := clustertest.Start(t, devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release021)})
	series, _, _ := strings.Cut(c.MustCreateSnapshot().ID, "-")
	c.KillNodes()
	for _, node := range c.Nodes() {
		node.Command[0] = clustertest.BuildBinary(t)
	}
	c.Must(c.StartNodes())
	c.MustBecomeHealthy()
	if id := c.MustCreateSnapshot().ID; !strings.HasPrefix(id, series+"-") {
		t.Errorf("snapshot id = %s, expected one of series %s", id, series)
	}
	for _, node := range c.Nodes() {
		if log, err := os.ReadFile(node.LogPath); err != nil || strings.Contains(string(log), "backups wait until") {
			t.Errorf("node %d has observed a possible original, or its log is unreadable: %v", node.ID(), err)
		}
	}
}
