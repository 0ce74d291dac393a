//go:build external

package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPointThatRelease030HasHeldDisplacesNoSnapshot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release030), NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "1s")
	c.MustCreateSnapshot()
	snapshotID := c.MustCreateSnapshot().ID
	clustertest.WaitUntil(t, func() error {
		c.Must(c.NewClient().Incr(t.Context(), "counter").Err())
		status := clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](t, c.MustRunAdmin("status", "--json")).Snapshots
		if status.LatestID != snapshotID || !status.LatestPointTime.After(status.LatestCutTime) {
			return fmt.Errorf("status = %+v, expected a recovery point after snapshot %s", status, snapshotID)
		}
		c.MustRunAdmin("snapshot", "hold", "@"+status.LatestPointTime.Format(time.RFC3339Nano))
		return nil
	})
	node := c.Nodes()[0]
	c.Must(node.Terminate())
	node.Command[0] = clustertest.BuildBinary(t)
	c.Must(node.Start())
	c.MustBecomeHealthy()
	c.MustRunAdmin("snapshot", "prune", "--keep-last", "1")
	c.MustVerifySnapshot(snapshotID)
}
