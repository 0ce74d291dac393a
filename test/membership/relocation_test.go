package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func waitUntilListed(t *testing.T, c *clustertest.Cluster, nodes []*devcluster.Node) {
	t.Helper()
	waitForStatus(t, c, func(status cluster.Status) bool {
		listedCount := 0
		for _, listed := range status.Nodes {
			if slices.ContainsFunc(nodes, func(node *devcluster.Node) bool { return node.ClientAddress == listed.ClientAddress }) {
				listedCount++
			}
		}
		return listedCount == len(nodes)
	})
}

func copyDataDirectory(source, target *devcluster.Node) error {
	return errors.Join(os.RemoveAll(target.DataDirectory), os.CopyFS(target.DataDirectory, os.DirFS(source.DataDirectory)))
}

// Four seeds can elect a coordinator by themselves.
func TestMovedSeedsRejoinThroughANodeThatKeptItsAddress(t *testing.T) {
	t.Parallel()
	for _, seedCount := range []int{2, 4} {
		t.Run(fmt.Sprint(seedCount), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
			waitForStatus(t, c, isSettled)
			seeds := c.Nodes()[:seedCount]
			for _, node := range seeds {
				node.Kill()
				moveNode(node, clustertest.ReservePorts(t, 3))
			}
			setSeeds(seeds, c.Nodes()[:seedCount+1]...)
			c.Must(c.StartNodes())
			waitUntilListed(t, c, c.Nodes())
			waitUntilChecked(t, c)
		})
	}
}

func skipWithoutInstanceID(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = directory.Close() }()
	if _, err := directory.LoadIdentity(); err == nil && directory.ReadInstanceID() == "" {
		t.Skip("this system cannot tell a volume from its clone")
	}
}

// Four seeds can elect a coordinator by themselves. One --join address is obsolete.
func TestMovedSeedsRejoinTheRunningNodes(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	for _, seedCount := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(seedCount), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
			waitForStatus(t, c, isSettled)
			seeds := c.Nodes()[:seedCount]
			for _, node := range seeds {
				node.Kill()
				moveNode(node, clustertest.ReservePorts(t, 3))
			}
			obsolete := &devcluster.Node{PeerAddress: fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))}
			setSeeds(seeds, append(slices.Clone(seeds), obsolete)...)
			c.Must(c.StartNodes())
			waitUntilListed(t, c, c.Nodes())
			waitUntilChecked(t, c)
		})
	}
}

// The nodes advertise a host name, and --join has IP addresses.
func TestCopiedSeedWithAnAdvertisedHostNameRejoins(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	seeds := c.Nodes()[:2]
	setSeeds(c.Nodes(), seeds...)
	for _, node := range c.Nodes() {
		waitUntilChecked(t, c)
		node.Command = append(node.Command, "--advertise-host", "localhost")
		c.Must(node.Restart())
		waitForStatus(t, c, func(status cluster.Status) bool {
			return strings.HasPrefix(findNode(status, node.ID()).PeerAddress, "localhost")
		})
	}
	waitUntilChecked(t, c)
	for _, node := range seeds {
		backup := filepath.Join(t.TempDir(), "backup")
		c.Must(errors.Join(node.Terminate(), node.SaveDisk(backup), node.RollBackDisk(backup)))
	}
	c.Must(c.StartNodes())
	for _, node := range seeds {
		waitUntilReady(t, node)
	}
}

func TestCopyWithOneFormerAddressStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 4}), t: t}
	copied := rollback{Cluster: createStoppedServers(t, 4), t: t}
	production.writeKeys("production")
	production.KillNodes()
	for index, node := range copied.Nodes() {
		copied.Must(copyDataDirectory(production.Nodes()[index], node))
	}
	production.Must(production.StartNodes())
	waitUntilChecked(t, production.Cluster)
	removed := production.Nodes()[3]
	removed.ExpectExit()
	production.MustRunAdmin("node", "remove", formatID(removed.ID()))
	waitForExit(t, removed)
	moveNode(copied.Nodes()[3], getFirstPort(removed))
	moveNode(removed, clustertest.ReservePorts(t, 3)) // The clients of production must not call the copy.
	setSeeds(copied.Nodes(), copied.Nodes()...)
	copied.Must(copied.StartNodes())
	waitUntilListed(t, copied.Cluster, copied.Nodes())
	copied.writeKeys("test")
	production.expectKeys("production")
}

// The copy of the drained node has a higher topology version than those of the others.
func TestCopyWithALaterDiskStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 4}), t: t}
	copied := rollback{Cluster: createStoppedServers(t, 4), t: t}
	production.writeKeys("production")
	drained := production.Nodes()[3]
	production.MustRunAdmin("node", "drain", formatID(drained.ID()))
	waitForStatus(t, production.Cluster, isSettled)
	production.KillNodes()
	for index, node := range copied.Nodes()[:3] {
		copied.Must(errors.Join(copyDataDirectory(production.Nodes()[index], node), node.Start()))
	}
	production.Must(production.StartNodes())
	for range 15 {
		production.MustRunAdmin("node", "drain", "1", "--leaders-only", "--force")
		production.MustRunAdmin("node", "undrain", "1")
	}
	production.Must(errors.Join(drained.Terminate(), copyDataDirectory(drained, copied.Nodes()[3])))
	waitUntilListed(t, copied.Cluster, copied.Nodes()[:3])
	copied.Must(copied.StartNodes())
	waitUntilListed(t, copied.Cluster, copied.Nodes())
	copied.writeKeys("test")
	production.expectKeys("production")
}

// The clone's disk and messages equal those of a seed that has moved.
func TestVolumeCloneOfAStoppedSeedStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	production.writeKeys("production")
	original, clone := production.Nodes()[0], createStoppedServers(t, 1).Nodes()[0]
	production.Must(errors.Join(original.Terminate(), copyDataDirectory(original, clone)))
	production.rolledBack = clone
	production.hideCopy()
	production.Must(clone.Start())
	if isListedWithinTimeout(t, production.Cluster, clone) {
		t.Fatal("production lists the clone as a member")
	}
	production.expectKeys("production")
}

// isListedWithinTimeout reports whether c lists the peer address of node within 10 s.
func isListedWithinTimeout(t *testing.T, c *clustertest.Cluster, node *devcluster.Node) bool {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		for _, listed := range getStatus(t, c).Nodes {
			if listed.PeerAddress == node.PeerAddress {
				return true
			}
		}
	}
	return false
}

func TestKnownIssueMovedSeedNeedsAnUnmovedNodeInJoin(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	waitForStatus(t, c, isSettled)
	seed, moved := c.Nodes()[0], createStoppedServers(t, 1).Nodes()[0]
	c.Must(errors.Join(seed.Terminate(), os.RemoveAll(moved.DataDirectory), os.Rename(seed.DataDirectory, moved.DataDirectory)))
	simulateReboot(t, c, moved)
	c.Must(moved.Start())
	var violation error
	if !isListedWithinTimeout(t, c, moved) {
		violation = errors.New("the moved seed has not rejoined the running nodes")
	}
	testkit.ExpectFailure(t, violation)
}

// simulateReboot stops node, and takes away its proof that its volume is no clone.
func simulateReboot(t *testing.T, c *clustertest.Cluster, node *devcluster.Node) {
	rollback{Cluster: c, t: t}.saveVolumes(node)()
}

func TestRebootedNodeBecomesTheOnlySeedAfterTheOthersNameIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	setSeeds(c.Nodes(), c.Nodes()[2])
	for _, node := range c.Nodes() {
		waitUntilChecked(t, c)
		simulateReboot(t, c, node)
		c.Must(node.Start())
		waitUntilReady(t, node)
	}
}

// The disks, flags and messages of the seeds equal those of clones, one of which has the address of its original.
func TestKnownIssueRebootedSeedsThatNameOnlyEachOtherStayOut(t *testing.T) {
	t.Parallel()
	for _, seedCount := range []int{1, 3} {
		t.Run(fmt.Sprint(seedCount), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
			waitUntilChecked(t, c)
			seeds := c.Nodes()[:seedCount]
			for index, node := range seeds {
				if simulateReboot(t, c, node); index > 0 {
					moveNode(node, clustertest.ReservePorts(t, 3))
				}
			}
			setSeeds(c.Nodes(), seeds...)
			c.Must(c.StartNodes())
			time.Sleep(10 * time.Second)
			_, violation := c.Run(t.Context(), "status", "--check", "--admin", c.Nodes()[2].AdminAddress)
			// The other nodes get the new list too, which must end the outage.
			for _, node := range c.Nodes()[3:] {
				c.Must(node.Restart())
			}
			waitUntilListed(t, c, c.Nodes())
			waitUntilChecked(t, c)
			testkit.ExpectFailure(t, violation)
		})
	}
}

func TestUnmovedNodesWithAnotherListRejoinAfterAMove(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	waitForStatus(t, c, isSettled)
	setSeeds(c.Nodes(), c.Nodes()...)
	c.KillNodes()
	c.Must(c.StartNodes())
	waitUntilChecked(t, c)
	moved := c.Nodes()[:3]
	rollback{Cluster: c, t: t}.saveVolumes(moved...)()
	c.KillNodes()
	for _, node := range moved {
		moveNode(node, clustertest.ReservePorts(t, 3))
	}
	setSeeds(c.Nodes(), c.Nodes()...)
	setSeeds(moved, moved...)
	for _, node := range moved {
		c.Must(node.Start())
	}
	waitUntilListed(t, c, moved)
	for _, node := range moved {
		waitUntilForkIsStored(t, node)
	}
	c.Must(c.StartNodes())
	waitUntilListed(t, c, c.Nodes())
	waitUntilChecked(t, c)
}
