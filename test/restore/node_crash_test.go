package restore_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The replay outlasts the first attempt to keep the replica, so the test also covers the repetition.
func TestReplacedReplicaIsKeptOnlyAfterTheReplayOfItsLog(t *testing.T) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	node := cluster.Nodes()[0]
	cluster.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0")
	waitUntilStaged := cluster.blockAt(node, fault.Point{Name: "restore.coordinator." + string(restore.StateFencing)})
	operation := cluster.startRestore(emptyID)
	waitUntilStaged()
	cluster.writeKeys(liveValue) // Staging has flushed the earlier writes.
	cluster.blockAt(node, fault.Point{Name: "restore.member.keep"}, fault.Point{Name: snapshot.PointVerification, Action: fault.ActionFail})()
	node.Kill()
	flipBit(basePath)
	node.Environment = append(slices.Clone(node.Environment),
		fmt.Sprintf(`%s={"points":[{"name":"multiraft.replay","action":"sleep","duration":%d,"trigger_limit":1}]}`, fault.PlanVariable, 6*time.Second))
	cluster.Must(node.Start())
	salvage := cluster.waitForRelease(operation.ID).Salvage
	if cluster.expectCompleteSalvage(salvage, 16+keyCount); salvage.StaleShardCount > 0 {
		t.Errorf("salvage = %+v, expected no stale shard", salvage)
	}
}

// The damage ends before the salvage copy is written, so only the erased log can cause the loss.
func TestKnownIssueReplicaThatHaltsInItsReplayIsKeptWithoutItsLastWrites(t *testing.T) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	node := cluster.Nodes()[0]
	cluster.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0")
	waitUntilStaged := cluster.blockAt(node, fault.Point{Name: "restore.coordinator." + string(restore.StateFencing)})
	operation := cluster.startRestore(emptyID)
	waitUntilStaged()
	cluster.writeKeys(liveValue) // Staging has flushed the earlier writes.
	cluster.blockAt(node, fault.Point{Name: "restore.member.keep"}, fault.Point{Name: snapshot.PointVerification, Action: fault.ActionFail})()
	node.Kill()
	flipBit(basePath)
	node.Environment = append(slices.Clone(node.Environment),
		fmt.Sprintf(`%s={"points":[{"name":"multiraft.replay","action":"fail","trigger_limit":1}]}`, fault.PlanVariable))
	cluster.Must(node.Start())
	salvage := cluster.waitForRelease(operation.ID).Salvage
	output := cluster.MustRun("snapshot", "verify", "latest", "--allow-partial", "--repository", salvage.Repository, "--json")
	var violation error
	if count := clustertest.DecodeJSON[devcluster.Verification](t, output).KeyCount; count != 16+keyCount {
		violation = fmt.Errorf("the salvage copy has %d keys and %d stale shards", count, salvage.StaleShardCount)
	}
	testkit.ExpectFailure(t, violation, "^the salvage copy has 16 keys and 1 stale shards$")
}

func TestDeletionOfAnUnreadSafetySnapshotFreesTheKeptData(t *testing.T) {
	cluster, emptyID, _ := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	cluster.setVerificationFault(true)
	operation := cluster.mustRestore(emptyID, "--replace")
	cluster.MustRunAdmin("snapshot", "delete", operation.SafetySnapshotID)
	if salvage := cluster.waitForRelease(operation.ID).Salvage; salvage != (restore.Salvage{}) {
		t.Errorf("salvage = %+v, expected none", salvage)
	}
}

func TestSafetySnapshotOfALeftSeriesIsCopiedOnlyIfItIsDamaged(t *testing.T) {
	t.Parallel()
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
			cluster.setVerificationFault(true)
			operation := cluster.mustRestore(emptyID, "--replace")
			// A statement by another writer ends the series.
			clustertest.WaitUntil(t, func() error {
				_, err := cluster.RunOnRepository(t.Context(), "repository", "hold", emptyID, "--force")
				return err
			})
			cluster.MustRunAdmin("snapshot", "retention", "--keep-last", "100")
			clustertest.WaitUntil(t, func() error {
				status := clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](t, cluster.MustRunAdmin("status", "--json")).Snapshots
				if strings.HasPrefix(emptyID, status.Series+"-") {
					return fmt.Errorf("series = %s, expected another", status.Series)
				}
				return nil
			})
			if isDamaged {
				flipBit(basePath)
			}
			cluster.setVerificationFault(false)
			if salvage := cluster.waitForRelease(operation.ID).Salvage; isDamaged {
				cluster.expectCompleteSalvage(salvage, 16)
			} else if salvage != (restore.Salvage{}) {
				t.Errorf("salvage = %+v, expected none", salvage)
			} else if undo := cluster.mustRestore(operation.SafetySnapshotID, "--replace"); undo.KeyCount != 16 {
				t.Errorf("key count of the safety snapshot = %d, expected 16", undo.KeyCount)
			}
		})
	}
}

func TestRestoreAfterACrashFencesOnlyWhenItCanTakeItsSafetySnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1)
	cluster.writeKeys(snapshotValue)
	id := cluster.MustCreateSnapshot().ID
	node := cluster.Nodes()[0]
	node.Kill()
	startTime := time.Now()
	cluster.Must(node.Start())
	cluster.MustBecomeHealthy()
	// The observation of the incarnation takes 12.5 s. Load can only delay the fence.
	if delay := cluster.mustRestore(id, "--replace").FenceTime.Sub(startTime); delay < 10*time.Second {
		t.Errorf("the fence began %v after the restart, expected it after the observation of the incarnation", delay)
	}
}
