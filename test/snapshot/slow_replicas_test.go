package snapshot_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestReplicasThatAreSlowInTurnPreventNoSnapshotAndLeadAgain(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 9, ShardCount: 18, Environment: clustertest.WithRelief})
	shards := c.MustListShards()
	for _, id := range shards[len(shards)-1].Replicas {
		c.SetFaultPlan(c.FindNode(id), fault.Plan{Links: []fault.Link{{Direction: fault.Outbound, Delay: 100 * time.Millisecond}}})
		if outcome := c.startSnapshot(0)(); outcome.State != catalog.StateComplete {
			t.Fatalf("state = %s with node %d slow, expected COMPLETE: %s", outcome.State, id, outcome.Reason)
		}
		c.SetFaultPlan(c.FindNode(id), fault.Plan{})
	}
	c.Must(c.WaitForStatus(clustertest.NewContext(t), func(status devcluster.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node devcluster.NodeStatus) bool {
			return node.ID == shards[len(shards)-1].Replicas[2] && node.LeaderCount > 0
		})
	}))
}
