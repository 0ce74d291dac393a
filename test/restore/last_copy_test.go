package restore_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startWithLargeBase returns an empty snapshot, and the largest pack of a later one with 16 large values.
func startWithLargeBase(t *testing.T, options devcluster.Options) (cluster testCluster, emptyID, basePath string) {
	t.Parallel()
	cluster = testCluster{clustertest.Start(t, options, "faults"), t}
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	emptyID = cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(4)
	return cluster, emptyID, cluster.findLargestPack(cluster.MustCreateSnapshot().ID)
}

// damageFirstSalvageCopy corrupts that copy before coordinator reads it back, ends its other faults, and returns the location.
func (c testCluster) damageFirstSalvageCopy(coordinator *devcluster.Node, waitUntilBlocked func()) (location string) {
	waitUntilBlocked()
	paths, _ := filepath.Glob(filepath.Join(c.Repository, "salvage", "*", "data", "*", "n*"))
	if len(paths) == 0 {
		c.t.Fatal("the salvage copy has no pack")
	}
	for _, path := range paths {
		flipBit(path)
	}
	c.SetFaultPoints(coordinator)
	return filepath.Dir(filepath.Dir(filepath.Dir(paths[0])))
}

func (c testCluster) expectCompleteSalvage(salvage restore.Salvage, expectedKeyCount int64) {
	c.t.Helper()
	if salvage.Repository == "" || salvage.MissingShardCount > 0 {
		c.t.Fatalf("salvage = %+v, expected a copy of every shard", salvage)
	}
	output := c.MustRun("snapshot", "verify", "latest", "--allow-partial", "--repository", salvage.Repository, "--json")
	if count := clustertest.DecodeJSON[devcluster.Verification](c.t, output).KeyCount; count != expectedKeyCount {
		c.t.Errorf("key count of the salvage copy = %d, expected %d", count, expectedKeyCount)
	}
}

func TestKeptDataOutlastsADamagedSalvageCopy(t *testing.T) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	cluster.setVerificationFault(true)
	operation, node := cluster.mustRestore(emptyID, "--replace"), cluster.Nodes()[0]
	flipBit(basePath)
	damagedLocation := cluster.damageFirstSalvageCopy(node, cluster.blockAt(node, fault.Point{Name: snapshot.PointSalvageVerification}))
	salvage := cluster.waitForRelease(operation.ID).Salvage
	if cluster.expectCompleteSalvage(salvage, 16); salvage.Repository == damagedLocation {
		t.Errorf("salvage = %+v, expected another copy than the damaged one", salvage)
	}
}

func TestRestoreOverALostShardRepeatsADamagedSalvageCopy(t *testing.T) {
	cluster, emptyID, _ := startWithLargeBase(t, devcluster.Options{NodeCount: 3, ShardCount: 3, ReplicaCount: 1})
	coordinator := cluster.FindCoordinator()
	cluster.listOtherNodes(coordinator)[0].Kill()
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: snapshot.PointSalvageVerification})
	operation := cluster.startRestore(emptyID)
	damagedLocation := cluster.damageFirstSalvageCopy(coordinator, waitUntilBlocked)
	location := cluster.waitForState(operation, restore.StateComplete).Salvage.Repository
	if cluster.MustRun("snapshot", "verify", "latest", "--allow-partial", "--repository", location); location == damagedLocation {
		t.Errorf("the salvage copy is %s, expected another than the damaged one", location)
	}
}

// The safety snapshot of an undo names the unread source of the first restore as its parent.
func TestUndoKeepsTheReplacedDataIfTheParentOfItsSafetySnapshotIsDamaged(t *testing.T) {
	cluster, baseID, id := startWithCheckpoints(t, 1, 4)
	basePath := cluster.findLargestPack(baseID)
	cluster.setVerificationFault(true)
	cluster.mustRestore(id, "--replace", "--safety-snapshot", "never")
	cluster.writeKeys(liveValue)
	operation := cluster.mustRestore(id, "--replace")
	flipBit(basePath)
	cluster.setVerificationFault(false)
	cluster.expectCompleteSalvage(cluster.waitForRelease(operation.ID).Salvage, 16+keyCount)
	cluster.waitUntilUnlisted(operation.SafetySnapshotID)
}

func TestNodeThatIsBeingRemovedKeepsReplacedDataWhileItIsDown(t *testing.T) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 4, ShardCount: 4, ReplicaCount: 1})
	coordinator := cluster.FindCoordinator()
	leaving := cluster.listOtherNodes(coordinator)[2]
	leavingID := leaving.ID()
	waitForLeavingNode := func(isExpected func(health.NodeStatus) bool) {
		clustertest.WaitUntil(t, func() error {
			output, err := cluster.RunAdmin(t.Context(), "status", "--json")
			if err != nil {
				return err
			}
			for _, node := range clustertest.DecodeJSON[health.Status](t, output).Nodes {
				if node.ID == leavingID && !isExpected(node) {
					return fmt.Errorf("node = %+v", node)
				}
			}
			return nil
		})
	}
	cluster.setVerificationFault(true)
	verificationFault := fault.Point{Name: snapshot.PointVerification, Action: fault.ActionFail}
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.switch"}, verificationFault)
	operation := cluster.startRestore(emptyID)
	waitUntilBlocked()
	go func() { _, _ = cluster.RunAdmin(t.Context(), "node", "remove", fmt.Sprint(leavingID)) }()
	waitForLeavingNode(func(node health.NodeStatus) bool { return node.Mode == "REMOVING" })
	cluster.SetFaultPoints(coordinator, verificationFault)
	cluster.waitForState(operation, restore.StateComplete)
	waitForLeavingNode(func(node health.NodeStatus) bool { return node.ReplicaCount == 0 })
	leaving.Kill()
	waitForLeavingNode(func(node health.NodeStatus) bool { return node.State == "DOWN" })
	time.Sleep(2 * time.Second) // The coordinator would remove it meanwhile.
	leaving.ExpectExit()
	cluster.Must(leaving.Start())
	flipBit(basePath)
	for _, node := range cluster.listOtherNodes(leaving) {
		cluster.SetFaultPoints(node)
	}
	cluster.expectCompleteSalvage(cluster.waitForRelease(operation.ID).Salvage, 16)
}

func TestRestoreFailsIfItsSafetySnapshotMakesNoProgress(t *testing.T) {
	cluster, id, _ := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	cluster.writeKeys(liveValue)
	node := cluster.Nodes()[0]
	waitUntilBlocked := cluster.blockAt(node, fault.Point{Name: "restore.coordinator." + string(restore.StateSafetySnapshot)})
	operation := cluster.startRestore(id)
	waitUntilBlocked()
	// The attempt waits for a merge that hangs.
	cluster.SetFaultPoints(node, fault.Point{Name: snapshot.PointMemberDefer, Action: fault.ActionFail}, fault.Point{Name: snapshot.PointMemberMerge, Action: fault.ActionSleep})
	if reason := cluster.waitForState(operation, restore.StateFailed).Reason; !strings.Contains(reason, "no progress") {
		t.Errorf("reason = %q, expected a lack of progress", reason)
	}
	cluster.SetFaultPoints(node)
	cluster.expectKeys(liveValue)
}
