package membership

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveryFindsTheBackupOfALaterSeries(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 15}, "faults")
	// A statement by another writer ends the first series, and the restore makes its cuts unusable.
	first := c.MustCreateSnapshot().ID
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunOnRepository(t.Context(), "repository", "hold", first, "--force")
		return err
	})
	c.MustCreateSnapshot()
	c.MustRunAdmin("restore", first, "--replace")
	load, lostIDs := startTransfers(t, c), c.MustListShards()[0].Replicas
	c.MustCreateSnapshot()
	killNodes(c, lostIDs...)
	report := mustRecover(t, c)
	if report.Shards[0].ID != 0 || report.Shards[1].ID != 1 || report.Shards[1].Source == "" {
		t.Fatalf("plan = %+v, expected the system group, and shard 1 from the repository", report.RecoveryPlan)
	}
	load.checkReport(t, c, report)
}
