package membership

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRepositoryChangesAcrossADeadLinkAtTheCoordinator(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 3}, "faults")
	waitUntilChecked(t, c)
	coordinator := c.FindCoordinator()
	peer := slices.DeleteFunc(c.Nodes(), func(node *devcluster.Node) bool { return node == coordinator })[0]
	c.SetFaultPlan(coordinator, fault.Plan{Links: []fault.Link{{Peer: peer.ID(), DropPercent: 100}}})
	c.MustRun("snapshot", "settings", "--repository", filepath.Join(t.TempDir(), "second"), "--admin", coordinator.AdminAddress)
}

func TestDrainOfASystemVoterEndsDespiteADeadLinkBetweenTheCoordinatorAndTheReceiver(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 8}, "faults")
	waitUntilChecked(t, c)
	coordinator, voters := c.FindCoordinator(), clustertest.DecodeJSON[health.Status](t, c.MustRunAdmin("status", "--json")).SystemVoters
	var drained, receiver *devcluster.Node
	for _, node := range c.Nodes() {
		if !slices.Contains(voters, node.ID()) {
			receiver = node
		} else if node != coordinator {
			drained = node
		}
	}
	c.SetFaultPlan(coordinator, fault.Plan{Links: []fault.Link{{Peer: receiver.ID(), DropPercent: 100}}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.Run(ctx, "node", "drain", fmt.Sprint(drained.ID()), "--admin", drained.AdminAddress)
	c.Must(err)
}
