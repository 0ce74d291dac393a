package restore_test

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestLatestOfSeveralClustersIsRefused(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	other := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, Repository: cluster.Repository}, "faults"), t}
	other.MustCreateSnapshot()
	clusterID, _, _ := strings.Cut(snapshotID, "-")
	other.expectRefusal(clusterID, "latest")
	other.mustRestore("latest", "--source-cluster", clusterID)
	other.expectKeys(snapshotValue)
}

func TestSigningClusterRefusesAnUnsignedSnapshot(t *testing.T) {
	unsigned, snapshotID := startWithSnapshot(t, 1)
	signing := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, IsSecured: true}, "faults"), t}
	signing.expectRefusal("--allow-unsigned", snapshotID, "--repository", unsigned.Repository)
	signing.mustRestore(snapshotID, "--repository", unsigned.Repository, "--allow-unsigned")
}

func TestRestoredContentsStayEncrypted(t *testing.T) {
	t.Parallel()
	source := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, IsSecured: true}, "faults"), t}
	source.writeKeys(snapshotValue)
	identityArguments := []string{"--identity-file", source.Credentials.IdentityFiles[0]}
	replacement := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 1, ServerArguments: func(int) []string { return identityArguments }}, "faults"), t}
	replacement.mustRestore(source.MustCreateSnapshot().ID, "--repository", source.Repository)
	snapshotID := replacement.MustCreateSnapshot().ID
	if _, err := replacement.RunOnRepository(t.Context(), "snapshot", "dump", snapshotID); err == nil {
		t.Fatal("the snapshot of the restored contents was read without a key")
	}
	if count := replacement.MustVerifySnapshot(snapshotID, identityArguments...).KeyCount; count != keyCount {
		t.Fatalf("key count = %d, expected %d", count, keyCount)
	}
}

func TestRepeatedRestoreOfLatestUsesTheSameSnapshot(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	cluster.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
	cluster.SetFaultPoints(cluster.Nodes()[0], fault.Point{Name: "restore.coordinator.switch", Action: fault.ActionFail, TriggerLimit: 1})
	cluster.expectRefusal("injected fault", "latest", "--replace")
	for range 2 {
		if restoredID := cluster.mustRestore("latest", "--replace").SnapshotID; restoredID != snapshotID {
			t.Fatalf("restored snapshot = %s, expected %s", restoredID, snapshotID)
		}
	}
	cluster.expectKeys(snapshotValue)
}
