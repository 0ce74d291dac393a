package membership

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// dumpSalvageCopy restores the newest snapshot over lost shards.
func dumpSalvageCopy(t *testing.T, c *clustertest.Cluster) (dump string, salvage restore.Salvage) {
	salvage = clustertest.DecodeJSON[restore.Operation](t, c.MustRunAdmin("restore", "latest", "--replace", "--json")).Salvage
	return string(c.MustRun("snapshot", "dump", "latest", "--allow-partial", "--repository", salvage.Repository)), salvage
}

func TestSalvageCopyLeavesOutAnUnreadableSurvivor(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 2, ShardCount: 1, ServerArguments: scrubEverySecond})
	// A cut after the restart could read the value into the survivor's block cache, where it would stay readable.
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustCreateSnapshot()
	replicas, values := c.MustListShards()[0].Replicas, map[string][]byte{}
	writeRandomValues(t, c, values, "{key}", 10, 20_000)
	survivor := c.FindNode(replicas[0])
	c.Must(survivor.Terminate())
	c.Must(survivor.Start())
	waitForStatus(t, c, isSettled)
	killNodes(c, replicas[1])
	damageValue(t, c, survivor, values["{key}5"])
	if _, salvage := dumpSalvageCopy(t, c); salvage.MissingShardCount != 1 {
		t.Errorf("salvage = %+v, expected one missing shard", salvage)
	}
	waitForLog(t, survivor, "saved the readable keys")
}

// The reader of a salvage copy takes a transaction for aborted if a shard that is not stale lacks its vote or record.
func TestShardsThatAwaitTheirRedoAreStaleInASalvageCopy(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	killNodes(c, 3)
	for _, id := range []base.NodeID{1, 2} {
		c.SetFaultPoints(c.FindNode(id), fault.Point{Name: "recovery.redo", Action: fault.ActionFail})
	}
	recovered := startRecovery(t, c)
	waitForReport(t, c)
	waitForStatus(t, c, func(status health.Status) bool { return status.UnavailableShardCount == 0 })
	shardCount := len(mustReadLastReport(t, c).Shards)
	if _, salvage := dumpSalvageCopy(t, c); salvage.StaleShardCount != shardCount {
		t.Errorf("salvage = %+v, expected %d stale shards", salvage, shardCount)
	}
	c.Must(<-recovered)
}

func TestSalvageCopyWithHalfATransactionIsPartial(t *testing.T) {
	t.Parallel()
	c := startUnreplicatedCluster(t)
	healthy, lost := findHashTag(c, 1), findHashTag(c, 3)
	setAtomically(t, c, "1", healthy, lost)
	killNodes(c, 3)
	dump, salvage := dumpSalvageCopy(t, c)
	if !strings.Contains(dump, healthy) || strings.Contains(dump, lost) {
		t.Fatalf("dump = %q, expected only the key %s", dump, healthy)
	}
	_, err := c.Run(t.Context(), "snapshot", "dump", "latest", "--repository", salvage.Repository)
	requireFailure(t, err, 1, "--allow-partial")
	_, err = c.RunAdmin(t.Context(), "restore", "latest", "--replace", "--repository", salvage.Repository)
	requireFailure(t, err, 1, "--allow-partial")
	c.MustRunAdmin("restore", "latest", "--replace", "--repository", salvage.Repository, "--allow-partial")
	expectCut(t, c, true)
}
