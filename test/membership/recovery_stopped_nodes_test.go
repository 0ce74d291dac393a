package membership

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestSystemGroupIsReformedOnlyOnceItsSilentNodesAreNamed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	c.MustCreateSnapshot()
	cutOff, survivor := partitionedCluster{Cluster: c, t: t}, c.FindNode(3)
	cutOff.isolateNodes(func(node *devcluster.Node) bool { return node != survivor })
	for _, node := range cutOff.isolated {
		c.SetFaultPlan(node, fault.Plan{Points: []fault.Point{{Name: "repository.access", Action: fault.ActionFail}}, Links: []fault.Link{{Peer: survivor.ID(), DropPercent: 100}}})
	}
	_, err := c.Run(t.Context(), "shard", "recover", "--yes", "--admin", survivor.AdminAddress, "--stopped-nodes", "1")
	expectedCommand := "shard recover --admin " + survivor.AdminAddress + " --yes --stopped-nodes 1,2"
	requireFailure(t, err, 1, "stillpoint "+expectedCommand)
	if count := countLogLines(survivor, "re-forming"); count > 0 {
		t.Fatalf("the survivor has re-formed %d groups, expected none while the majority runs", count)
	}
	// Like a machine without power, a frozen process refuses no connection.
	for _, node := range cutOff.isolated {
		node.Pause()
		defer node.Kill()
	}
	c.MustRun(strings.Fields(expectedCommand)...)
}

// To the survivor, the running side looks like stopped nodes. To that side, it looks like a failed node and an outage of the repository.
func TestKnownIssueNamedNodesThatRunWithoutTheRepositoryAcknowledgeWrites(t *testing.T) {
	t.Parallel()
	c := partitionedCluster{Cluster: clustertest.Start(t, devcluster.Options{}, "faults"), t: t, key: "key"}
	c.MustCreateSnapshot()
	survivor := c.FindNode(3)
	c.isolateNodes(func(node *devcluster.Node) bool { return node != survivor })
	for _, node := range c.isolated {
		c.SetFaultPlan(node, fault.Plan{Points: []fault.Point{repositoryOutage}, Links: []fault.Link{{Peer: survivor.ID(), DropPercent: 100}}})
		defer node.Kill()
	}
	c.MustRun("shard", "recover", "--yes", "--admin", survivor.AdminAddress, "--stopped-nodes", "1,2")
	var violation error
	for deadline := time.Now().Add(20 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if c.runOnIsolatedNodes("SET", c.key, "lost") == nil {
			violation = errors.New("a replaced node has acknowledged a write")
		}
	}
	testkit.ExpectFailure(t, violation, "^a replaced node has acknowledged a write$")
}
