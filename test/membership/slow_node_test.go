package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestSlowCoordinatorLeadsNothingUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 9, Environment: clustertest.WithRelief}, "faults")
	// Without cuts, no abort can mark the node.
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	writes, slow := startLoad(t, c), c.FindCoordinator()
	waitForNode := func(isSlow bool) {
		clustertest.WaitUntil(t, func() error {
			status := getStatus(t, c)
			node := status.Nodes[slices.IndexFunc(status.Nodes, func(node health.NodeStatus) bool { return node.ID == slow.ID() })]
			if node.IsSlow != isSlow || node.LeaderCount == 0 != isSlow || isSlow && status.Coordinator == slow.ID() {
				return fmt.Errorf("node = %+v with the coordinator %d, expected is_slow = %t", node, status.Coordinator, isSlow)
			}
			return nil
		})
	}
	c.SetFaultPlan(slow, fault.Plan{Links: []fault.Link{{Direction: fault.Inbound, Delay: 150 * time.Millisecond}}})
	waitForNode(true)
	if count := c.MustReadMetric(slow, `stillpoint_raft_relief_transfers_total{direction="away"}`); count < 1 {
		t.Errorf("transfers away = %v, expected at least 1", count)
	}
	c.SetFaultPlan(slow, fault.Plan{})
	waitForNode(false)
	writes.verify()
}
