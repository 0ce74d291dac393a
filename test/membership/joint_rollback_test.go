package membership

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

func (r rollback) waitForStartRecords(startTime time.Time) {
	status := getStatus(r.t, r.Cluster)
	testkit.WaitUntil(r.t, "each node to record its start", func() bool {
		paths, _ := filepath.Glob(filepath.Join(status.Repository, "witness", status.ClusterID, "nodes", "*", "*e"))
		return len(paths) == len(r.Nodes()) && !slices.ContainsFunc(paths, func(path string) bool { return filepath.Base(path) < fmt.Sprintf("%020d", startTime.UnixMilli()) })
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

// The third node has answered the others, and is frozen before it can receive a log write from them.
func TestRestoredWitnessExposesASecondRollback(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	pair := r.Nodes()[:2]
	r.restoreAllVolumes()
	restoreVolumes := r.saveVolumes(pair...)
	r.startBesideFrozenWitness()
	r.writeKeys("new")
	time.Sleep(time.Second) // The pair records its start.
	restoreVolumes()
	r.lagging.Resume()
	r.Must(r.StartNodes())
	r.expectJointRollbackWait(pair)
}

// startBesideFrozenWitness lets lagging answer holder and rolledBack in turn, and pauses it before they meet.
func (r rollback) startBesideFrozenWitness() {
	r.Must(errors.Join(r.lagging.Start(), r.holder.Start()))
	r.waitUntilAwaiting(r.holder, r.rolledBack)
	r.holder.Pause()
	r.Must(r.rolledBack.Start())
	r.waitUntilAwaiting(r.rolledBack, r.holder)
	r.lagging.Pause()
	r.holder.Resume()
}

func TestNodesRestartDuringAStartFromCopiesOfAllDisks(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.restoreAllVolumes()
	// holder hears from each peer in turn, so only holder passes its check.
	r.Must(errors.Join(r.holder.Start(), r.rolledBack.Start()))
	r.waitUntilAwaiting(r.holder, r.lagging)
	r.rolledBack.Kill()
	startCount := countLogLines(r.holder, "msg=serving")
	r.Must(r.lagging.Start())
	testkit.WaitUntil(t, "the first node to pass its check", func() bool { return countLogLines(r.holder, "msg=serving") > startCount })
	time.Sleep(time.Second) // It records its start.
	r.Must(errors.Join(r.holder.Restart(), r.lagging.Restart(), r.rolledBack.Start()))
	waitUntilChecked(t, r.Cluster)
	r.expectKeys("old")
}

func countLogLines(node *devcluster.Node, text string) int {
	data, _ := os.ReadFile(node.LogPath)
	return strings.Count(string(data), text)
}

// waitUntilAwaiting returns once node has waited for a second for no other node than awaited to confirm its disk.
func (r rollback) waitUntilAwaiting(node, awaited *devcluster.Node) {
	r.t.Helper()
	clustertest.WaitUntil(r.t, func() error {
		request, _ := http.NewRequestWithContext(r.t.Context(), http.MethodGet, "http://"+node.AdminAddress+"/readyz", nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), fmt.Sprintf("[%d]", awaited.ID())) {
			return fmt.Errorf("/readyz = %q, expected it to name node %d", body, awaited.ID())
		}
		for _, running := range r.Nodes() {
			if data, _ := os.ReadFile(filepath.Join(running.DataDirectory, "current", "restored-state")); running.IsRunning() && len(data) == 0 {
				return fmt.Errorf("node %d has not read its record", running.ID())
			}
		}
		return nil
	})
	time.Sleep(time.Second)
}
