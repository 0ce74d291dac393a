package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startCloneAtFirstAddress leaves production, which has moved once, stopped. The clone's first node has the addresses of its original.
// The clone overwrites the records of production, so an operator accepts production's disks.
func startCloneAtFirstAddress(t *testing.T) (production, clone rollback, series string) {
	production, clone = startWithOldKeys(t), rollback{Cluster: createStoppedServers(t, 3), t: t}
	moveRebootedCluster(t, production.Cluster)
	series = getSeries(production.MustCreateSnapshot())
	production.KillNodes()
	for index, node := range clone.Nodes() {
		clone.Must(copyDataDirectory(production.Nodes()[index], node))
		clone.rolledBack = node
		clone.hideCopy()
	}
	moveNode(clone.Nodes()[0], getFirstPort(production.Nodes()[0]))
	setSeeds(clone.Nodes(), clone.Nodes()...)
	clone.Must(clone.StartNodes())
	clone.writeKeys("test")
	waitUntilChecked(t, clone.Cluster)
	for _, node := range production.Nodes() {
		production.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
	}
	return production, clone, series
}

func TestCloneDoesNotQuarantineANodeThatReturnsToItsAddress(t *testing.T) {
	t.Parallel()
	production, clone, _ := startCloneAtFirstAddress(t)
	returned := production.Nodes()[0]
	clone.Nodes()[0].Kill()
	production.Must(production.StartNodes())
	time.Sleep(5 * time.Second)
	if count := countLogLines(returned, "quarantined this node"); count > 0 {
		t.Fatalf("quarantine count = %d, expected 0", count)
	}
	production.expectKeys("old")
}

// A node that finds no coordinator asks its first seed for the topology.
func TestNodeWithoutACoordinatorIgnoresACloneAtItsSeedAddress(t *testing.T) {
	t.Parallel()
	expectCloneToBeIgnored(t, 3)
}

func TestNodeWithAnEditedListIgnoresACloneAtItsSeedAddress(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	expectCloneToBeIgnored(t, 2)
}

func expectCloneToBeIgnored(t *testing.T, seedCount int) {
	production, clone, expected := startCloneAtFirstAddress(t)
	setSeeds(production.Nodes(), production.Nodes()[:seedCount]...)
	production.Must(production.Nodes()[1].Start())
	waitForLog(t, production.Nodes()[1], "cannot reach the coordinator")
	time.Sleep(time.Second)
	clone.KillNodes()
	production.Must(production.Nodes()[2].Start())
	production.expectKeys("old")
	// The topology of the clone would make production leave its series.
	if series := getSeries(production.MustCreateSnapshot()); series != expected {
		t.Errorf("series = %s, expected %s", series, expected)
	}
}

func TestNodeWithoutJoinFlagRejoinsAfterDamageToItsTopology(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	c := clustertest.Start(t, devcluster.Options{})
	node := c.Nodes()[0]
	index := slices.Index(node.Command, "--join")
	node.Command = slices.Delete(node.Command, index, index+2)
	c.Must(node.Restart())
	waitUntilReady(t, node)
	node.Kill()
	c.Must(errors.Join(os.WriteFile(filepath.Join(node.DataDirectory, "current", "topology"), []byte("damaged"), 0o600), node.Start()))
	waitUntilReplaced(t, c, 1, 3)
}

func TestCopyWithTwoFormerAddressesStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	copied := rollback{Cluster: createStoppedServers(t, 3), t: t}
	production.writeKeys("production")
	production.KillNodes()
	for index, node := range copied.Nodes() {
		if copied.Must(copyDataDirectory(production.Nodes()[index], node)); index < 2 {
			moveNode(node, getFirstPort(production.Nodes()[index]))
		}
	}
	setSeeds(copied.Nodes(), copied.Nodes()...)
	production.Must(errors.Join(production.Nodes()[2].Start(), copied.StartNodes()))
	waitUntilListed(t, copied.Cluster, copied.Nodes())
	copied.writeKeys("test")
	copied.KillNodes()
	production.Must(production.StartNodes())
	waitUntilChecked(t, production.Cluster)
	production.expectKeys("production")
}

// The seeds elect a coordinator, and forget the addresses of the other nodes.
func TestLateNodesRejoinSeedsThatHaveExchangedAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	waitUntilChecked(t, c)
	c.KillNodes()
	seeds := c.Nodes()[:3]
	firstPorts := []int{getFirstPort(seeds[1]), getFirstPort(seeds[2]), getFirstPort(seeds[0])}
	for index, node := range seeds {
		simulateReboot(t, c, node)
		moveNode(node, firstPorts[index])
		c.Must(node.Start())
	}
	waitUntilListed(t, c, seeds)
	c.Must(c.StartNodes())
	waitUntilChecked(t, c)
}

// moveRebootedCluster gives all nodes new addresses, after which the cluster counts as a possible copy.
func moveRebootedCluster(t *testing.T, c *clustertest.Cluster) {
	c.KillNodes()
	for _, node := range c.Nodes() {
		simulateReboot(t, c, node)
		moveNode(node, clustertest.ReservePorts(t, 3))
	}
	setSeeds(c.Nodes(), c.Nodes()...)
	c.Must(c.StartNodes())
	waitUntilListed(t, c, c.Nodes())
	waitUntilChecked(t, c)
}

func TestRebootedMajorityWithANewListKeepsTheRunningNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	moveRebootedCluster(t, c)
	seeds := c.Nodes()[:2]
	for _, node := range seeds {
		c.Must(node.Terminate())
		simulateReboot(t, c, node)
	}
	setSeeds(seeds, seeds...)
	c.Must(c.StartNodes())
	for _, node := range seeds {
		waitUntilReady(t, node)
	}
	waitUntilChecked(t, c)
}

func TestBareMajorityRestartsWithoutItsNewSeed(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.KillNodes()
	simulateReboot(t, r.Cluster, r.rolledBack)
	simulateReboot(t, r.Cluster, r.lagging)
	setSeeds(r.Nodes(), r.holder)
	r.startOutdatedMajority()
	r.expectKeys("old")
}

func TestRemovalInACopyDoesNotRemoveTheOriginal(t *testing.T) {
	t.Parallel()
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 4}), t: t}
	copied := rollback{Cluster: createStoppedServers(t, 4), t: t}
	production.writeKeys("production")
	production.KillNodes()
	for index, node := range copied.Nodes() {
		copied.Must(copyDataDirectory(production.Nodes()[index], node))
	}
	moveNode(copied.Nodes()[0], getFirstPort(production.Nodes()[0]))
	setSeeds(copied.Nodes(), copied.Nodes()...)
	copied.Must(copied.StartNodes())
	waitUntilChecked(t, copied.Cluster)
	original, removed := production.Nodes()[3], copied.Nodes()[3]
	removed.ExpectExit()
	copied.MustRunAdmin("node", "remove", formatID(original.ID()))
	waitForExit(t, removed)
	production.Must(original.Start())
	select {
	case <-original.Exited():
		t.Fatal("the original of the removed node has exited")
	case <-time.After(4 * time.Second):
	}
	copied.KillNodes()
	production.Must(production.StartNodes())
	waitUntilChecked(t, production.Cluster)
	production.expectKeys("production")
}

// The third server of the clone never starts, so only its address in --join shows that the cluster has moved.
func TestMajorityOfClonesAtFormerAddressesStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	if err := checkMajorityOfClones(t, 3); err != nil {
		t.Fatal(err)
	}
}

// The clones equal two nodes that have rebooted with a shorter list.
func TestKnownIssueMajorityOfClonesWithOnlyFormerAddressesJoinsProduction(t *testing.T) {
	t.Parallel()
	testkit.ExpectFailure(t, checkMajorityOfClones(t, 2))
}

// checkMajorityOfClones starts two of three clones at their former addresses, and fails if they list production's third node.
func checkMajorityOfClones(t *testing.T, seedCount int) error {
	production, clone := startWithOldKeys(t), rollback{Cluster: createStoppedServers(t, 3), t: t}
	production.KillNodes()
	for index, node := range clone.Nodes()[:2] {
		clone.Must(copyDataDirectory(production.Nodes()[index], node))
		clone.rolledBack = node
		clone.hideCopy()
		moveNode(node, getFirstPort(production.Nodes()[index]))
	}
	setSeeds(clone.Nodes(), clone.Nodes()[:seedCount]...)
	clone.Must(errors.Join(clone.Nodes()[0].Start(), clone.Nodes()[1].Start(), production.Nodes()[2].Start()))
	clone.writeKeys("test")
	if address := findNode(getStatus(t, clone.Cluster), 3).PeerAddress; address != "" {
		return fmt.Errorf("the clone lists node 3 at %s, which belongs to production", address)
	}
	return nil
}

func TestRebootedNodeWithAnEditedListIgnoresACloneAtItsSeedAddress(t *testing.T) {
	t.Parallel()
	production, clone, _ := startCloneAtFirstAddress(t)
	node := production.Nodes()[1]
	simulateReboot(t, production.Cluster, node)
	setSeeds(production.Nodes(), production.Nodes()[:2]...)
	production.Must(node.Start())
	expectRefusal(t, node)
	expectProductionToReturn(production, clone, "old")
}
