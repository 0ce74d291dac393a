package snapshot_test

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestPointsContinueWhenTheCoordinatorCannotReachTheRepository(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{})
	c.writeKeys(0, 100, "before")
	c.waitForPoint()
	c.SetFaultPoints(c.FindCoordinator(), fault.Point{Name: "repository.access", Action: fault.ActionFail})
	c.writeKeys(0, 100, "after")
	c.expectValue(c.waitForPoint(), "key:0", "after")
}
