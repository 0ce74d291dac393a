package membership

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func getSeries(snapshot devcluster.Snapshot) string { return strings.Split(snapshot.ID, "-")[0] }

// The third server of a copy of volumes never starts, so its topology entry keeps the address of production.
func TestCopyAtOtherAddressesStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	for name, copiedCount := range map[string]int{"files": 3, "volumes": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			production := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
			copied := rollback{Cluster: createStoppedServers(t, copiedCount), t: t}
			production.writeKeys("production")
			series := getSeries(production.MustCreateSnapshot())
			production.KillNodes()
			for index, node := range copied.Nodes() {
				copied.Must(os.RemoveAll(node.DataDirectory))
				copied.Must(os.CopyFS(node.DataDirectory, os.DirFS(production.Nodes()[index].DataDirectory)))
				if copied.rolledBack = node; name == "volumes" {
					copied.hideCopy()
					copied.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory) // Production has run on.
				}
			}
			for _, node := range production.Nodes()[1:] {
				production.Must(node.Start())
			}
			copied.Must(copied.StartNodes())
			copied.expectKeys("production")
			copied.writeKeys("test")
			if copySeries := getSeries(copied.MustCreateSnapshot()); name == "files" && copySeries == series {
				t.Errorf("the copy continued series %s of production", series)
			}
			for _, node := range getStatus(t, copied.Cluster).Nodes {
				if original := production.FindNode(node.ID); original == nil || node.PeerAddress == original.PeerAddress {
					t.Errorf("the copy lists node %d at %s, which belongs to production", node.ID, node.PeerAddress)
				}
			}
			production.Must(production.StartNodes())
			waitForStatus(t, production.Cluster, func(status cluster.Status) bool {
				return status.IsHealthy && !slices.ContainsFunc(production.Nodes(), func(node *devcluster.Node) bool {
					return findNode(status, node.ID()).PeerAddress != node.PeerAddress || len(listQuarantine(node)) > 0
				})
			})
			production.expectKeys("production")
			copied.expectKeys("test")
		})
	}
}

func TestCopyLeavesTheSeriesToAStoppedOriginal(t *testing.T) {
	t.Parallel()
	production, copied := clustertest.Start(t, devcluster.Options{NodeCount: 1}), createStoppedServers(t, 1)
	series := getSeries(production.MustCreateSnapshot())
	production.KillNodes()
	copied.Must(os.RemoveAll(copied.Nodes()[0].DataDirectory))
	copied.Must(os.CopyFS(copied.Nodes()[0].DataDirectory, os.DirFS(production.Nodes()[0].DataDirectory)))
	for _, c := range []*clustertest.Cluster{copied, production} {
		c.Must(c.StartNodes())
		waitForStatus(t, c, isSettled)
		if actual := getSeries(c.MustCreateSnapshot()); (actual == series) != (c == production) {
			t.Fatalf("series = %s, expected %s for the original only", actual, series)
		}
	}
}

func TestServerWithoutJoinFlagFollowsNoInvitation(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	seed := c.Nodes()[0]
	c.KillNodes()
	setSeeds(c.Nodes(), seed)
	c.Must(seed.Wipe())
	index := slices.Index(seed.Command, "--join")
	seed.Command = slices.Delete(seed.Command, index, index+2)
	for _, node := range c.Nodes()[1:] {
		c.MustRun("node", "accept-disk", "--data-dir", node.DataDirectory)
		c.Must(node.Start())
	}
	getStatus(t, c)
	c.Must(seed.Start())
	_, err := runInit(t, c, seed, "--shards", "8", "--replicas", "3")
	requireFailure(t, err, 1, "belongs to an existing cluster")
	if status := getStatus(t, c); len(status.Nodes) != 3 || findNode(status, 1).Mode != "ACTIVE" {
		t.Fatalf("nodes = %+v, expected the original three", status.Nodes)
	}
}
