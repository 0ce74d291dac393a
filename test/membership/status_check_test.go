package membership

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestCheckFailsAtOnceAfterANodeHasFrozen(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	waitForStatus(t, c, func(status health.Status) bool { return status.IsHealthy })
	coordinator := c.FindCoordinator()
	frozen := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return node != coordinator })]
	frozen.Pause()
	defer frozen.Kill()
	_, err := c.Run(t.Context(), "status", "--check", "--admin", coordinator.AdminAddress)
	requireFailure(t, err, 1, "not healthy")
}
