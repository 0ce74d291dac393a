package restore_test

import (
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func (c testCluster) sumReadBytes() (byteCount int64) {
	for _, node := range c.Nodes() {
		if node.IsRunning() {
			byteCount += int64(c.MustReadMetric(node, "stillpoint_restore_read_bytes_total"))
		}
	}
	return byteCount
}

func TestRestoreReadsEachRecordOnce(t *testing.T) {
	cluster, snapshotID := startWithoutCheckpoints(t, 4)
	copyBytes := cluster.mustRestore(snapshotID, "--replace").StagedBytes / 3
	if readBytes := cluster.sumReadBytes(); readBytes < copyBytes || readBytes > copyBytes*5/4 {
		t.Fatalf("the nodes read %d bytes, expected about the %d of one copy", readBytes, copyBytes)
	}
	// Copied replicas now lead.
	cluster.Nodes()[1].Kill()
	cluster.expectKeys(snapshotValue)
}

func TestFailedReadIsRetried(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	cluster.SetFaultPoints(cluster.Nodes()[1], fault.Point{Name: "restore.member.read", Action: fault.ActionFail, SkipCount: 2, TriggerLimit: 2})
	if operation := cluster.mustRestore(snapshotID, "--replace"); operation.KeyCount != keyCount || operation.StagedPercent != 100 {
		t.Fatalf("progress = %+v, expected %d keys and 100%%", operation.Progress, keyCount)
	}
	cluster.expectKeys(snapshotValue)
}

func TestRepeatedRestoreKeepsWhatWasStagedBeforeANodeWasLost(t *testing.T) {
	cluster, snapshotID := startWithoutCheckpoints(t, 4)
	member := cluster.listOtherNodes(cluster.FindCoordinator())[0]
	// The node has 7 or 8 shards, so the others get all or nearly all of theirs.
	waitUntilBlocked := cluster.blockAt(member, fault.Point{Name: "restore.member.install", SkipCount: 6})
	failed := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	// The restore fails only if it cannot be planned again.
	for _, node := range cluster.listOtherNodes(member) {
		cluster.SetFaultPoints(node, fault.Point{Name: "restore.coordinator.plan", Action: fault.ActionFail})
	}
	member.Kill()
	failed = cluster.waitForState(failed, restore.StateFailed)
	for _, node := range cluster.listOtherNodes(member) {
		cluster.SetFaultPoints(node)
	}
	previousBytes := cluster.sumReadBytes()
	resumed := cluster.mustRestore(snapshotID, "--replace")
	if readBytes := cluster.sumReadBytes() - previousBytes; readBytes != 0 || resumed.Generation != failed.Generation || resumed.KeyCount != keyCount {
		t.Fatalf("restore %+v read %d bytes, expected it to continue generation %d without reading", resumed, readBytes, failed.Generation)
	}
	cluster.expectKeys(snapshotValue)
}

func TestShardThatReturnsDuringTheSalvageCopyLosesNoWrite(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 5)
	coordinator, shards := cluster.FindCoordinator(), cluster.MustListShards()
	shard := shards[slices.IndexFunc(shards, func(shard devcluster.Shard) bool { return !slices.Contains(shard.Replicas, coordinator.ID()) })]
	cluster.FindNode(shard.Replicas[0]).Kill()
	cluster.FindNode(shard.Replicas[1]).Kill()
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.member.salvage"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	cluster.Must(cluster.StartNodes())
	cluster.MustBecomeHealthy()
	replies, _ := cluster.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 3 }).Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range keyCount {
			pipeline.Set(t.Context(), formatKey(index), "refused", 0)
		}
		return nil
	})
	if index := slices.IndexFunc(replies, func(reply redis.Cmder) bool { return reply.Err() == nil }); index >= 0 {
		t.Fatalf("%v was acknowledged after its shard was copied", replies[index])
	}
	cluster.SetFaultPoints(coordinator)
	if salvage := cluster.waitForState(operation, restore.StateComplete).Salvage; salvage.StaleShardCount != 0 {
		t.Fatalf("salvage = %+v, expected the shards that returned to be copied again", salvage)
	}
	cluster.expectKeys(snapshotValue)
}
