package membership

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const (
	waitingMessage  = "the data directory is a copy"
	divergedMessage = "has writes that the cluster lost"
	// rollbackKeyCount keys reach every shard.
	rollbackKeyCount = 64
)

// rollback is a cluster of three nodes in which only holder has the value "new". lagging was down
// when it was written, and the disk of rolledBack was then replaced by an earlier copy.
type rollback struct {
	*clustertest.Cluster
	t                           *testing.T
	holder, rolledBack, lagging *devcluster.Node
}

// prepareRollback leaves rolledBack and lagging stopped. It calls stopHolder before it replaces the disk.
func prepareRollback(t *testing.T, stopHolder func(*devcluster.Node)) rollback {
	c := clustertest.Start(t, devcluster.Options{})
	r := rollback{c, t, c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]}
	r.writeKeys("old")
	r.lagging.Kill()
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must(r.rolledBack.SaveDisk(backup))
	c.Must(r.rolledBack.Start())
	for range 3 {
		r.writeKeys("new")
	}
	stopHolder(r.holder)
	c.Must(r.rolledBack.RollBackDisk(backup))
	return r
}

// hideCopy has the effect of a rollback below the file system, which keeps the files' identities.
func (r rollback) hideCopy() {
	r.Must(os.RemoveAll(filepath.Join(r.rolledBack.DataDirectory, "current", "origin")))
}

func (r rollback) startOutdatedMajority() {
	r.Must(r.rolledBack.Start())
	r.Must(r.lagging.Start())
}

func (r rollback) writeKeys(value string) {
	r.t.Helper()
	client := r.NewClient()
	for index := range rollbackKeyCount {
		clustertest.WaitUntil(r.t, func() error { return client.Set(r.t.Context(), fmt.Sprint("key:", index), value, 0).Err() })
	}
}

func (r rollback) expectKeys(expected string) {
	r.t.Helper()
	client := r.NewClient()
	for index := range rollbackKeyCount {
		var value string
		clustertest.WaitUntil(r.t, func() (err error) {
			value, err = client.Get(r.t.Context(), fmt.Sprint("key:", index)).Result()
			return err
		})
		if value != expected {
			r.t.Fatalf("key:%d = %q, expected %q", index, value, expected)
		}
	}
}

func waitForDivergenceExit(t *testing.T, node *devcluster.Node) {
	t.Helper()
	select {
	case <-node.Exited():
	case <-clustertest.NewContext(t).Done():
		t.Fatalf("node %d still runs, expected it to stop because its replicas have diverged", node.ID())
	}
	waitForLog(t, node, divergedMessage)
}

// waitForSupersession returns once node has exited, because a timeline has started without it.
func waitForSupersession(t *testing.T, node *devcluster.Node) {
	t.Helper()
	node.ExpectExit()
	waitForLog(t, node, supersededMessage)
	waitForExit(t, node)
}

func TestCopiedDiskWaitsForThePeerThatSawMore(t *testing.T) {
	t.Parallel()
	r := prepareRollback(t, (*devcluster.Node).Kill)
	r.startOutdatedMajority()
	client := r.NewClient()
	for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if value, err := client.Get(t.Context(), "key:0").Result(); err == nil {
			t.Fatalf("key:0 = %q while the only holder of its value is down, expected an error", value)
		}
	}
	waitForLog(t, r.rolledBack, waitingMessage)
	// A restart must not end the wait.
	r.Must(r.rolledBack.Restart())
	time.Sleep(2 * time.Second)
	r.Must(r.holder.Start())
	waitUntilReplaced(t, r.Cluster, 2, 3)
	r.expectKeys("new")
}

func TestRolledBackVolumeWaitsForThePeerThatSawMore(t *testing.T) {
	t.Parallel()
	prepareVolumeRollback(t, clustertest.Start(t, devcluster.Options{})).expectWaitForHolder()
}

// An empty server answers at the holder's address, as it does after a wipe or a quarantine for an unreadable log.
func TestRolledBackVolumeWaitsForAPeerWhoseStateWasMovedAside(t *testing.T) {
	t.Parallel()
	r := prepareVolumeRollback(t, clustertest.Start(t, devcluster.Options{}))
	savedDirectory := r.holder.DataDirectory + ".saved"
	r.Must(os.Rename(r.holder.DataDirectory, savedDirectory))
	r.Must(r.holder.Start())
	r.expectWaitUntil(func() error {
		// The warning repeats only if the wait has outlasted many answers of the empty server.
		clustertest.WaitUntil(t, func() error {
			log, err := os.ReadFile(r.rolledBack.LogPath)
			if count := bytes.Count(log, []byte("so the node waits for nodes [1]")); count < 2 {
				return errors.Join(err, fmt.Errorf("%d warnings of the waiting node, expected 2", count))
			}
			return nil
		})
		r.holder.Kill()
		return errors.Join(os.RemoveAll(r.holder.DataDirectory), os.Rename(savedDirectory, r.holder.DataDirectory), r.holder.Start())
	})
}

// prepareVolumeRollback leaves all nodes stopped. The volume snapshot is taken after rolledBack has lost
// contact with lagging, which so cannot vouch for it.
func prepareVolumeRollback(t *testing.T, c *clustertest.Cluster) rollback {
	r := rollback{c, t, c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]}
	r.writeKeys("old")
	r.lagging.Kill()
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		r.writeKeys("old")
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must(r.rolledBack.SaveDisk(backup))
	c.Must(r.rolledBack.Start())
	r.writeKeys("new")
	r.holder.Kill()
	c.Must(r.rolledBack.RollBackDisk(backup))
	r.hideCopy()
	return r
}

// expectWaitForHolder requires that rolledBack waits for holder although lagging has answered.
func (r rollback) expectWaitForHolder() {
	r.t.Helper()
	r.expectWaitUntil(r.holder.Start)
}

func (r rollback) expectWaitUntil(startHolder func() error) {
	r.t.Helper()
	r.Must(r.lagging.Start())
	r.Must(r.rolledBack.Start())
	clustertest.WaitUntil(r.t, func() error {
		_, err := r.Run(r.t.Context(), "status", "--admin", r.rolledBack.AdminAddress)
		if expected := fmt.Sprintf("[%d]", r.holder.ID()); err == nil || !strings.Contains(err.Error(), expected) {
			return errors.Join(err, fmt.Errorf("expected status to name %s as awaited", expected))
		}
		return nil
	})
	r.Must(startHolder())
	waitUntilReplaced(r.t, r.Cluster, 2, 3)
	r.expectKeys("new")
}

// The copy is from the same run as the lost writes, and lagging was in contact to the end of its log.
func TestFilesCopiedBackInPlaceWaitForThePeerThatSawMore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	r := rollback{c, t, c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]}
	r.writeKeys("old")
	backup := filepath.Join(t.TempDir(), "backup")
	r.rolledBack.Pause()
	r.lagging.Kill()
	c.Must(exec.Command("cp", "-a", r.rolledBack.DataDirectory, backup).Run())
	r.rolledBack.Resume()
	r.writeKeys("new")
	c.KillNodes()
	c.Must(exec.Command("cp", "-a", backup+"/.", r.rolledBack.DataDirectory).Run())
	r.expectWaitForHolder()
}

func TestOperatorEndsTheWaitOfAnIntactDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	c.Must(c.NewClient().Set(t.Context(), "key", "value", 0).Err())
	node := c.FindLeader("key")
	c.MustCreateSnapshot()
	c.KillNodes()
	c.Must(node.Start())
	waitForLog(t, node, "no node that saw this one stop has answered")
	c.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
	waitForLog(t, node, "if the system group has lost its majority, run `stillpoint shard recover`")
	if runOnNode(t, node, "GET", "key") == nil {
		t.Fatal("the accepted disk serves without a majority of the system group")
	}
	mustRecover(t, c)
	clustertest.WaitUntil(t, func() error { return runOnNode(t, node, "GET", "key") })
}

func TestNodeWhoseFilesAreDeletedAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	node, client := c.Nodes()[0], c.NewClient()
	c.Must(client.Set(t.Context(), "key", "value", 0).Err())
	node.ExpectExit()
	c.Must(os.RemoveAll(filepath.Join(node.DataDirectory, "current", "log")))
	if client.Set(t.Context(), "key", "lost", 0).Err() == nil {
		t.Fatal("a write to a deleted log was acknowledged")
	}
	waitForLog(t, node, "the files of the running node are gone")
}

func TestRootLeavesTheDataDirectoryToItsOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	const ownerID = 65534
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	node := c.Nodes()[0]
	c.Must(c.NewClient().Set(t.Context(), "key", "value", 0).Err())
	node.Kill()
	directory, err := os.MkdirTemp("/tmp", "stillpoint-owner")
	c.Must(err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	c.Must(os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	c.Must(exec.Command("chown", "-R", fmt.Sprintf("%d:%[1]d", ownerID), directory).Run())
	if output := c.MustRun("node", "dump", "--data-dir", directory); !bytes.Contains(output, []byte(`"value":"value"`)) {
		t.Errorf("dump = %s, expected the key", output)
	}
	currentPath, divergedPath := filepath.Join(directory, "current"), filepath.Join(directory, "diverged")
	c.Must(os.Rename(currentPath, divergedPath))
	if output := c.MustRun("node", "dump", "--data-dir", divergedPath); !bytes.Contains(output, []byte(`"value":"value"`)) {
		t.Errorf("dump of the state that was moved aside = %s, expected the key", output)
	}
	c.Must(os.Rename(divergedPath, currentPath))
	setFlag(node, "--data-dir", directory)
	_, err = c.Run(clustertest.NewContext(t), node.Command[1:]...)
	requireFailure(t, err, 1, "run the server as that user")
	if paths, err := exec.Command("find", directory, "!", "-uid", fmt.Sprint(ownerID)).Output(); err != nil || len(paths) > 0 {
		t.Errorf("files of other users = %q with error %v, expected none", paths, err)
	}
}

func TestHolderOfLostWritesRefusesToRejoin(t *testing.T) {
	t.Parallel()
	r := prepareRollback(t, (*devcluster.Node).Kill)
	r.hideCopy()
	r.MustRun("node", "accept-disk", "--data-dir", r.rolledBack.DataDirectory)
	r.startOutdatedMajority()
	r.expectKeys("old")
	r.writeKeys("later")
	r.Must(r.holder.Start())
	waitForSupersession(t, r.holder)
	r.expectKeys("later")
	r.MustCreateSnapshot()

	// The refusal needs no peer.
	r.KillNodes()
	_, err := r.Run(clustertest.NewContext(t), r.holder.Command[1:]...)
	requireFailure(t, err, 1, supersededMessage)

	// The step of the runbook.
	r.startOutdatedMajority()
	r.Must(os.Rename(r.holder.DataDirectory, r.holder.DataDirectory+".diverged"))
	r.Must(r.holder.Start())
	waitUntilReplaced(t, r.Cluster, 1, 3)
	r.lagging.Kill()
	r.expectKeys("later")
	if output := r.MustRun("node", "dump", "--data-dir", r.holder.DataDirectory+".diverged"); bytes.Count(output, []byte(`"value":"new"`)) != rollbackKeyCount {
		t.Errorf("dump = %s, expected the lost value of all %d keys", output, rollbackKeyCount)
	}
}

// A frozen holder returns without the check at start-up.
func TestRunningHolderOfLostWritesStops(t *testing.T) {
	t.Parallel()
	r := prepareRollback(t, (*devcluster.Node).Pause)
	r.hideCopy()
	r.MustRun("node", "accept-disk", "--data-dir", r.rolledBack.DataDirectory)
	r.startOutdatedMajority()
	for _, node := range []*devcluster.Node{r.rolledBack, r.lagging} {
		waitUntilReady(t, node)
	}
	waitForStatus(t, r.Cluster, func(status health.Status) bool { return status.UnavailableShardCount == 0 })
	r.holder.ExpectExit()
	r.holder.Resume()
	waitForSupersession(t, r.holder)
}

// No witness sees this rollback, so it starts no timeline, and only the logs show the conflict.
func TestHolderOfWritesThatAnUndetectedRollbackLostStops(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t, "faults")
	r.rollBackRunningVolume(4*time.Second, r.rolledBack, r.holder)
	r.startOutdatedMajority()
	r.expectKeys("old")
	r.writeKeys("later")
	r.Must(r.holder.Start())
	waitForDivergenceExit(t, r.holder)
	r.expectKeys("later")
	r.KillNodes()
	_, err := r.Run(clustertest.NewContext(t), r.holder.Command[1:]...)
	requireFailure(t, err, 1, divergedMessage)
}

func TestStoppedClusterStartsFromCopiesOfAllDisks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	writes, backups := startLoad(t, c), t.TempDir()
	c.KillNodes()
	for _, node := range c.Nodes() {
		backup := filepath.Join(backups, fmt.Sprint(node.Index))
		c.Must(node.SaveDisk(backup))
		c.Must(node.RollBackDisk(backup))
	}
	c.Must(c.StartNodes())
	if status := waitForStatus(t, c, isSettled); len(status.Nodes) != 5 || status.Nodes[4].ID != 5 {
		t.Errorf("nodes = %+v, expected the original five", status.Nodes)
	}
	// The copies are now the originals, so a node restarts without all of its peers.
	c.KillNodes()
	for _, node := range c.Nodes()[1:] {
		c.Must(node.Start())
	}
	writes.waitForWrites()
	writes.verify()
}

// Each moved node needs the other's confirmation, and has only its old address.
func TestCopiedDisksStartAtNewAddresses(t *testing.T) {
	t.Parallel()
	c := startNamedCluster(t, devcluster.Options{NodeCount: 5, ServerArguments: rebuildAfter("1h")}).Cluster
	writes, moved := startLoad(t, c), c.Nodes()[3:]
	for _, node := range moved {
		backup := filepath.Join(t.TempDir(), "backup")
		c.Must(node.SaveDisk(backup))
		c.Must(node.RollBackDisk(backup))
		setFlag(node, "--peer-address", fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1)))
	}
	c.Must(c.StartNodes())
	for _, node := range moved {
		waitUntilReady(t, node)
	}
	if status := waitForStatus(t, c, isSettled); len(status.Nodes) != 5 || status.Nodes[4].ID != 5 {
		t.Errorf("nodes = %+v, expected the original five", status.Nodes)
	}
	writes.verify()
}

func TestDumpHasTheLastWriteAndLeavesTheDirectoryUsable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	node, writes := c.Nodes()[0], startLoad(t, c)
	_, err := c.Run(t.Context(), "node", "dump", "--data-dir", node.DataDirectory)
	requireFailure(t, err, 1, "another server is using it")
	_, err = c.Run(t.Context(), "node", "dump", "--data-dir", t.TempDir())
	requireFailure(t, err, 1, "is not a data directory")
	c.Must(node.Terminate()) // The first writes are now in the engine, and later ones only in the log.
	c.Must(node.Start())
	writes.waitForWrites()
	node.Kill()
	_ = writes.stop()
	output := c.MustRun("node", "dump", "--data-dir", node.DataDirectory)
	for _, key := range writes.acknowledgedKeys {
		if !bytes.Contains(output, fmt.Appendf(nil, `{"key":%[1]q,"value":%[1]q}`, key)) {
			t.Fatalf("acknowledged key %s is missing from the dump", key)
		}
	}
	c.Must(node.Start())
	writes.verify()
}

func TestCopiesOfAllDisksStartRightAfterANodeWasReplaced(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	r.writeKeys("new")
	r.Must(errors.Join(r.Nodes()[2].Wipe(), r.Nodes()[2].Start()))
	waitUntilReplaced(t, r.Cluster, 3, 3)
	r.MustCreateSnapshot()
	r.KillNodes()
	for _, node := range r.Nodes() {
		backup := filepath.Join(t.TempDir(), "backup")
		r.Must(errors.Join(node.SaveDisk(backup), node.RollBackDisk(backup)))
	}
	r.Must(r.StartNodes())
	waitUntilChecked(t, r.Cluster)
	r.expectKeys("new")
}
