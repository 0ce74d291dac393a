package membership

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// startCloneAtFirstAddress leaves production stopped. The clone's first node has the addresses of its original.
// The clone overwrites the records of production, so an operator accepts production's disks.
func startCloneAtFirstAddress(t *testing.T) (production, clone rollback) {
	production, clone = startWithOldKeys(t), rollback{Cluster: createStoppedServers(t, 3), t: t}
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
	return production, clone
}

func TestCloneDoesNotQuarantineANodeThatReturnsToItsAddress(t *testing.T) {
	t.Parallel()
	production, clone := startCloneAtFirstAddress(t)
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
	production, clone := startCloneAtFirstAddress(t)
	production.Must(production.Nodes()[1].Start())
	waitForLog(t, production.Nodes()[1], "cannot reach the coordinator")
	time.Sleep(time.Second)
	clone.KillNodes()
	production.Must(production.Nodes()[2].Start())
	production.expectKeys("old")
	// The topology of the clone would make production leave its series.
	if series, expected := getSeries(production.MustCreateSnapshot()), getStatus(t, production.Cluster).ClusterID; series != expected {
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
