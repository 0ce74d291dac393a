package formats

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Release 0.1.0 kept no evidence, so a recovery with a loss from an unknown time has unlisted_until.
func TestFinalizeMarksTheCutsOfAnUnrepairedReport(t *testing.T) {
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
	if _, err := cluster.RunAdmin(t.Context(), "shard", "recover", "--confirm-repair"); err == nil || !strings.Contains(err.Error(), "upgrade finalize") {
		t.Errorf("--confirm-repair returned %v, expected a refusal before `upgrade finalize`", err)
	}
	expectMark := func(isExpected bool) {
		t.Helper()
		output, err := cluster.RunOnRepository(t.Context(), "snapshot", "show", cluster.MustCreateSnapshot().ID, "--json")
		if mustSucceed(t, err); strings.Contains(string(output), "may_have_partial_transactions") != isExpected {
			t.Errorf("may_have_partial_transactions = %t, expected %t", !isExpected, isExpected)
		}
	}
	unmarkedID := cluster.MustCreateSnapshot().ID
	cluster.MustRunAdmin("upgrade", "finalize")
	expectMark(true)
	cluster.MustRunAdmin("shard", "recover", "--confirm-repair")
	cluster.MustRunAdmin("upgrade", "finalize")
	expectMark(false)
	cluster.MustRunAdmin("restore", cluster.MustCreateSnapshot().ID, "--replace")
	expectMark(false)
	cluster.MustRunAdmin("restore", unmarkedID, "--replace")
	expectMark(true)
}
