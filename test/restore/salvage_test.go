package restore_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreOverLostShardsSalvagesTheReachableReplicas(t *testing.T) {
	t.Parallel()
	const shardCount = 10
	cluster := testCluster{clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: shardCount, IsSecured: true}, "faults"), t}
	cluster.writeKeys(snapshotValue)
	snapshotID := cluster.MustCreateSnapshot().ID
	cluster.writeKeys(liveValue)
	shards := cluster.MustListShards()
	lostNodes := shards[0].Replicas[:2]
	for _, id := range lostNodes {
		cluster.FindNode(id).Kill()
	}

	survivor := cluster.FindNode(shards[0].Replicas[2])
	cluster.SetFaultPoints(survivor, fault.Point{Name: "restore.member.salvage", Action: fault.ActionFail})
	cluster.expectRefusal("the salvage copy failed", snapshotID, "--replace")
	cluster.SetFaultPoints(survivor)

	salvage := cluster.mustRestore(snapshotID, "--replace").Salvage
	if salvage.StaleShardCount == 0 || salvage.StaleShardCount == shardCount || salvage.MissingShardCount != 0 {
		t.Fatalf("salvage = %+v, expected some but not all shards to be stale, and none missing", salvage)
	}
	cluster.expectKeys(snapshotValue)
	arguments := []string{"snapshot", "dump", "latest", "--allow-partial", "--repository", salvage.Repository}
	if _, err := cluster.Run(clustertest.NewContext(t), arguments...); err == nil {
		t.Error("the salvage copy of an encrypted cluster was read without a key")
	}
	values := map[string]string{}
	for line := range bytes.Lines(cluster.MustRun(append(arguments, "--identity-file", cluster.Credentials.IdentityFiles[0])...)) {
		entry := clustertest.DecodeJSON[struct{ Key, Value string }](t, line)
		values[entry.Key] = entry.Value
	}
	for index := range keyCount {
		key := formatKey(index)
		replicas := shards[base.FindShard(base.ComputeSlot([]byte(key)), shardCount)-1].Replicas
		isStale := slices.Contains(replicas, lostNodes[0]) && slices.Contains(replicas, lostNodes[1])
		if value := values[key]; value != liveValue && (!isStale || value != snapshotValue) {
			t.Fatalf("salvaged %s = %q, expected %q; the values are %v", key, value, liveValue, slices.Compact(slices.Sorted(maps.Values(values))))
		}
	}
	listed := clustertest.DecodeJSON[[]struct{ ID string }](t, cluster.MustRun("snapshot", "list", "--repository", cluster.Repository, "--json"))
	if len(listed) != 1 || listed[0].ID != snapshotID {
		t.Fatalf("listed snapshots = %v, expected only %s", listed, snapshotID)
	}
}

func TestSalvageRestartsAfterTheCoordinatorFails(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 5)
	replicas := cluster.MustListShards()[0].Replicas
	cluster.FindNode(replicas[0]).Kill()
	cluster.FindNode(replicas[1]).Kill()
	survivor := cluster.FindNode(replicas[2])
	waitUntilBlocked := cluster.blockAt(survivor, fault.Point{Name: "restore.member.salvage", TriggerLimit: 1})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	cluster.Must(cluster.FindCoordinator().Restart())
	salvage := cluster.waitForState(operation, restore.StateComplete).Salvage
	output := cluster.MustRun("snapshot", "verify", "latest", "--allow-partial", "--repository", salvage.Repository, "--json")
	if count := clustertest.DecodeJSON[devcluster.Verification](t, output).KeyCount; count != keyCount {
		t.Fatalf("salvage %+v has %d keys, expected %d", salvage, count, keyCount)
	}
	cluster.expectKeys(snapshotValue)
}
