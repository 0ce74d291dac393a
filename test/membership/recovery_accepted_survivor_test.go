package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// One of two voters is in every majority, but its rolled-back disk has forgotten what it acknowledged.
func TestRecoveryFromAnAcceptedHalfOfTheVotersIsNotComplete(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 2, ReplicaCount: 2, ShardCount: 1}), t: t}
	survivor := r.Nodes()[0]
	r.writeKeys("old")
	r.KillNodes()
	restoreVolumes, startTime := r.saveVolumes(survivor), time.Now()
	r.Must(r.StartNodes())
	r.writeKeys("new")
	r.waitForStartRecords(startTime)
	r.KillNodes()
	restoreVolumes()
	startNodes(r.Cluster, survivor)
	waitForLog(t, survivor, "the disk was rolled back")
	r.startUntilServing(func() { r.acceptDisks(survivor) }, survivor)
	report := clustertest.DecodeJSON[recovery.Report](t, r.MustRunAdmin("shard", "recover", "--ignore-repository", "--yes", "--json"))
	r.expectKeys("old")
	if len(report.Shards) == 0 || slices.ContainsFunc(report.Shards, func(shard reform.ShardRecovery) bool { return shard.IsComplete }) {
		t.Errorf("shards = %+v, expected some, and none that is complete", report.Shards)
	}
}
