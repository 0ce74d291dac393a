package membership

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// restoreVolume has the effect of a return to a volume snapshot.
func (r rollback) restoreVolume(node *devcluster.Node, backup string) {
	r.Must(node.RollBackDisk(backup))
	r.rolledBack = node
	r.hideCopy()
}

func startWithOldKeys(t *testing.T, buildTags ...string) rollback {
	c := clustertest.Start(t, devcluster.Options{}, buildTags...)
	r := rollback{c, t, c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]}
	r.writeKeys("old")
	r.MustCreateSnapshot()
	return r
}

// lagging was in contact to the end of the saved log, and saw nothing of the later run.
func TestRolledBackVolumeIsNotConfirmedByAPeerThatMissedItsRun(t *testing.T) {
	t.Parallel()
	r, backup := startWithOldKeys(t), filepath.Join(t.TempDir(), "backup")
	r.KillNodes()
	r.Must(errors.Join(r.rolledBack.SaveDisk(backup), r.rolledBack.Start(), r.holder.Start()))
	r.writeKeys("new")
	r.KillNodes()
	r.restoreVolume(r.rolledBack, backup)
	r.expectWaitForHolder()
}

// The nodes also have new addresses, and the repository answers late.
func TestPeersThatAreRolledBackTogetherDoNotServe(t *testing.T) {
	t.Parallel()
	r, backups := startNamedCluster(t, devcluster.Options{}), t.TempDir()
	r.MustCreateSnapshot()
	location := getStatus(t, r.Cluster).Repository
	r.KillNodes()
	pair := r.Nodes()[:2]
	for _, node := range pair {
		r.Must(errors.Join(node.SaveDisk(filepath.Join(backups, fmt.Sprint(node.Index))), node.Start()))
	}
	r.writeKeys("new")
	r.KillNodes()
	for _, node := range pair {
		r.restoreVolume(node, filepath.Join(backups, fmt.Sprint(node.Index)))
	}
	for _, node := range r.Nodes() {
		moveNode(node, clustertest.ReservePorts(t, 3))
	}
	setSeeds(r.Nodes(), r.Nodes()...)
	r.Must(errors.Join(os.Rename(location, location+".volume"), r.StartNodes()))
	waitForLog(t, pair[0], "so the node waits")
	time.Sleep(2 * time.Second)
	r.Must(os.Rename(location+".volume", location))
	for _, node := range pair {
		waitForLog(t, node, "were rolled back together")
	}
	if value, err := r.NewClient().Get(t.Context(), "key:0").Result(); err == nil {
		t.Fatalf("key:0 = %q, expected an error", value)
	}
}

func TestBareMajorityWaitsForAnUnmountedRepository(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	location := getStatus(t, r.Cluster).Repository
	r.KillNodes()
	r.Must(errors.Join(os.Rename(location, location+".volume"), os.Mkdir(location, 0o700)))
	r.startOutdatedMajority()
	waitForLog(t, r.lagging, "the repository is unavailable")
	r.Must(errors.Join(os.Remove(location), os.Rename(location+".volume", location)))
	r.expectKeys("old")
}

func TestBareMajorityRestartsAfterStopsInAnyOrder(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.Must(r.lagging.Terminate())
	for start := time.Now(); time.Since(start) < 2*time.Second; {
		r.writeKeys("new")
	}
	r.Must(errors.Join(r.rolledBack.Terminate(), r.holder.Terminate()))
	r.startOutdatedMajority()
	r.expectKeys("new")
}

// rollBackRunningVolume leaves all nodes stopped. The volume of rolledBack is from the instant at which lagging died,
// and nodesWithoutRepository have written no record since.
func (r rollback) rollBackRunningVolume(crashDelay time.Duration, nodesWithoutRepository ...*devcluster.Node) {
	backup := filepath.Join(r.t.TempDir(), "backup")
	waitUntilChecked(r.t, r.Cluster)
	for _, node := range nodesWithoutRepository {
		r.SetFaultPoints(node, repositoryOutage)
	}
	r.rolledBack.Pause()
	r.lagging.Kill()
	r.Must(exec.Command("cp", "-a", r.rolledBack.DataDirectory, backup).Run())
	r.rolledBack.Resume()
	r.writeKeys("new")
	time.Sleep(crashDelay)
	r.KillNodes()
	r.restoreVolume(r.rolledBack, backup)
}

func TestRecordOfASilentPeerExposesARolledBackVolume(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t, "faults")
	r.rollBackRunningVolume(4*time.Second, r.rolledBack) // A node writes its record every 2 s while a peer is absent.
	r.expectWaitForHolder()
}

func TestRollbackIsExposedRightAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.KillNodes()
	r.Must(r.StartNodes())
	r.rollBackRunningVolume(3 * time.Second)
	r.expectWaitForHolder()
}

// No node starts, stops or misses a peer between the volume snapshots and the crash of all nodes.
func TestPeriodicRecordsExposeOldVolumesOfAHealthyCluster(t *testing.T) {
	t.Parallel()
	r, backups := startWithOldKeys(t, "faults"), t.TempDir()
	waitUntilChecked(t, r.Cluster)
	outdated := []*devcluster.Node{r.rolledBack, r.lagging}
	for _, node := range r.Nodes() {
		node.Pause()
	}
	for _, node := range outdated {
		r.Must(exec.Command("cp", "-a", node.DataDirectory, filepath.Join(backups, fmt.Sprint(node.Index))).Run())
	}
	for _, node := range r.Nodes() {
		node.Resume()
	}
	r.writeKeys("new")
	// The records that the pause may have caused are dropped, so that only periodic ones count.
	time.Sleep(3 * time.Second)
	r.Must(os.Rename(filepath.Join(r.Repository, "witness", getStatus(t, r.Cluster).ClusterID, "registers", "nodes"), filepath.Join(t.TempDir(), "dropped")))
	for _, node := range r.Nodes() {
		r.SetFaultPlan(node, fault.Plan{ClockOffset: 4 * time.Minute})
	}
	r.waitForStartRecords(time.Time{})
	r.KillNodes()
	for _, node := range outdated {
		r.restoreVolume(node, filepath.Join(backups, fmt.Sprint(node.Index)))
		r.Must(node.Start())
	}
	for _, node := range outdated {
		waitForLog(t, node, "the repository shows that the disk was rolled back")
	}
	if value, err := r.NewClient().Get(t.Context(), "key:0").Result(); err == nil {
		t.Errorf("key:0 = %q from two old volumes, expected an error", value)
	}
}

func TestMajorityRestartsAlthoughTheNetworkFailedBeforeThePower(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t, "faults")
	waitUntilChecked(t, r.Cluster)
	var failures sync.WaitGroup
	for _, node := range r.Nodes() {
		failures.Go(func() {
			r.SetFaultPlan(node, fault.Plan{Links: []fault.Link{{Peer: 1, DropPercent: 100}, {Peer: 2, DropPercent: 100}, {Peer: 3, DropPercent: 100}}})
		})
	}
	failures.Wait()
	time.Sleep(2 * time.Second)
	r.KillNodes()
	r.startOutdatedMajority()
	r.expectKeys("old")
}
