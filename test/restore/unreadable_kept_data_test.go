package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// restoreOverDamagedKeptFiles damages the safety snapshot of a restore, and one block in each large kept table of the
// sole replica. The verification has not begun when it returns.
func restoreOverDamagedKeptFiles(t *testing.T) (cluster testCluster, operation restore.Operation, damagedBlockCount int) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	cluster.setVerificationFault(true)
	operation = cluster.mustRestore(emptyID, "--replace")
	clustertest.WaitUntil(t, func() error {
		if len(cluster.listKeptDirectories()) == 0 {
			return fmt.Errorf("the node does not keep the data of restore %d yet", operation.ID)
		}
		return nil
	})
	flipBit(basePath)
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(cluster.listKeptDirectories()[0]), "*.sst"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() > 256<<10 {
			flipBit(path)
			damagedBlockCount++
		}
	}
	return cluster, operation, damagedBlockCount
}

// blockDumps makes each dump of node fail until unblock is called, because a file has the path of their directory.
func (c testCluster) blockDumps(node *devcluster.Node) (unblock func()) {
	path := filepath.Join(node.DataDirectory, "replaced")
	c.Must(os.WriteFile(path, nil, 0o600))
	return func() { c.Must(os.Remove(path)) }
}

// waitForRefusedRelease returns once the coordinator has refused twice to release the kept data after a salvage copy.
func (c testCluster) waitForRefusedRelease(node *devcluster.Node) {
	c.waitForRefusalsAfter(node, "a salvage copy has the replaced data")
}

// waitForRefusalsAfter returns once the log of node has two refusals to release the kept data after the first occurrence of text.
func (c testCluster) waitForRefusalsAfter(node *devcluster.Node, text string) {
	clustertest.WaitUntil(c.t, func() error {
		log, err := os.ReadFile(node.LogPath)
		_, tail, _ := strings.Cut(string(log), text)
		if count := strings.Count(tail, "or give it up with `snapshot delete "); err == nil && count < 2 {
			err = fmt.Errorf("the log has %d refusals after %q, expected 2", count, text)
		}
		return err
	})
}

func (c testCluster) countDumpedValues(node *devcluster.Node, text string) (count int) {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replaced", "shard-*"))
	for _, path := range paths {
		dump, err := os.ReadFile(path)
		c.Must(err)
		count += strings.Count(string(dump), text)
	}
	return count
}

func TestReadableKeysOfADamagedKeptReplicaAreSavedBeforeItsRelease(t *testing.T) {
	cluster, operation, damagedBlockCount := restoreOverDamagedKeptFiles(t)
	node := cluster.Nodes()[0]
	unblock := cluster.blockDumps(node)
	cluster.setVerificationFault(false)
	cluster.waitForRefusedRelease(node)
	unblock()
	cluster.waitForRefusalsAfter(node, "shard-1-")
	if directories := cluster.listKeptDirectories(); len(directories) != 1 {
		t.Fatalf("kept directories = %v, expected one after a dump that met damage", directories)
	}
	cluster.MustRunAdmin("snapshot", "delete", operation.SafetySnapshotID)
	if salvage := cluster.waitForRelease(operation.ID).Salvage; salvage.MissingShardCount != 1 {
		t.Errorf("salvage = %+v, expected one missing shard", salvage)
	}
	// Each value has its own block.
	if count := cluster.countDumpedValues(node, `"large:`); count < 16-damagedBlockCount {
		t.Errorf("replaced/ has %d keys, expected 16 except those of %d blocks", count, damagedBlockCount)
	}
	if copies, _ := filepath.Glob(filepath.Join(cluster.Repository, "salvage", "*", "snapshots", "*.manifest")); len(copies) != 1 {
		t.Errorf("salvage copies = %v, expected one", copies)
	}
}

func TestDeletionOfADamagedSafetySnapshotGivesUpKeptDataThatCannotBeSaved(t *testing.T) {
	cluster, operation, _ := restoreOverDamagedKeptFiles(t)
	cluster.blockDumps(cluster.Nodes()[0])
	cluster.setVerificationFault(false)
	cluster.waitForRefusedRelease(cluster.Nodes()[0])
	cluster.MustRunAdmin("snapshot", "delete", operation.SafetySnapshotID)
	if salvage := cluster.waitForRelease(operation.ID).Salvage; salvage.Repository == "" {
		t.Errorf("salvage = %+v, expected the location of the copy", salvage)
	}
}

func TestReleaseWaitsForTheDumpOfAReplicaThatCannotReplayItsLog(t *testing.T) {
	cluster, emptyID, basePath := startWithLargeBase(t, devcluster.Options{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
	node := cluster.Nodes()[0]
	unblock := cluster.blockDumps(node)
	operation := cluster.restartAtSwitch(emptyID, basePath, fault.Point{Action: fault.ActionFail})
	cluster.waitForRefusedRelease(node)
	unblock()
	cluster.waitForRelease(operation.ID)
	if count := cluster.countDumpedValues(node, `"`+liveValue+`"`); count != keyCount {
		t.Errorf("replaced/ has %d of the last writes, expected %d", count, keyCount)
	}
}
