package membership

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const moveMessage = "the node has a new peer address"

// startNamedCluster starts a cluster with the value "old", whose nodes may change their addresses.
func startNamedCluster(t *testing.T, options devcluster.Options) rollback {
	getArguments := options.ServerArguments
	options.Environment, options.ServerArguments = []string{clustertest.ShortMoveDelay}, func(index int) (arguments []string) {
		if getArguments != nil {
			arguments = getArguments(index)
		}
		return append(arguments, "--deployment-name", "production")
	}
	c := clustertest.Start(t, options, "faults")
	r := rollback{c, t, c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]}
	r.writeKeys("old")
	waitUntilChecked(t, c)
	return r
}

// moveNodes stops nodes, and gives them unused ports.
func moveNodes(t *testing.T, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		moveNode(node, clustertest.ReservePorts(t, 3))
	}
}

func startNodes(c *clustertest.Cluster, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		c.Must(node.Start())
	}
}

func waitUntilListed(t *testing.T, c *clustertest.Cluster, nodes []*devcluster.Node) {
	t.Helper()
	waitForStatus(t, c, func(status health.Status) bool {
		listedCount := 0
		for _, listed := range status.Nodes {
			if slices.ContainsFunc(nodes, func(node *devcluster.Node) bool { return node.ClientAddress == listed.ClientAddress }) {
				listedCount++
			}
		}
		return listedCount == len(nodes)
	})
}

func getSeries(snapshot devcluster.Snapshot) string { return strings.Split(snapshot.ID, "-")[0] }

func (r rollback) expectSeries(expected string) {
	r.t.Helper()
	if series := getSeries(r.MustCreateSnapshot()); series != expected {
		r.t.Errorf("series = %s, expected %s", series, expected)
	}
}

// The nodes advertise a host name from now on, and --join keeps its IP addresses.
func TestAdoptedNodesKeepTheirIDsAndTheSeries(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{Environment: []string{clustertest.ShortMoveDelay}}, "faults"), t: t}
	r.writeKeys("old")
	series := getSeries(r.MustCreateSnapshot())
	_, err := r.Run(t.Context(), "node", "adopt", "--data-dir", r.Nodes()[0].DataDirectory)
	requireFailure(t, err, 1, "another server is using it")
	r.KillNodes()
	for _, node := range r.Nodes() {
		node.Command = append(node.Command, "--advertise-host", "localhost")
		r.expectRefusal(node, "stillpoint node adopt --data-dir "+node.DataDirectory)
		r.MustRun("node", "adopt", "--data-dir", node.DataDirectory, "--deployment-name", "another")
		r.expectRefusal(node, `last used as "another"`)
		r.MustRun("node", "adopt", "--data-dir", node.DataDirectory)
		node.ClientAddress = strings.Replace(node.ClientAddress, "127.0.0.1", "localhost", 1)
	}
	r.expectReturn("old")
	r.expectSeries(series)
	// The adoption has applied to one start.
	node := r.Nodes()[0]
	node.Kill()
	setFlag(node, "--advertise-host", "127.0.0.1")
	r.expectRefusal(node, `last used as "localhost:`)
}

// The seeds name only each other and an obsolete address. Three of them can elect a coordinator by themselves.
func TestMovedSeedsRejoinTheRunningNodes(t *testing.T) {
	t.Parallel()
	r := startNamedCluster(t, devcluster.Options{NodeCount: 5})
	series := getSeries(r.MustCreateSnapshot())
	obsolete := &devcluster.Node{PeerAddress: fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))}
	for _, seeds := range [][]*devcluster.Node{r.Nodes()[:1], r.Nodes()[:3]} {
		moveNodes(t, seeds...)
		r.saveVolumes(seeds...)()
		setSeeds(seeds, append(slices.Clone(seeds), obsolete)...)
		r.expectReturn("old")
		waitForLog(t, seeds[0], moveMessage)
	}
	r.expectSeries(series)
}

func TestLateNodesRejoinSeedsThatHaveExchangedAddresses(t *testing.T) {
	t.Parallel()
	r := startNamedCluster(t, devcluster.Options{NodeCount: 5})
	r.KillNodes()
	seeds := r.Nodes()[:3]
	for index, firstPort := range []int{getFirstPort(seeds[1]), getFirstPort(seeds[2]), getFirstPort(seeds[0])} {
		moveNode(seeds[index], firstPort)
	}
	startNodes(r.Cluster, seeds...)
	waitUntilListed(t, r.Cluster, seeds)
	r.expectReturn("old")
}

// The first lists name the next node each. The second ones name only the node that stays down.
func TestRestartsDoNotDependOnTheJoinLists(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	series := getSeries(r.MustCreateSnapshot())
	r.KillNodes()
	r.saveVolumes(r.Nodes()...)()
	for index := range r.Nodes() {
		setSeeds(r.Nodes()[index:index+1], r.Nodes()[(index+1)%3])
	}
	r.expectReturn("old")
	r.KillNodes()
	r.saveVolumes(r.rolledBack, r.lagging)()
	setSeeds(r.Nodes(), r.holder)
	r.startOutdatedMajority()
	r.expectKeys("old")
	r.expectSeries(series)
}

func TestDiskFromBeforeAMoveIsRebuiltOnlyAtThePresentAddress(t *testing.T) {
	t.Parallel()
	r := startNamedCluster(t, devcluster.Options{})
	r.KillNodes()
	restoreVolume, formerPort := r.saveVolumes(r.rolledBack), getFirstPort(r.rolledBack)
	moveNodes(t, r.Nodes()...)
	setSeeds(r.Nodes(), r.Nodes()...)
	r.expectReturn("old")
	r.writeKeys("new")
	restoreVolume()
	presentPort := getFirstPort(r.rolledBack)
	moveNode(r.rolledBack, formerPort)
	r.expectRefusal(r.rolledBack, outdatedCopyMessage)
	moveNode(r.rolledBack, presentPort)
	r.Must(r.rolledBack.Start())
	waitUntilReplaced(t, r.Cluster, 2, 3)
	r.expectKeys("new")
}

func TestRemovedNodeThatMissedAMoveErasesItsData(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRemovedFirst, isSecured bool }{
		"removal before the move": {true, false}, "revocation before the move": {true, true}, "removal after the move": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNamedCluster(t, devcluster.Options{NodeCount: 4, IsSecured: test.isSecured}).Cluster
			moved, removed := c.Nodes()[:3], c.Nodes()[3]
			id := removed.ID()
			if test.isSecured {
				files, err := auth.IssueCertificate(filepath.Join(c.Directory, "secrets"), []string{"revoked"}, time.Hour)
				setFlag(removed, "--tls-cert", files.CertificateFile)
				setFlag(removed, "--tls-key", files.KeyFile)
				removed.Kill()
				waitForStatus(t, c, func(status health.Status) bool { return findNode(status, id).State == health.StateDown })
				c.Must(errors.Join(err, removed.Start()))
				waitUntilChecked(t, c)
			}
			removed.Kill()
			if test.isRemovedFirst {
				c.MustRunAdmin("node", "remove", formatID(id))
				waitUntilChecked(t, c)
			}
			moveNodes(t, moved...)
			setSeeds(c.Nodes(), moved...)
			startNodes(c, moved...)
			waitUntilListed(t, c, moved)
			if !test.isRemovedFirst {
				c.MustRunAdmin("node", "remove", formatID(id))
			}
			c.Must(removed.Start())
			removed.ExpectExit()
			waitForExit(t, removed)
			waitForLog(t, removed, "stopped, because this node was removed")
			if count := countLogSegments(t, removed); count > 0 {
				t.Errorf("log segment count = %d, expected 0", count)
			}
		})
	}
}

// The moved node's list names only a lost node.
func TestRecoveryDoesNotExcludeAMovedNode(t *testing.T) {
	t.Parallel()
	r := startNamedCluster(t, devcluster.Options{})
	lost, moved, running := r.Nodes()[0], r.Nodes()[1], r.Nodes()[2]
	lost.Kill()
	moveNodes(t, moved)
	setSeeds(r.Nodes(), lost)
	environment := moved.Environment
	moved.Environment = removeShortMoveDelay(environment)
	r.Must(moved.Start())
	waitForLog(t, moved, moveMessage)
	_, err := r.Run(t.Context(), "shard", "recover", "--yes", "--admin", running.AdminAddress)
	requireFailure(t, err, 1, "node 2")
	// Through a starting node, the command waits.
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := r.Run(ctx, "shard", "recover", "--yes", "--admin", moved.AdminAddress); err == nil {
		t.Fatal("the recovery through the moved node succeeded, expected it to wait for the move delay")
	}
	moved.Environment = environment
	r.Must(moved.Restart())
	r.expectKeys("old")
	if status := getStatus(t, r.Cluster); findNode(status, 2).Mode != "ACTIVE" || findNode(status, 3).Mode != "ACTIVE" {
		t.Errorf("nodes = %+v, expected nodes 2 and 3 to be active", status.Nodes)
	}
}

func removeShortMoveDelay(environment []string) []string {
	return slices.DeleteFunc(slices.Clone(environment), func(entry string) bool { return entry == clustertest.ShortMoveDelay })
}

func TestMajorityThatMissedAMoveTakesNoWriteDuringAPause(t *testing.T) {
	t.Parallel()
	r := startNamedCluster(t, devcluster.Options{NodeCount: 5})
	r.MustCreateSnapshot()
	shards := r.MustListShards()
	absent := []*devcluster.Node{r.FindNode(shards[0].Replicas[0]), r.FindNode(shards[0].Replicas[1])}
	moved := slices.DeleteFunc(r.Nodes(), func(node *devcluster.Node) bool { return slices.Contains(absent, node) })
	r.KillNodes()
	moveNodes(t, moved...)
	setSeeds(moved, moved...)
	startNodes(r.Cluster, moved...)
	waitUntilListed(t, r.Cluster, moved)
	r.MustRunAdmin("pause-writes")
	r.KillNodes()
	startNodes(r.Cluster, absent...)
	c := partitionedCluster{Cluster: r.Cluster, t: t, key: findKeyOfShard(shards[0].ID, len(shards)), isolated: absent}
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("EXISTS", c.key) })
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if c.runOnIsolatedNodes("SET", c.key, "paused") == nil {
			t.Fatal("the absent majority has acknowledged a write during the pause")
		}
	}
}
