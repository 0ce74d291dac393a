package membership

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startClone stops production, and runs volume clones of its first cloneCount nodes. The first borrowedCount
// have the addresses of their originals, and the first seedCount are the seeds.
func startClone(production rollback, cloneCount, borrowedCount, seedCount int) rollback {
	t := production.t
	clone := rollback{Cluster: createStoppedServers(t, cloneCount), t: t}
	waitUntilChecked(t, production.Cluster)
	production.KillNodes()
	for index, node := range clone.Nodes() {
		clone.Must(copyDataDirectory(production.Nodes()[index], node))
		clone.rolledBack = node
		if clone.hideCopy(); index < borrowedCount {
			moveNode(node, getFirstPort(production.Nodes()[index]))
		}
	}
	setSeeds(clone.Nodes(), clone.Nodes()[:seedCount]...)
	clone.Must(clone.StartNodes())
	waitUntilListed(t, clone.Cluster, clone.Nodes())
	return clone
}

func countLogSegments(t *testing.T, node *devcluster.Node) int {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "current", "*", "*.log"))
	if err != nil {
		t.Fatal(err)
	}
	return len(paths)
}

// waitUntilForkIsStored returns once node has ended its relocation, and so has stored the new topology.
func waitUntilForkIsStored(t *testing.T, node *devcluster.Node) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		data, err := os.ReadFile(filepath.Join(node.DataDirectory, "current", "relocation"))
		if bytes.Contains(data, []byte("former_address")) {
			return errors.New("the node is relocating")
		}
		return err
	})
}

// waitUntilForkIsReported returns once the topology of observer shows that node has stored the fork.
func waitUntilForkIsReported(t *testing.T, observer *devcluster.Node, node base.NodeID) {
	t.Helper()
	pattern := regexp.MustCompile(fmt.Sprintf(`"nodes":\[(\d+,)*%d[],]`, node))
	clustertest.WaitUntil(t, func() error {
		// A stop saves the topology.
		err := observer.Terminate()
		data, readErr := os.ReadFile(filepath.Join(observer.DataDirectory, "current", "topology"))
		if err = errors.Join(err, readErr, observer.Start()); err != nil {
			t.Fatal(err)
		}
		if waitUntilReady(t, observer); !pattern.Match(data) {
			time.Sleep(time.Second)
			return fmt.Errorf("node %d has not reported the fork", node)
		}
		return nil
	})
}

// expectProductionToReturn stops clone, and checks that all nodes of production still have their ids and keys.
func expectProductionToReturn(production, clone rollback, value string) {
	t := production.t
	t.Helper()
	clone.KillNodes()
	for _, node := range production.Nodes() {
		production.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
	}
	production.Must(production.StartNodes())
	waitUntilListed(t, production.Cluster, production.Nodes())
	waitUntilChecked(t, production.Cluster)
	production.expectKeys(value)
	for _, node := range production.Nodes() {
		if count := countLogLines(node, "quarantined this node"); count > 0 || countLogSegments(t, node) == 0 {
			t.Errorf("server %s has %d quarantines and %d log segments, expected its former state", node.PeerAddress, count, countLogSegments(t, node))
		}
	}
}

// expectRefusal waits until node has refused a server of another instance, and fails if it exits or quarantines its state first.
func expectRefusal(t *testing.T, node *devcluster.Node) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		select {
		case <-node.Exited():
			t.Fatalf("the node has exited, and has %d log segments", countLogSegments(t, node))
		default:
		}
		if len(listQuarantine(node)) > 0 {
			t.Fatal("the node has quarantined its state")
		}
		if countLogLines(node, "may belong to another instance of the cluster") == 0 {
			return errors.New("the node has not refused the server")
		}
		return nil
	})
}

func TestRebootedNodeIgnoresItsRemovalInAClone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ cloneCount, seedCount int }{"all nodes cloned": {4, 3}, "node not cloned": {3, 3}, "equal lists": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			production := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 4}), t: t}
			production.writeKeys("production")
			original := production.Nodes()[3]
			id := original.ID()
			clone := startClone(production, test.cloneCount, 1, test.seedCount)
			for _, node := range clone.Nodes()[3:] {
				node.ExpectExit()
			}
			clone.MustRunAdmin("node", "remove", formatID(id))
			for _, node := range clone.Nodes()[3:] {
				waitForExit(t, node)
			}
			simulateReboot(t, production.Cluster, original)
			moveNode(original, clustertest.ReservePorts(t, 3))
			setSeeds(production.Nodes(), production.Nodes()[:test.seedCount]...)
			production.Must(original.Start())
			expectRefusal(t, original)
			expectProductionToReturn(production, clone, "production")
		})
	}
}

// The lists are equal and the node's clone has stopped, so only the fork history tells the two apart.
func TestNodeIgnoresACloneInWhichItsOwnCloneHasRun(t *testing.T) {
	t.Parallel()
	production := startWithOldKeys(t)
	clone, original := startClone(production, 3, 1, 1), production.Nodes()[2]
	clone.writeKeys("test")
	waitUntilForkIsReported(t, clone.Nodes()[0], 3)
	clone.Nodes()[2].Kill()
	simulateReboot(t, production.Cluster, original)
	setSeeds(production.Nodes(), production.Nodes()[0])
	production.Must(original.Start())
	expectRefusal(t, original)
	expectProductionToReturn(production, clone, "old")
}

// The clone's first node calls the second at the address of the original, and from an address that the original knows.
func TestCloneWithTwoFormerAddressesDoesNotQuarantineANodeThatReturns(t *testing.T) {
	t.Parallel()
	production := startWithOldKeys(t)
	clone, original := startClone(production, 3, 2, 3), production.Nodes()[1]
	clone.writeKeys("test")
	waitUntilForkIsReported(t, clone.Nodes()[0], 2)
	clone.Nodes()[1].Kill()
	production.MustRun("node", "accept-disk", "--data-dir", original.DataDirectory)
	production.Must(original.Start())
	expectRefusal(t, original)
	expectProductionToReturn(production, clone, "old")
}

func TestDiskFromBeforeAMoveIsQuarantined(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.KillNodes()
	restoreVolume := r.saveVolumes(r.rolledBack)
	moveRebootedCluster(t, r.Cluster)
	r.writeKeys("new")
	waitUntilForkIsReported(t, r.holder, 2)
	restoreVolume()
	r.Must(r.rolledBack.Start())
	waitUntilReplaced(t, r.Cluster, 2, 3)
	r.expectKeys("new")
}

// A removal after the move may be that of a copy, so the node then keeps its data.
func TestRemovedNodeThatMissedAMoveExits(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRemovedFirst, isSecured bool }{
		"removal before the move": {true, false}, "revocation before the move": {true, true}, "removal after the move": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 4, IsSecured: test.isSecured})
			moved, removed := c.Nodes()[:3], c.Nodes()[3]
			id := removed.ID()
			if test.isSecured {
				files, err := auth.IssueCertificate(filepath.Join(c.Directory, "secrets"), []string{"revoked"}, time.Hour)
				setFlag(removed, "--tls-cert", files.CertificateFile)
				setFlag(removed, "--tls-key", files.KeyFile)
				removed.Kill()
				waitForStatus(t, c, func(status cluster.Status) bool { return findNode(status, id).State == cluster.StateDown })
				c.Must(errors.Join(err, removed.Start()))
			}
			waitUntilChecked(t, c)
			if removed.Kill(); test.isRemovedFirst {
				c.MustRunAdmin("node", "remove", formatID(id))
				waitUntilChecked(t, c)
			}
			c.KillNodes()
			for _, node := range moved {
				simulateReboot(t, c, node)
				moveNode(node, clustertest.ReservePorts(t, 3))
			}
			setSeeds(c.Nodes(), moved...)
			for _, node := range moved {
				c.Must(node.Start())
			}
			if waitUntilListed(t, c, moved); !test.isRemovedFirst {
				c.MustRunAdmin("node", "remove", formatID(id))
			}
			removed.ExpectExit()
			_ = removed.Start() // It may exit before it listens.
			waitForExit(t, removed)
			waitForLog(t, removed, "stopped, because this node was removed")
			if count := countLogSegments(t, removed); (count == 0) != test.isRemovedFirst {
				t.Errorf("log segment count = %d, expected an erasure only after a removal before the move", count)
			}
		})
	}
}

// The rebooted node's list names only a lost node, so it and the other survivor do not find each other.
func TestRecoveryRefusesToExcludeARunningNodeThatIsRelocating(t *testing.T) {
	t.Parallel()
	for name, isMoved := range map[string]bool{"former address": false, "new address": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startWithOldKeys(t)
			lost, rebooted, running := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2]
			lost.Kill()
			if simulateReboot(t, r.Cluster, rebooted); isMoved {
				moveNode(rebooted, clustertest.ReservePorts(t, 3))
			}
			setSeeds(r.Nodes(), lost)
			r.MustRun("node", "accept-disk", "--data-dir", rebooted.DataDirectory)
			r.Must(rebooted.Start())
			waitForLog(t, rebooted, "an operator has accepted the disk")
			for _, node := range []*devcluster.Node{running, rebooted} {
				_, err := r.Run(t.Context(), "shard", "recover", "--yes", "--admin", node.AdminAddress)
				requireFailure(t, err, 1, "a recovery would discard its writes")
			}
			setSeeds(r.Nodes(), running)
			r.Must(rebooted.Terminate())
			r.MustRun("node", "accept-disk", "--data-dir", rebooted.DataDirectory)
			r.Must(rebooted.Start())
			r.expectKeys("old")
		})
	}
}

func TestPauseFailsWhileAMajorityHasMissedAMove(t *testing.T) {
	t.Parallel()
	expectPauseToFailAfterAMove(t)
}

// The absent nodes equal the original of a clone, which the clone must not pause.
func TestKnownIssueMajorityThatMissedAMoveTakesWritesDuringAPause(t *testing.T) {
	t.Parallel()
	c := expectPauseToFailAfterAMove(t)
	for _, node := range c.isolated {
		c.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
		c.Must(node.Start())
	}
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("EXISTS", c.key) })
	var violation error
	for deadline := time.Now().Add(20 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if c.runOnIsolatedNodes("SET", c.key, "paused") == nil {
			violation = errors.New("the absent majority has acknowledged a write during the pause")
		}
	}
	testkit.ExpectFailure(t, violation)
}

// expectPauseToFailAfterAMove leaves the isolated nodes stopped.
func expectPauseToFailAfterAMove(t *testing.T) partitionedCluster {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	c.MustCreateSnapshot()
	waitUntilChecked(t, c)
	shards := c.MustListShards()
	absent := shards[0].Replicas[:2]
	isolated := []*devcluster.Node{c.FindNode(absent[0]), c.FindNode(absent[1])}
	moved := slices.DeleteFunc(c.Nodes(), func(node *devcluster.Node) bool { return slices.Contains(absent, node.ID()) })
	c.KillNodes()
	for _, node := range moved {
		simulateReboot(t, c, node)
		moveNode(node, clustertest.ReservePorts(t, 3))
		c.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
	}
	setSeeds(moved, moved...)
	for _, node := range moved {
		c.Must(node.Start())
	}
	waitUntilListed(t, c, moved)
	_, err := c.RunAdmin(t.Context(), "pause-writes")
	requireFailure(t, err, 1, "keep taking writes if they are running")
	return partitionedCluster{Cluster: c, t: t, key: findKeyOfShard(shards[0].ID, len(shards)), isolated: isolated, connected: moved}
}

// Each list names the next two nodes, and loses an obsolete address with the reboot. So no two lists are equal, and no seed is new.
func TestClusterWithDifferentListsRestartsAfterAnEdit(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	obsolete := &devcluster.Node{PeerAddress: fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))}
	ring := slices.Repeat(c.Nodes(), 2)
	for _, extraSeeds := range [][]*devcluster.Node{{obsolete}, nil} {
		waitUntilChecked(t, c)
		c.KillNodes()
		for index, node := range c.Nodes() {
			if setSeeds(ring[index:index+1], slices.Concat(ring[index+1:index+3], extraSeeds)...); extraSeeds == nil {
				simulateReboot(t, c, node)
			}
		}
		c.Must(c.StartNodes())
	}
	waitUntilChecked(t, c)
}
