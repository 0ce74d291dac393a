package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startUnfinalizedCluster returns one node of this release at the cluster version of 0.3.0, which keeps no replaced data.
func startUnfinalizedCluster(t *testing.T) testCluster {
	t.Parallel()
	options := devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release030), NodeCount: 1, ShardCount: 1}
	cluster := testCluster{clustertest.Start(t, options), t}
	node := cluster.Nodes()[0]
	node.Kill()
	node.Command[0] = clustertest.BuildBinary(t, "faults")
	cluster.Must(node.Restart())
	cluster.MustBecomeHealthy()
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--scrub-interval", "0")
	return cluster
}

func TestUnfinalizedRestoreWaitsForTheFullReadOfThePreviousSource(t *testing.T) {
	cluster := startUnfinalizedCluster(t)
	emptyID := cluster.MustCreateSnapshot().ID
	cluster.writeLargeValues(8)
	baseID := cluster.MustCreateSnapshot().ID
	cluster.waitForNewCheckpoints()
	id := cluster.MustCreateSnapshot().ID
	cluster.setVerificationFault(true)
	flipBit(cluster.findLargestPack(baseID))
	cluster.waitForState(cluster.startRestoreRequest(restore.Request{SnapshotID: id, Replace: true, SafetySnapshot: restore.SafetyNever}), restore.StateComplete)
	cluster.writeKeys(liveValue)
	operation := cluster.startRestore(emptyID)
	time.Sleep(5 * time.Second) // A finalized cluster stops waiting after 3 s.
	cluster.setVerificationFault(false)
	operation = cluster.waitForState(operation, restore.StateComplete)
	if count := cluster.MustVerifySnapshot(operation.SafetySnapshotID).KeyCount; count != keyCount+32 {
		t.Errorf("key count of the safety snapshot = %d, expected %d", count, keyCount+32)
	}
}

func TestUnfinalizedRestoreReadsTheCutsThatFollowItsStaging(t *testing.T) {
	cluster := startUnfinalizedCluster(t)
	cluster.writeLargeValues(4)
	id := cluster.MustCreateSnapshot().ID
	// A merge would replace the damaged increment.
	mergeFault := fault.Point{Name: snapshot.PointMemberMerge, Action: fault.ActionFail}
	waitUntilBlocked := cluster.blockAt(cluster.Nodes()[0], fault.Point{Name: "restore.coordinator." + string(restore.StateFencing)}, mergeFault)
	operation := cluster.startRestore(id)
	waitUntilBlocked()
	cluster.writeKeys(liveValue)
	packs, err := filepath.Glob(filepath.Join(cluster.Repository, "data", cluster.MustCreateSnapshot().ID, "n*"))
	cluster.Must(err)
	for _, path := range packs {
		contents, err := os.ReadFile(path)
		cluster.Must(errors.Join(err, os.Remove(path), os.WriteFile(path, make([]byte, len(contents)), 0o600)))
	}
	cluster.SetFaultPoints(cluster.Nodes()[0], mergeFault)
	if reason := cluster.waitForState(operation, restore.StateFailed).Reason; !strings.Contains(reason, "the safety snapshot failed") || !strings.Contains(reason, "corrupt") {
		t.Errorf("reason = %q, expected a corrupt safety snapshot", reason)
	}
	cluster.expectKeys(liveValue)
	cluster.expectLargeValues(16)
}

func TestUnfinalizedRestoreFailsIfTheReadOfItsSafetySnapshotHangs(t *testing.T) {
	cluster := startUnfinalizedCluster(t)
	id, node := cluster.createOutdatedSnapshot(), cluster.Nodes()[0]
	waitUntilBlocked := cluster.blockAt(node, fault.Point{Name: "restore.coordinator." + string(restore.StateFencing)})
	operation := cluster.startRestore(id)
	waitUntilBlocked()
	cluster.SetFaultPoints(node, fault.Point{Name: snapshot.PointVerification, Action: fault.ActionSleep})
	if reason := cluster.waitForState(operation, restore.StateFailed).Reason; !strings.Contains(reason, "no progress for 5s") {
		t.Errorf("reason = %q, expected a read without progress", reason)
	}
	cluster.expectKeys(liveValue)
}
