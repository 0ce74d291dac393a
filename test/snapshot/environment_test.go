package snapshot_test

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPruneTakesNoPolicyFromTheEnvironment(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	first, second := c.MustCreateSnapshot().ID, c.MustCreateSnapshot().ID
	binary := clustertest.BuildBinary(t)
	_, err := devcluster.RunCommand(clustertest.NewContext(t), binary, []string{"STILLPOINT_KEEP_LAST=1"}, "snapshot", "prune", "--admin", c.Nodes()[0].AdminAddress)
	c.Must(err)
	c.expectListed(first, second)
}
