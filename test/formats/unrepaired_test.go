package formats

import (
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Release 0.1.0 kept no evidence, so a recovery with a loss from an unknown time has unlisted_until.
func TestUnrepairedReportKeepsCutsPartialAfterFinalize(t *testing.T) {
	binary := clustertest.BuildBinary(t)
	lockCrashDirectory(t)
	extractArchive(t, filepath.Join("testdata", "0.1.0", crashArchiveName), crashDirectory)
	removeCopyEvidence(t)
	cluster := startCrashCluster(t, binary)
	cluster.MustCreateSnapshot()
	cluster.KillNodes()
	survivor := cluster.Nodes()[0]
	cluster.MustRun("node", "accept-disk", "--data-dir", survivor.DataDirectory)
	mustSucceed(t, survivor.Start())
	if report := clustertest.DecodeJSON[recovery.Report](t, cluster.MustRunAdmin("shard", "recover", "--ignore-repository", "--yes", "--json")); !report.NeedsRepair() {
		t.Fatalf("report = %+v, expected it to need a repair", report)
	}
	expectState := func(expected string) string {
		t.Helper()
		snapshot, err := cluster.CreateSnapshot(clustertest.NewContext(t))
		if snapshot.State != expected {
			t.Fatalf("snapshot = %+v with error %v, expected %s", snapshot, err, expected)
		}
		return snapshot.ID
	}
	markedID := expectState("PARTIAL")
	cluster.MustRunAdmin("upgrade", "finalize")
	expectState("PARTIAL")
	cluster.MustRunAdmin("shard", "recover", "--confirm-repair")
	cluster.MustRunAdmin("upgrade", "finalize")
	cluster.MustRunAdmin("restore", expectState("COMPLETE"), "--replace")
	expectState("COMPLETE")
	cluster.MustRunAdmin("restore", markedID, "--replace", "--allow-partial")
	expectState("PARTIAL")
}
