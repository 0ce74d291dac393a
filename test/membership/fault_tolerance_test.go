package membership

import (
	"net/http"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func assignThreeZones(index int) []string { return []string{"--zone", string("abc"[index%3])} }

func TestClusterWithTwoReplicasIsNotHealthy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 2})
	waitForStatus(t, c, func(status health.Status) bool { return isSettled(status) && !status.IsSystemGroupUnderReplicated })
	_, err := c.RunAdmin(t.Context(), "status", "--check")
	requireFailure(t, err, 1, "the cluster is not healthy")
}

func TestZoneCheckDoesNotCountADeadNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ServerArguments: assignThreeZones})
	dead := c.Nodes()[5]
	dead.Kill()
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, dead.ID()).State == health.StateDown })
	for _, command := range []string{"drain", "remove"} {
		_, err := c.RunAdmin(t.Context(), "node", command, formatID(c.Nodes()[2].ID()))
		requireFailure(t, err, 1, "one zone would hold the majority")
	}
}

func TestFourNodesKeepThreeSystemVoters(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ServerArguments: assignThreeZones})
	nodes := c.Nodes()
	nodes[4].ExpectExit()
	c.MustRunAdmin("node", "remove", formatID(nodes[4].ID()))
	waitForStatus(t, c, func(status health.Status) bool {
		return status.IsHealthy && len(status.SystemVoters) == 3 && !status.IsSystemGroupZoneDependent
	})
	c.MustRunAdmin("node", "drain", formatID(nodes[3].ID()))
	_, err := c.RunAdmin(t.Context(), "node", "remove", formatID(nodes[0].ID()))
	requireFailure(t, err, 1, "would leave 2 nodes that are not drained")
}

func TestNodeWithoutAMajorityIsNotReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	survivor := c.FindNode(1)
	waitUntilReady(t, survivor)
	killNodes(c, 2, 3)
	testkit.WaitUntil(t, "/readyz to fail", func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+survivor.AdminAddress+"/readyz", nil)
		response, err := http.DefaultClient.Do(request)
		c.Must(err)
		c.Must(response.Body.Close())
		return response.StatusCode == http.StatusServiceUnavailable
	})
}

func TestZoneCheckCountsAReceiverThatMayReturn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ServerArguments: assignThreeZones})
	spare := formatID(c.Nodes()[3].ID())
	c.MustRunAdmin("node", "drain", spare)
	c.MustRunAdmin("node", "drain", spare, "--leaders-only")
	_, err := c.RunAdmin(t.Context(), "node", "remove", formatID(c.Nodes()[1].ID()))
	requireFailure(t, err, 1, "one zone would hold the majority")
}
