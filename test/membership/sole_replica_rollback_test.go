package membership

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The node should wait for `node accept-disk`, because no peer can rebuild its shard.
func TestKnownIssueRolledBackSoleReplicaIsQuarantined(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3, ReplicaCount: 1})
	r := rollback{Cluster: c, t: t, rolledBack: c.Nodes()[2]}
	r.writeKeys("old")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must(r.rolledBack.SaveDisk(backup))
	c.Must(r.rolledBack.Start())
	r.writeKeys("new")
	c.Must(r.rolledBack.RollBackDisk(backup))
	c.Must(r.rolledBack.Start())
	var violation error
	clustertest.WaitUntil(t, func() error {
		if paths := listQuarantine(r.rolledBack); len(paths) > 0 {
			violation = fmt.Errorf("the only replica of a shard is in quarantine: %v", paths)
		} else if countLogLines(r.rolledBack, "the disk was rolled back") == 0 {
			return errors.New("the node has not judged its disk")
		}
		return nil
	})
	testkit.ExpectFailure(t, violation, "the only replica of a shard is in quarantine")
}
