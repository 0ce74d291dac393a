package restore_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// crashAtSwitch restores over a sole replica whose last writes are only in its log, and damages the safety snapshot. The node
// crashes before it keeps that replica, and restarts with replayFault. It returns once the kept data has been released.
func crashAtSwitch(t *testing.T, replayFault fault.Point) (testCluster, restore.Salvage) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	return cluster, cluster.waitForRelease(cluster.restartAtSwitch(emptyID, basePath, replayFault).ID).Salvage
}

// restartAtSwitch is crashAtSwitch up to the restart, for the results of startWithLargeBase.
func (c testCluster) restartAtSwitch(emptyID, basePath string, replayFault fault.Point) restore.Operation {
	node := c.Nodes()[0]
	c.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0")
	// A running node applies that setting up to 2 s later, and the flush of a checkpoint would leave nothing to replay.
	c.Must(node.Terminate())
	c.Must(node.Start())
	c.expectLargeValues(16)
	waitUntilStaged := c.blockAt(node, fault.Point{Name: "restore.coordinator." + string(restore.StateFencing)})
	operation := c.startRestore(emptyID)
	waitUntilStaged()
	c.writeKeys(liveValue) // Staging has flushed the earlier writes.
	c.blockAt(node, fault.Point{Name: "restore.member.keep"}, fault.Point{Name: snapshot.PointVerification, Action: fault.ActionFail})()
	node.Kill()
	flipBit(basePath)
	replayFault.Name = "multiraft.replay"
	plan, err := json.Marshal(fault.Plan{Points: []fault.Point{replayFault}})
	c.Must(err)
	node.Environment = append(slices.Clone(node.Environment), fault.PlanVariable+"="+string(plan))
	c.Must(node.Start())
	return operation
}

func TestReplacedReplicaIsKeptOnlyAfterTheReplayOfItsLog(t *testing.T) {
	for name, replayFault := range map[string]fault.Point{
		// The replay outlasts the first attempt to keep the replica, so this also covers the repetition.
		"slow replay":    {Action: fault.ActionSleep, Duration: 6 * time.Second, TriggerLimit: 1},
		"one read error": {Action: fault.ActionFail, TriggerLimit: 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, salvage := crashAtSwitch(t, replayFault)
			if cluster.expectCompleteSalvage(salvage, 16+keyCount); salvage.StaleShardCount > 0 {
				t.Errorf("salvage = %+v, expected no stale shard", salvage)
			}
		})
	}
}

func TestReplacedReplicaThatCannotReplayItsLogIsSavedWithItsLastWrites(t *testing.T) {
	cluster, salvage := crashAtSwitch(t, fault.Point{Action: fault.ActionFail})
	if salvage.StaleShardCount != 1 {
		t.Errorf("salvage = %+v, expected one stale shard", salvage)
	}
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(cluster.Nodes()[0].DataDirectory, "replaced", "shard-*"))
		if len(paths) != 1 {
			return fmt.Errorf("replaced/ has %v, expected one file", paths)
		}
		dump, err := os.ReadFile(paths[0])
		if count := strings.Count(string(dump), `"`+liveValue+`"`); err == nil && count != keyCount {
			err = fmt.Errorf("%s has %d of the last writes, expected %d", paths[0], count, keyCount)
		}
		return err
	})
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

// leaveSeries ends the series of the snapshot id with a statement by another writer.
func (c testCluster) leaveSeries(id string) {
	clustertest.WaitUntil(c.t, func() error {
		_, err := c.RunOnRepository(c.t.Context(), "repository", "hold", id, "--force")
		return err
	})
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "100")
	clustertest.WaitUntil(c.t, func() error {
		status := clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](c.t, c.MustRunAdmin("status", "--json")).Snapshots
		if strings.HasPrefix(id, status.Series+"-") {
			return fmt.Errorf("series = %s, expected another", status.Series)
		}
		return nil
	})
}

func TestDeletionOfAnUnreadSafetySnapshotOfALeftSeriesFreesTheKeptData(t *testing.T) {
	cluster, emptyID, _ := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	cluster.setVerificationFault(true)
	operation := cluster.mustRestore(emptyID, "--replace")
	cluster.leaveSeries(emptyID)
	_, err := cluster.RunOnRepository(t.Context(), "repository", "delete", operation.SafetySnapshotID, "--force")
	cluster.Must(err)
	cluster.setVerificationFault(false)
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
			cluster.leaveSeries(emptyID)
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
