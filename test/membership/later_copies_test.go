package membership

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startUntilServing runs start, and returns once each of nodes has passed the checks of its disk.
func (r rollback) startUntilServing(start func(), nodes ...*devcluster.Node) {
	var counts []int
	for _, node := range nodes {
		counts = append(counts, countLogLines(node, "msg=serving"))
	}
	start()
	for index, node := range nodes {
		testkit.WaitUntil(r.t, "a node to serve", func() bool { return countLogLines(node, "msg=serving") > counts[index] })
	}
}

func TestAcceptedCopiesKeepTheirDecisionsAcrossRestarts(t *testing.T) {
	t.Parallel()
	r, _ := startProduction(t, 3)
	copies, earlier := r.copyRunningVolumes(), r.Nodes()[:2]
	for index, node := range r.Nodes() {
		r.Must(errors.Join(node.Terminate(), cloneVolume(copies.Nodes()[index], node)))
	}
	r.Must(r.StartNodes())
	for _, node := range r.Nodes() {
		waitForLog(t, node, "were rolled back together")
	}
	r.startUntilServing(func() { r.acceptDisks(earlier...) }, earlier...)
	r.startUntilServing(func() { r.Must(errors.Join(earlier[0].Restart(), earlier[1].Restart())) }, earlier...)
	time.Sleep(3 * time.Second) // The earlier copies are a majority, and could elect leaders.
	r.acceptDisks(r.Nodes()[2])
	r.expectReturn("last")
	r.KillNodes()
	r.expectReturn("last")
}

func TestAcceptedMajorityServesWhileAnotherCopyWaits(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.restoreAllVolumes()
	r.Must(r.StartNodes())
	for _, node := range r.Nodes() {
		waitForLog(t, node, "were rolled back together")
	}
	// The copies are from one instant, so any majority has every committed entry.
	accepted, waiting := r.Nodes()[1:], r.Nodes()[0]
	servingCount := countLogLines(waiting, "msg=serving")
	r.startUntilServing(func() { r.acceptDisks(accepted...) }, accepted...)
	r.expectKeys("old")
	r.writeKeys("accepted")
	if countLogLines(waiting, "msg=serving") != servingCount {
		t.Fatal("the third node serves, expected it to wait for its acceptance")
	}
	r.acceptDisks(waiting)
	waitUntilChecked(t, r.Cluster)
	r.expectKeys("accepted")
}

func TestNodesThatJoinedAfterTheCopiesStopBeforeThoseServe(t *testing.T) {
	t.Parallel()
	checkRollbackBesideLaterNodes(t, true)
}

func TestNodesThatJoinedAfterTheCopiesExposeARollbackWithoutTheRepository(t *testing.T) {
	t.Parallel()
	checkRollbackBesideLaterNodes(t, false)
}

// checkRollbackBesideLaterNodes hides the repository until the rolled-back disks wait, unless hasRepository is set.
func checkRollbackBesideLaterNodes(t *testing.T, hasRepository bool) {
	r := startWithOldKeys(t)
	originals := slices.Clone(r.Nodes())
	r.KillNodes()
	restoreVolumes := r.saveVolumes(originals...)
	startTime := time.Now()
	r.Must(r.StartNodes())
	r.waitForStartRecords(startTime)
	later := []*devcluster.Node{r.MustAddNode(), r.MustAddNode()}
	waitForStatus(t, r.Cluster, func(status health.Status) bool {
		return isSettled(status) && !slices.ContainsFunc(later, func(node *devcluster.Node) bool { return findNode(status, node.ID()).ReplicaCount == 0 })
	})
	r.writeKeys("new")
	for _, node := range later {
		node.ExpectExit()
	}
	restoreVolumes()
	if !hasRepository {
		r.Must(os.Rename(r.Repository, r.Repository+"-hidden"))
	}
	startNodes(r.Cluster, originals...)
	for _, node := range originals {
		waitForLog(t, node, "were rolled back together")
	}
	if !hasRepository {
		r.Must(errors.Join(os.RemoveAll(r.Repository), os.Rename(r.Repository+"-hidden", r.Repository)))
	}
	r.startUntilServing(func() { r.acceptDisks(originals...) }, originals...)
	for _, node := range later {
		waitForLog(t, node, "has excluded the node for good")
		if countLogSegments(t, node) == 0 {
			t.Errorf("node %d has no log, expected it to keep its data", node.ID())
		}
		node.ResetID()
	}
	r.expectKeys("old")
	r.writeKeys("accepted")
	waitUntilChecked(t, r.Cluster)
	r.expectKeys("accepted")
}

func TestAbsentNodeFindsItsMovedPeers(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{Environment: []string{clustertest.ShortMoveDelay}}, "faults"), t: t}
	r.writeKeys("value")
	waitUntilChecked(t, r.Cluster)
	r.Must(r.Nodes()[0].Terminate())
	for _, node := range r.Nodes()[1:] {
		r.Must(node.Terminate())
		moveNode(node, clustertest.ReservePorts(t, 3))
		r.MustRun("node", "adopt", "--data-dir", node.DataDirectory)
		r.Must(node.Start())
		waitUntilListed(t, r.Cluster, []*devcluster.Node{node})
	}
	time.Sleep(3 * time.Second) // A registered node announces its address for one more round.
	r.expectReturn("value")
}

func TestForkOfCopiesAroundARestoreHasTheRestoredData(t *testing.T) {
	t.Parallel()
	production, _ := startProduction(t, 3)
	fork := rollback{Cluster: createStoppedServers(t, 3), t: t}
	snapshotID := production.MustCreateSnapshot().ID
	production.writeKeys("replaced")
	for index, node := range production.Nodes() {
		if index == 2 {
			production.MustRunAdmin("restore", snapshotID, "--replace")
			waitUntilChecked(t, production.Cluster)
		}
		node.Pause()
		production.forkVolume(node, fork.Nodes()[index])
		node.Resume()
	}
	fork.expectReturn("production")
}

func TestVolumesFromBeforeAChangeOfRepositoryWait(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.waitForStartRecords(time.Time{})
	// The former repository has no record that is later than the volumes.
	hiddenRepository, backups := r.Repository+"-hidden", t.TempDir()
	r.Must(os.Rename(r.Repository, hiddenRepository))
	for _, node := range r.Nodes() {
		node.Pause()
	}
	for _, node := range r.Nodes() {
		r.Must(os.CopyFS(filepath.Join(backups, formatID(node.ID())), os.DirFS(node.DataDirectory)))
	}
	for _, node := range r.Nodes() {
		node.Resume()
	}
	location := t.TempDir()
	clustertest.WaitUntil(t, func() error {
		_, err := r.RunAdmin(t.Context(), "snapshot", "settings", "--repository", location)
		return err
	})
	r.writeKeys("new")
	returnTime := time.Now()
	r.Must(os.Rename(hiddenRepository, r.Repository))
	testkit.WaitUntil(t, "a last record in the former repository", func() bool {
		paths, _ := filepath.Glob(filepath.Join(r.Repository, "witness", "*", "registers", "nodes", "*", "*[0-9]"))
		return slices.ContainsFunc(paths, func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.ModTime().After(returnTime)
		})
	})
	r.KillNodes()
	for _, node := range r.Nodes() {
		r.restoreVolume(node, filepath.Join(backups, formatID(node.ID())))
	}
	r.Must(r.StartNodes())
	r.expectJointRollbackWait(r.Nodes())
}
