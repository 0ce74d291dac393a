package membership

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// saveVolumes stops nodes, and returns a function that stops them again and rolls their volumes back.
func (r rollback) saveVolumes(nodes ...*devcluster.Node) (restoreVolumes func()) {
	backups := r.t.TempDir()
	for _, node := range nodes {
		r.Must(node.SaveDisk(filepath.Join(backups, fmt.Sprint(node.Index))))
	}
	return func() {
		for _, node := range nodes {
			r.restoreVolume(node, filepath.Join(backups, fmt.Sprint(node.Index)))
		}
	}
}

// restoreAllVolumes leaves all nodes stopped, on volumes that are behind their records.
func (r rollback) restoreAllVolumes() {
	r.KillNodes()
	restoreVolumes := r.saveVolumes(r.Nodes()...)
	startTime := time.Now()
	r.Must(r.StartNodes())
	r.waitForStartRecords(startTime)
	r.KillNodes()
	restoreVolumes()
}

// waitForStartRecords returns once each node has written its record since startTime.
func (r rollback) waitForStartRecords(startTime time.Time) {
	status := getStatus(r.t, r.Cluster)
	testkit.WaitUntil(r.t, "each node to write its record", func() bool {
		paths, _ := filepath.Glob(filepath.Join(status.Repository, "witness", status.ClusterID, "registers", "nodes", "[A-Z0-9]*", "*[0-9]"))
		hasRecord := map[string]bool{}
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.ModTime().After(startTime) {
				hasRecord[filepath.Dir(path)] = true
			}
		}
		return len(hasRecord) == len(r.Nodes())
	})
}

func (r rollback) expectJointRollbackWait(pair []*devcluster.Node) {
	r.t.Helper()
	client := r.NewClient()
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if value, err := client.Get(r.t.Context(), "key:0").Result(); err == nil {
			r.t.Fatalf("key:0 = %q, expected an error", value)
		}
	}
	for _, node := range pair {
		waitForLog(r.t, node, "were rolled back together")
	}
}

func TestWitnessWithCopiedFilesExposesAJointRollback(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"chmod": `chmod -R u+r "$0"`, "copy": `cp -a "$0" "$0.copy" && rm -r "$0" && mv "$0.copy" "$0"`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startWithOldKeys(t)
			pair := r.Nodes()[:2]
			r.KillNodes()
			restoreVolumes := r.saveVolumes(pair...)
			r.Must(errors.Join(pair[0].Start(), pair[1].Start()))
			r.writeKeys("new")
			restoreVolumes()
			r.Must(errors.Join(exec.Command("sh", "-c", script, r.lagging.DataDirectory).Run(), r.StartNodes()))
			r.expectJointRollbackWait(pair)
		})
	}
}

func TestOldCopiesOfAllDisksServeOnlyOnceAccepted(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	pair := r.Nodes()[:2]
	r.restoreAllVolumes()
	restoreVolumes := r.saveVolumes(pair...)
	r.Must(r.StartNodes())
	r.expectJointRollbackWait(r.Nodes())
	// Nodes restart before and after their acceptance.
	startCount := countLogLines(r.lagging, "msg=serving")
	r.acceptDisks(r.lagging)
	testkit.WaitUntil(t, "the accepted node to start", func() bool { return countLogLines(r.lagging, "msg=serving") > startCount })
	r.Must(errors.Join(r.lagging.Restart(), r.holder.Restart()))
	r.acceptDisks(pair...)
	r.expectReturn("old")

	// The acceptance does not cover a second rollback.
	r.lagging.Kill()
	r.writeKeys("new")
	restoreVolumes()
	startNodes(r.Cluster, pair...)
	r.expectJointRollbackWait(pair)
}

// The third node is accepted, and frozen before it can receive a claim or a log write from the others.
func TestAcceptedWitnessDoesNotConfirmASecondRollback(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	pair := r.Nodes()[:2]
	r.restoreAllVolumes()
	restoreVolumes := r.saveVolumes(pair...)
	acceptWaitingNodes := func(nodes ...*devcluster.Node) {
		for _, node := range nodes {
			startCount := countLogLines(node, "msg=serving")
			r.Must(node.Start())
			waitForLog(t, node, "rolled back")
			r.acceptDisks(node)
			testkit.WaitUntil(t, "the accepted node to start", func() bool { return countLogLines(node, "msg=serving") > startCount })
		}
	}
	acceptWaitingNodes(r.lagging)
	r.lagging.Pause()
	acceptWaitingNodes(pair...)
	r.writeKeys("new")
	restoreVolumes()
	r.lagging.Resume()
	r.Must(r.StartNodes())
	r.expectJointRollbackWait(pair)
}

// No node starts, stops or misses a peer between the volume snapshots and the crash, and no periodic record is due.
func TestCoordinatorRecordExposesARecentRollbackOfAllVolumes(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1}), t: t}
	node, backup := r.Nodes()[0], filepath.Join(t.TempDir(), "backup")
	r.waitForStartRecords(time.Time{})
	node.Pause()
	r.Must(exec.Command("cp", "-a", node.DataDirectory, backup).Run())
	node.Resume()
	r.writeKeys("new")
	r.waitForStartRecords(time.Now())
	r.restoreVolume(node, backup)
	r.Must(node.Start())
	waitForLog(t, node, "the repository shows that the disk was rolled back")
	// The node remembers that during an outage of the repository.
	r.Must(errors.Join(os.Rename(r.Repository, r.Repository+".volume"), node.Restart()))
	r.expectJointRollbackWait(nil)
}

func countLogLines(node *devcluster.Node, text string) int {
	data, _ := os.ReadFile(node.LogPath)
	return strings.Count(string(data), text)
}
