package membership

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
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
