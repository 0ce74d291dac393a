package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

func TestVolumeCloneLeavesTheSeriesToAStoppedOriginal(t *testing.T) {
	t.Parallel()
	production, copied := clustertest.Start(t, devcluster.Options{NodeCount: 1}), rollback{Cluster: createStoppedServers(t, 1), t: t}
	series, backup := getSeries(production.MustCreateSnapshot()), filepath.Join(t.TempDir(), "backup")
	production.Must(production.Nodes()[0].SaveDisk(backup))
	copied.restoreVolume(copied.Nodes()[0], backup)
	for _, c := range []*clustertest.Cluster{copied.Cluster, production} {
		c.Must(c.StartNodes())
		waitForStatus(t, c, isSettled)
		if actual := getSeries(c.MustCreateSnapshot()); (actual == series) != (c == production) {
			t.Fatalf("series = %s, expected %s for the original only", actual, series)
		}
	}
}

func TestMovedOriginalKeepsItsSeries(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	c := clustertest.Start(t, devcluster.Options{})
	series := getSeries(c.MustCreateSnapshot())
	c.KillNodes()
	for _, node := range c.Nodes() {
		moveNode(node, clustertest.ReservePorts(t, 3))
		c.Must(os.Chmod(filepath.Join(node.DataDirectory, "current", "origin.stamp"), 0o640))
	}
	setSeeds(c.Nodes(), c.Nodes()...)
	c.Must(c.StartNodes())
	waitUntilChecked(t, c)
	if actual := getSeries(c.MustCreateSnapshot()); actual != series {
		t.Fatalf("series = %s, expected %s", actual, series)
	}
}

// Production keeps calling the address of its dead node, where the copy of that node is the only seed of a drill.
func TestOnlySeedOfACopyAtADeadAddressStaysApartFromProduction(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isOutdated, hasClusterFlag, isClone bool }{
		"outdated files": {isOutdated: true}, "outdated volumes with --cluster": {true, true, true}, "current files": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			production := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
			copied := rollback{Cluster: createStoppedServers(t, 3), t: t}
			production.writeKeys("production")
			clusterID, dead, seed := getStatus(t, production.Cluster).ClusterID, production.Nodes()[2], copied.Nodes()[2]
			production.KillNodes()
			for index, node := range copied.Nodes() {
				copied.Must(copyDataDirectory(production.Nodes()[index], node))
				if copied.rolledBack = node; test.isClone {
					copied.hideCopy()
				}
				if test.hasClusterFlag {
					node.Command = append(node.Command, "--cluster", clusterID)
				}
			}
			production.Must(errors.Join(production.Nodes()[0].Start(), production.Nodes()[1].Start()))
			if test.isOutdated {
				production.Must(dead.Start())
				waitUntilChecked(t, production.Cluster)
				dead.Kill()
			}
			moveNode(seed, getFirstPort(dead))
			moveNode(dead, clustertest.ReservePorts(t, 3)) // The clients of production must not call the copy.
			production.writeKeys("later")
			setSeeds(copied.Nodes(), seed)
			copied.Must(copied.StartNodes())
			copied.expectKeys("production")
			copied.writeKeys("test")
			production.expectKeys("later")
			waitUntilChecked(t, copied.Cluster)
			copied.expectKeys("test")
			if status := getStatus(t, production.Cluster); len(status.Nodes) != 3 || status.IsHealthy {
				t.Errorf("nodes of production = %+v, expected three, one of which is down", status.Nodes)
			}
		})
	}
}

// Two originals have run on, so the records make their clones look like a joint rollback.
func TestVolumeClonesServeAlthoughOneOriginalIsStopped(t *testing.T) {
	t.Parallel()
	production := rollback{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	copied := rollback{Cluster: createStoppedServers(t, 3), t: t}
	production.writeKeys("production")
	production.KillNodes()
	for index, node := range copied.Nodes() {
		copied.Must(copyDataDirectory(production.Nodes()[index], node))
		copied.rolledBack = node
		copied.hideCopy()
	}
	production.Must(errors.Join(production.Nodes()[1].Start(), production.Nodes()[2].Start()))
	production.writeKeys("later")
	setSeeds(copied.Nodes(), copied.Nodes()[0])
	copied.Must(copied.StartNodes())
	copied.expectKeys("production")
	copied.writeKeys("test")
	production.expectKeys("later")
}

func TestOnlyCopiedFilesOfAllVotersStartANewSeriesAtTheSameAddresses(t *testing.T) {
	t.Parallel()
	skipWithoutInstanceID(t)
	for _, copiedCount := range []int{0, 2, 3} {
		t.Run(fmt.Sprint(copiedCount), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{})
			series := getSeries(c.MustCreateSnapshot())
			waitUntilChecked(t, c)
			c.KillNodes()
			for index, node := range c.Nodes() {
				if backup := filepath.Join(t.TempDir(), "backup"); index < copiedCount {
					c.Must(errors.Join(node.SaveDisk(backup), node.RollBackDisk(backup)))
				} else {
					c.Must(os.Chmod(filepath.Join(node.DataDirectory, "current", "origin.stamp"), 0o640))
				}
			}
			c.Must(c.StartNodes())
			waitUntilChecked(t, c)
			if actual := getSeries(c.MustCreateSnapshot()); (actual != series) != (copiedCount == 3) {
				t.Errorf("series = %s, expected another than %s only if all nodes are copies", actual, series)
			}
		})
	}
}
