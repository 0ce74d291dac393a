package membership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func newRepositoryDelay(delay time.Duration) fault.Point {
	return fault.Point{Name: "repository.access", Action: fault.ActionSleep, Duration: delay}
}

func TestRecoveryWaitsForACutOffSideWhoseRepositoryIsSlow(t *testing.T) {
	t.Parallel()
	c := startPartitionedCluster(t, 3)
	for _, node := range c.isolated {
		links := []fault.Link{{Peer: c.connected[0].ID(), DropPercent: 100}}
		c.SetFaultPlan(node, fault.Plan{Links: links, Points: []fault.Point{newRepositoryDelay(4500 * time.Millisecond)}})
	}
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("SET", c.key, "old") })
	c.MustRun("shard", "recover", "--yes", "--admin", c.connected[0].AdminAddress, "--stopped-nodes", formatID(c.isolated[0].ID())+","+formatID(c.isolated[1].ID()))
	if c.runOnIsolatedNodes("GET", c.key) == nil || c.runOnIsolatedNodes("SET", c.key, "lost") == nil {
		t.Error("the cut-off majority still serves the replaced shard")
	}
}

func TestNewCoordinatorOfAFencedSideGrantsNoLeaseDuringItsFirstRead(t *testing.T) {
	t.Parallel()
	c := partitionedCluster{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 5}, "faults"), t: t}
	c.MustCreateSnapshot()
	status, coordinator := getStatus(t, c.Cluster), c.FindCoordinator()
	var others []*devcluster.Node
	for _, node := range c.Nodes() {
		if c.SetFaultPoints(node, newRepositoryDelay(2500*time.Millisecond)); node != coordinator {
			others = append(others, node)
		}
	}
	others[0].Kill()
	c.Must(writeRecoveryFence(t, status, others[0]))
	for _, node := range others[1:] {
		clustertest.WaitUntil(t, func() error {
			if err := setOnNode(t, node, "key"); !strings.Contains(fmt.Sprint(err), "neither the coordinator nor the repository") {
				return fmt.Errorf("SET on node %d returned %w, expected no lease", node.ID(), err)
			}
			return nil
		})
	}
	coordinator.Kill()
	c.isolated = others[1:]
	for startTime := time.Now(); time.Since(startTime) < 6*time.Second; time.Sleep(100 * time.Millisecond) {
		if c.runOnIsolatedNodes("SET", "key", "lost") == nil {
			t.Fatal("the fenced side acknowledged a write")
		}
	}
}

func TestMajorityStopsAfterAFenceReadThatExceedsItsTimeout(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	c.MustCreateSnapshot()
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, newRepositoryDelay(7*time.Second))
	}
	fenceMajority(t, c)
}

func TestLeasesOutlastTheLossOfTheCoordinatorWhileTheRepositoryHangs(t *testing.T) {
	t.Parallel()
	for _, killCount := range []int{1, 2} {
		t.Run(fmt.Sprint(killCount), func(t *testing.T) { checkLeasesAfterCoordinatorKills(t, killCount) })
	}
}

func checkLeasesAfterCoordinatorKills(t *testing.T, killCount int) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 2*killCount + 1}, "faults")
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, newRepositoryDelay(time.Hour))
	}
	c.FindCoordinator().Kill()
	for range killCount - 1 {
		time.Sleep(4900 * time.Millisecond) // The first check of the successor has not ended yet.
		c.FindCoordinator().Kill()
	}
	expectLeases(t, c, 20*time.Second)
}

// expectLeases fails if a running node of c has no lease within duration.
func expectLeases(t *testing.T, c *clustertest.Cluster, duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(100 * time.Millisecond) {
		for _, node := range c.Nodes() {
			if node.IsRunning() && strings.Contains(fmt.Sprint(setOnNode(t, node, "key")), "neither the coordinator nor the repository") {
				t.Fatalf("the lease of node %d ended after %v", node.ID(), time.Since(startTime))
			}
		}
	}
}

// No node is marked as down, so each new coordinator begins in a whole cluster.
func TestLeasesOutlastShortPausesOfCoordinatorsWhileTheRepositoryHangs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 5}, "faults")
	for _, node := range c.Nodes() {
		c.SetFaultPoints(node, newRepositoryDelay(time.Hour))
	}
	for range 4 {
		coordinator := c.FindCoordinator()
		coordinator.Pause()
		time.Sleep(time.Second)
		coordinator.Resume()
		expectLeases(t, c, 3*time.Second)
	}
	expectLeases(t, c, 3*time.Second)
}
