package restore_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestAuditLogHasTheFailureOfARestoreThatHadStarted(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	node := cluster.Nodes()[0]
	cluster.SetFaultPoints(node, fault.Point{Name: "restore.coordinator.switch", Action: fault.ActionFail, TriggerLimit: 1})
	cluster.expectRefusal("injected fault", snapshotID, "--replace")
	auditLine := regexp.MustCompile(`msg=audit .*event=failed .*restore=1 state=FAILED`)
	testkit.WaitUntil(t, "the audit line of the failed restore", func() bool {
		log, _ := os.ReadFile(node.LogPath)
		return auditLine.Match(log)
	})
}

func TestClusterWithoutRecipientsEncryptsTheSalvageCopyOfAnEncryptedRestore(t *testing.T) {
	t.Parallel()
	source := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, IsSecured: true}, "faults"), t}
	source.writeKeys(snapshotValue)
	snapshotID := source.MustCreateSnapshot().ID
	identityArguments := []string{"--identity-file", source.Credentials.IdentityFiles[0]}
	cluster := testCluster{clustertest.Start(t, devcluster.Options{ReplicaCount: 1, ServerArguments: func(int) []string { return identityArguments }}, "faults"), t}
	cluster.writeKeys(liveValue)
	cluster.Nodes()[2].Kill()
	salvage := cluster.mustRestore(snapshotID, "--repository", source.Repository, "--replace").Salvage
	arguments := []string{"snapshot", "dump", "latest", "--allow-partial", "--repository", salvage.Repository}
	if _, err := cluster.Run(clustertest.NewContext(t), arguments...); err == nil {
		t.Error("the salvage copy was read without a key")
	}
	if dump := cluster.MustRun(append(arguments, identityArguments...)...); len(dump) == 0 {
		t.Error("the salvage copy is empty")
	}
}
