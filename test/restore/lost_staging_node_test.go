package restore_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreContinuesWithoutALostStagingNode(t *testing.T) {
	cluster, snapshotID := startWithoutCheckpoints(t, 4)
	cluster.watchForMixedContents()
	coordinator := cluster.FindCoordinator()
	lost := cluster.listOtherNodes(coordinator)[0]
	waitUntilBlocked := cluster.blockAt(lost, fault.Point{Name: "restore.member.install", SkipCount: 2})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	lost.Kill()
	operation = cluster.waitForState(operation, restore.StateComplete)
	if operation.NodeCount != 3 || operation.ReplicaCount != 3 || operation.KeyCount != keyCount || operation.StagedPercent != 100 || operation.SafetySnapshotID == "" {
		t.Errorf("operation = %+v, expected %d keys with 3 replicas on 3 nodes, and a safety snapshot", operation, keyCount)
	}
	cluster.Must(lost.Start())
	cluster.MustBecomeHealthy()
	coordinator.Kill()
	cluster.expectKeys(snapshotValue)
}

func TestStagingOfAnOmittedNodeOverwritesNoLiveReplica(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	coordinator := cluster.FindCoordinator()
	omitted := cluster.listOtherNodes(coordinator)[0]
	waitUntilBlocked := cluster.blockAt(omitted, fault.Point{Name: "restore.member.install"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	omitted.Pause()
	operation, err := restore.Wait(clustertest.NewContext(t), cluster.newAdminClient(coordinator), operation, nil)
	if err != nil || operation.State != restore.StateComplete || operation.ReplicaCount != 2 {
		t.Fatalf("restore = %+v, %v; expected it to complete with 2 replicas", operation, err)
	}
	cluster.expectKeys(snapshotValue)
	cluster.writeKeys("later")
	omitted.Resume()
	cluster.MustBecomeHealthy()
	cluster.SetFaultPoints(omitted)
	time.Sleep(time.Second) // The blocked installations continue.
	cluster.Must(omitted.Terminate())
	if count := strings.Count(string(cluster.MustRun("node", "dump", "--data-dir", omitted.DataDirectory)), `"later"`); count != keyCount {
		t.Errorf("node %d has %d later values, expected %d", omitted.ID(), count, keyCount)
	}
}

func TestRestoreFailsCleanlyWhenLostStagingNodesWereAMajority(t *testing.T) {
	cluster, snapshotID := startWithoutCheckpoints(t, 5)
	cluster.watchForMixedContents()
	coordinator, shards := cluster.FindCoordinator(), cluster.MustListShards()
	shard := shards[slices.IndexFunc(shards, func(shard devcluster.Shard) bool { return !slices.Contains(shard.Replicas, coordinator.ID()) })]
	first, second := cluster.FindNode(shard.Replicas[0]), cluster.FindNode(shard.Replicas[1])
	waitUntilBlocked := cluster.blockAt(first, fault.Point{Name: "restore.member.install", SkipCount: 2})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	first.Kill()
	second.Kill()
	reason := cluster.waitForState(operation, restore.StateFailed).Reason
	if !strings.Contains(reason, fmt.Sprintf("node %d", first.ID())) && !strings.Contains(reason, fmt.Sprintf("node %d", second.ID())) {
		t.Fatalf("reason = %q, expected it to name one of the nodes %v", reason, shard.Replicas[:2])
	}
	cluster.Must(second.Start())
	cluster.expectKeys(liveValue)
	if operation = cluster.mustRestore(snapshotID, "--replace"); operation.NodeCount != 4 {
		t.Fatalf("the second restore uses %d nodes, expected 4", operation.NodeCount)
	}
	cluster.Must(first.Start())
	cluster.MustBecomeHealthy()
	cluster.expectKeys(snapshotValue)
}
