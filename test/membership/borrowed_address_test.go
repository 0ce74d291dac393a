package membership

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The copied topology lists the moved node at the address where another copy of that node answers.
func TestCopiesServeWhileAForkHasTheAddressOfTheirMovedNode(t *testing.T) {
	t.Parallel()
	for name, declaration := range map[string][]string{"adopted": {"node", "adopt"}, "forked": {"node", "fork", "--label", "first"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := rollback{Cluster: clustertest.Start(t, devcluster.Options{Environment: []string{clustertest.ShortMoveDelay}}, "faults"), t: t}
			first.writeKeys("old")
			waitUntilChecked(t, first.Cluster)
			second, moved := first.createFork(3), first.Nodes()[0]
			for _, node := range first.Nodes() {
				first.Must(node.SaveDisk(node.DataDirectory + "-copy"))
				first.Must(node.RollBackDisk(node.DataDirectory + "-copy"))
				first.MustRun(slices.Concat(declaration, []string{"--data-dir", node.DataDirectory})...)
			}
			moveNode(second.Nodes()[0], getFirstPort(moved))
			moveNode(moved, clustertest.ReservePorts(t, 3))
			setSeeds(second.Nodes(), second.Nodes()...)
			setSeeds(first.Nodes(), first.Nodes()[1:]...)
			second.expectReturn("old")
			second.writeKeys("second")
			first.expectReturn("old")
			first.writeKeys("first")
			second.expectReturn("second")
			first.expectKeys("first")
		})
	}
}
