package restore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// loseOnlyShard returns five nodes whose one shard has a snapshot, and has lost all replicas but that of survivor.
func loseOnlyShard(t *testing.T) (cluster testCluster, snapshotID string, survivor *devcluster.Node) {
	t.Parallel()
	cluster = startCluster(t, 5, 1)
	cluster.writeKeys(snapshotValue)
	snapshotID = cluster.MustCreateSnapshot().ID
	cluster.writeKeys(liveValue)
	replicas := cluster.MustListShards()[0].Replicas
	survivor = cluster.FindLeader(formatKey(0))
	for _, id := range replicas {
		if id != survivor.ID() {
			cluster.FindNode(id).Kill()
		}
	}
	return cluster, snapshotID, survivor
}

func TestSalvageWaitsForASurvivorThatIsUp(t *testing.T) {
	cluster, snapshotID, survivor := loseOnlyShard(t)
	cluster.SetFaultPoints(survivor, fault.Point{Name: "restore.member.locate", Action: fault.ActionFail, TriggerLimit: 3})
	salvage := cluster.mustRestore(snapshotID, "--replace").Salvage
	output := cluster.MustRun("snapshot", "verify", "latest", "--allow-partial", "--repository", salvage.Repository, "--json")
	if count := clustertest.DecodeJSON[devcluster.Verification](t, output).KeyCount; count != keyCount {
		t.Fatalf("salvage %+v has %d keys, expected %d", salvage, count, keyCount)
	}
}

func TestShardRecoveryIsRefusedDuringARestore(t *testing.T) {
	cluster, snapshotID, survivor := loseOnlyShard(t)
	waitUntilBlocked := cluster.blockAt(survivor, fault.Point{Name: "restore.member.salvage", Duration: time.Hour})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	if _, err := cluster.RunAdmin(t.Context(), "shard", "recover", "--yes"); err == nil || !strings.Contains(err.Error(), "a restore is running") {
		t.Fatalf("shard recover returned %v, expected a refusal", err)
	}
	for _, node := range append(cluster.listOtherNodes(survivor), survivor) {
		if node.IsRunning() {
			cluster.SetFaultPoints(node, fault.Point{Name: "restore.coordinator.switch", Action: fault.ActionFail})
		}
	}
	cluster.waitForState(operation, restore.StateFailed)
	cluster.MustRunAdmin("shard", "recover", "--yes")
	cluster.expectKeys(liveValue)
}

func TestSalvageCopyNeedsTheSigningKeyOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := testCluster{clustertest.Start(t, devcluster.Options{ReplicaCount: 1, IsSecured: true}, "faults"), t}
	cluster.writeKeys(snapshotValue)
	snapshotID := cluster.MustCreateSnapshot().ID
	for _, node := range cluster.Nodes()[:2] {
		index := slices.Index(node.Command, "--signing-key-file")
		node.Command = slices.Delete(node.Command, index, index+2)
		cluster.Must(node.Restart())
		cluster.MustBecomeHealthy()
	}
	cluster.Nodes()[2].Kill()
	cluster.expectRefusal("no salvage copy is possible", snapshotID, "--replace")
}
