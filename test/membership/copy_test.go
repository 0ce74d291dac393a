package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const outdatedCopyMessage = "the data directory is an outdated copy"

// cloneVolume has the effect of a copy below the file system.
func cloneVolume(source, target *devcluster.Node) error {
	return errors.Join(os.RemoveAll(target.DataDirectory), os.CopyFS(target.DataDirectory, os.DirFS(source.DataDirectory)),
		os.RemoveAll(filepath.Join(target.DataDirectory, "current", "origin")))
}

func countLogSegments(t *testing.T, node *devcluster.Node) int {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "current", "*", "*.log"))
	if err != nil {
		t.Fatal(err)
	}
	return len(paths)
}

func listModificationTimes(t *testing.T, directory string) map[string]time.Time {
	times := map[string]time.Time{}
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			times[path] = info.ModTime()
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return times
}

// startProduction returns a cluster with the value "production" and a snapshot.
func startProduction(t *testing.T, nodeCount int) (production rollback, series string) {
	production = rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: nodeCount}), t: t}
	production.writeKeys("production")
	waitUntilChecked(t, production.Cluster)
	return production, getSeries(production.MustCreateSnapshot())
}

func (r rollback) forkVolume(source, target *devcluster.Node) {
	r.Must(cloneVolume(source, target))
	r.MustRun("node", "fork", "--data-dir", target.DataDirectory)
}

// createFork stops r, and returns stopped forks of its first nodeCount nodes.
func (r rollback) createFork(nodeCount int) rollback {
	fork := rollback{Cluster: createStoppedServers(r.t, nodeCount), t: r.t}
	r.KillNodes()
	for index, node := range fork.Nodes() {
		r.forkVolume(r.Nodes()[index], node)
	}
	return fork
}

func (r rollback) acceptDisks(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		r.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
	}
}

// expectRefusal runs the server of node, which must exit with message and keep its state.
func (r rollback) expectRefusal(node *devcluster.Node, message string) {
	r.t.Helper()
	_, err := r.Run(clustertest.NewContext(r.t), node.Command[1:]...)
	requireFailure(r.t, err, 1, message)
	if paths := listQuarantine(node); len(paths) > 0 {
		r.t.Fatalf("quarantine = %v, expected none", paths)
	}
}

// expectReturn starts the stopped nodes, and checks that all nodes have kept their state, and the keys their value.
func (r rollback) expectReturn(value string) {
	r.t.Helper()
	r.Must(r.StartNodes())
	waitUntilListed(r.t, r.Cluster, r.Nodes())
	waitUntilChecked(r.t, r.Cluster)
	r.expectKeys(value)
	for _, node := range r.Nodes() {
		waitUntilReady(r.t, node)
		if count := countLogLines(node, "quarantined this node"); count > 0 || countLogSegments(r.t, node) == 0 {
			r.t.Errorf("server %s has %d quarantines and %d log segments, expected its former state", node.PeerAddress, count, countLogSegments(r.t, node))
		}
	}
	if listed := getStatus(r.t, r.Cluster).Nodes; len(listed) != len(r.Nodes()) {
		r.t.Errorf("nodes = %+v, expected %d", listed, len(r.Nodes()))
	}
}

// The original is stopped, so nothing but the name tells its copy from a moved node.
func TestCopyAtAnotherAddressRefusesToStart(t *testing.T) {
	t.Parallel()
	production, _ := startProduction(t, 3)
	original, copied := production.Nodes()[0], createStoppedServers(t, 1).Nodes()[0]
	setSeeds([]*devcluster.Node{copied}, production.Nodes()...)
	production.Must(original.Terminate())
	for _, missingName := range []string{"nothing", "log", "topology", "identity"} {
		production.Must(errors.Join(cloneVolume(original, copied), os.RemoveAll(filepath.Join(copied.DataDirectory, "current", missingName))))
		production.expectRefusal(copied, "stillpoint node fork --data-dir "+copied.DataDirectory)
	}
	renamed := &devcluster.Node{Command: append(slices.Clone(original.Command), "--deployment-name", "drill"), DataDirectory: original.DataDirectory}
	production.expectRefusal(renamed, `this server is "drill"`)
	production.expectReturn("production")
}

// Production is stopped while the fork runs, so the repository looks as it does after a restart.
func TestForkIsAnotherClusterWithoutARepository(t *testing.T) {
	t.Parallel()
	production, series := startProduction(t, 3)
	fork := production.createFork(3)
	fork.MustRun("node", "fork", "--data-dir", fork.Nodes()[0].DataDirectory) // A repetition changes nothing.
	modificationTimes := listModificationTimes(t, production.Repository)
	fork.expectReturn("production")
	fork.writeKeys("test")
	status := getStatus(t, fork.Cluster)
	if status.ClusterID == series || status.Repository != "" {
		t.Errorf("the fork has the id %s and the repository %q, expected another id than %s and none", status.ClusterID, status.Repository, series)
	}
	_, err := fork.RunAdmin(t.Context(), "snapshot", "create")
	requireFailure(t, err, 1, "snapshot settings --repository")
	fork.MustRunAdmin("snapshot", "settings", "--repository", fork.Repository)
	snapshot := fork.MustCreateSnapshot()
	if count := fork.MustVerifySnapshot(snapshot.ID).KeyCount; count != rollbackKeyCount {
		t.Errorf("key count of %s = %d, expected %d", snapshot.ID, count, rollbackKeyCount)
	}
	fork.KillNodes()
	fork.expectReturn("test")
	fork.Must(errors.Join(fork.Nodes()[2].Wipe(), fork.Nodes()[2].Start()))
	waitUntilReplaced(t, fork.Cluster, 3, 3)
	if actual := listModificationTimes(t, production.Repository); !maps.Equal(actual, modificationTimes) {
		t.Errorf("files of production's repository = %v, expected %v", actual, modificationTimes)
	}
	production.expectReturn("production")
	production.expectSeries(series)
	fork.expectKeys("test")
}

// Two servers of the fork have the addresses of their originals, and all have production's --join list.
func TestForkAtFormerAddressesStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	production, series := startProduction(t, 4)
	fork, empty := production.createFork(3), createStoppedServers(t, 1).Nodes()[0]
	for index, node := range fork.Nodes()[:2] {
		moveNode(node, getFirstPort(production.Nodes()[index]))
	}
	setSeeds(append(fork.Nodes(), empty), production.Nodes()[:3]...)
	startNodes(production.Cluster, production.Nodes()[2:]...)
	fork.Must(fork.StartNodes())
	fork.acceptDisks(fork.Nodes()...)
	waitUntilListed(t, fork.Cluster, fork.Nodes())
	if address := findNode(getStatus(t, fork.Cluster), 4).PeerAddress; address != "" {
		t.Errorf("the fork lists node 4 at %s, which belongs to production", address)
	}
	waitUntilReplaced(t, fork.Cluster, 4, 3)
	fork.writeKeys("test")
	production.Must(production.Nodes()[3].Restart())
	empty.Command = append(empty.Command, "--cluster", series)
	production.Must(empty.Start())
	waitForLog(t, empty, "name cluster "+series)
	empty.Kill()

	// The fork keeps calling the address to which an original returns.
	fork.Nodes()[1].Kill()
	production.Must(production.Nodes()[1].Start())
	waitUntilReady(t, production.Nodes()[1])
	fork.KillNodes()
	production.expectReturn("production")
	production.expectSeries(series)
}

// The copy of the drained node has a higher topology version than those of the others.
func TestForkWithALaterDiskStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	production, _ := startProduction(t, 4)
	drained := production.Nodes()[3]
	production.MustRunAdmin("node", "drain", formatID(drained.ID()))
	waitForStatus(t, production.Cluster, isSettled)
	fork := production.createFork(4)
	startNodes(fork.Cluster, fork.Nodes()[:3]...)
	production.Must(production.StartNodes())
	for range 15 {
		production.MustRunAdmin("node", "drain", "1", "--leaders-only", "--force")
		production.MustRunAdmin("node", "undrain", "1")
	}
	production.Must(drained.Terminate())
	production.forkVolume(drained, fork.Nodes()[3])
	waitUntilListed(t, fork.Cluster, fork.Nodes()[:3])
	fork.Must(fork.StartNodes())
	waitUntilListed(t, fork.Cluster, fork.Nodes())
	fork.writeKeys("test")
	production.expectKeys("production")
}

// copyRunningVolumes returns servers with copies of the disks. The keys have the value "last" only in the last one.
func (r rollback) copyRunningVolumes() rollback {
	copies := rollback{Cluster: createStoppedServers(r.t, len(r.Nodes())), t: r.t}
	for index, node := range r.Nodes() {
		r.writeKeys([]string{"first", "second", "last"}[index])
		time.Sleep(1500 * time.Millisecond) // Each follower logs that the writes are committed.
		node.Pause()
		r.Must(cloneVolume(node, copies.Nodes()[index]))
		node.Resume()
	}
	r.writeKeys("production")
	return copies
}

func TestCopiesOfARunningClusterServeTheLatestState(t *testing.T) {
	t.Parallel()
	production, _ := startProduction(t, 3)
	copies := production.copyRunningVolumes()
	fork := copies.createFork(3)
	fork.expectReturn("last")
	fork.writeKeys("test")
	production.expectKeys("production")

	// The fork's own writes expose a second start from the same copy.
	fork.Nodes()[0].Kill()
	fork.forkVolume(copies.Nodes()[0], fork.Nodes()[0])
	fork.Must(fork.StartNodes())
	waitUntilReplaced(t, fork.Cluster, 1, 3)
	fork.expectKeys("test")
	fork.KillNodes()

	for index, node := range production.Nodes() {
		production.Must(errors.Join(node.Terminate(), cloneVolume(copies.Nodes()[index], node)))
	}
	production.Must(production.StartNodes())
	for _, node := range production.Nodes() {
		waitForLog(t, node, "were rolled back together")
	}
	// The two earlier copies are a majority.
	production.acceptDisks(production.Nodes()[:2]...)
	time.Sleep(2 * time.Second)
	production.acceptDisks(production.Nodes()[2])
	production.expectReturn("last")
}

// An outdated clone in another network differs from this only in that it leaves the original's disks in place.
func TestAcceptedOldCopiesLeaveTheRecordsToTheOriginal(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	pair := r.Nodes()[:2]
	restoreOldVolumes := r.saveVolumes(pair...)
	r.expectReturn("old")
	r.writeKeys("new")
	series := getSeries(r.MustCreateSnapshot())
	for _, node := range r.Nodes() {
		r.Must(node.Terminate())
	}
	restoreCurrentVolumes := r.saveVolumes(pair...)
	restoreOldVolumes()
	for _, node := range pair {
		r.Must(node.Start())
		waitForLog(t, node, "stillpoint node fork")
	}
	r.acceptDisks(pair...)
	r.expectKeys("old")
	r.MustCreateSnapshot()
	restoreCurrentVolumes()
	r.Must(r.StartNodes())
	for _, node := range r.Nodes() {
		node.ExpectExit()
	}
	// The first nodes to exit can leave the others without a witness.
	testkit.WaitUntil(t, "a node of the original to exit", func() bool {
		return slices.ContainsFunc(r.Nodes(), func(node *devcluster.Node) bool { return countLogLines(node, supersededMessage) > 0 })
	})
	r.KillNodes()
	r.acceptDisks(r.Nodes()...)
	r.expectReturn("new")
	r.expectSeries(series)
}

// The clone has the last state of its original, and all of its flags but the addresses.
func TestCloneWithTheSameNameYieldsToARestartingOriginal(t *testing.T) {
	t.Parallel()
	production, clone := startNamedCluster(t, devcluster.Options{}), createStoppedServers(t, 1).Nodes()[0]
	original := production.Nodes()[0]
	clone.Command = append(clone.Command, "--deployment-name", "production")
	setSeeds([]*devcluster.Node{clone}, production.Nodes()...)
	production.Must(errors.Join(original.Terminate(), cloneVolume(original, clone), clone.Start()))
	clone.ExpectExit()
	waitForLog(t, clone, moveMessage)
	time.Sleep(2 * time.Second) // The peers call the clone meanwhile.
	production.Must(original.Start())
	waitForExit(t, clone)
	waitForLog(t, clone, outdatedCopyMessage)
	production.expectReturn("old")
	// Neither command lets an outdated copy replace a stopped node.
	original.Kill()
	production.MustRun("node", "adopt", "--data-dir", clone.DataDirectory)
	production.acceptDisks(clone)
	production.expectRefusal(clone, outdatedCopyMessage)
	production.expectReturn("old")
}

func TestCloneThatAdvertisesTheAddressOfItsOriginalWaits(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("127.0.0.2 is a local address only on Linux")
	}
	production, _ := startProduction(t, 3)
	original, clone := production.Nodes()[2], createStoppedServers(t, 1).Nodes()[0]
	for index, flag := range []string{"--client-address", "--peer-address", "--admin-address"} {
		setFlag(clone, flag, fmt.Sprint("127.0.0.2:", getFirstPort(original)+index))
	}
	clone.Command = append(clone.Command, "--advertise-host", "127.0.0.1")
	setSeeds([]*devcluster.Node{clone}, production.Nodes()...)
	production.Must(errors.Join(original.Terminate(), cloneVolume(original, clone), clone.Start()))
	waitForLog(t, clone, "cannot be reached at its advertised peer address")
	production.expectReturn("production")
	waitForLog(t, clone, "another process answers")
	if count := countLogLines(clone, "msg=serving") + len(listQuarantine(clone)); count > 0 {
		t.Errorf("the clone has served or quarantined its state %d times, expected it to wait", count)
	}
}
