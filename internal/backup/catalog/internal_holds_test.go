package catalog

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestInternalHoldIsReleasedAcrossAnUpgrade(t *testing.T) {
	c := newTestCluster(t)
	hold := Hold{ID: c.takeSnapshot(), Reason: "restore 1"}
	c.run(c.manager.AddInternalHold(c.now, hold, base.ClusterVersion3-1))
	c.replaceManager()
	c.run(c.manager.AddInternalHold(c.now, hold, base.ClusterVersion3))
	c.run(c.manager.RemoveInternalHold(c.now, hold, base.ClusterVersion3), nil)
	if len(c.stored.Holds) > 0 {
		t.Fatalf("holds = %v, expected none", c.stored.Holds)
	}
	c.run(c.manager.AddUserHold(c.now, hold, "user"))
	if c.run(c.manager.RemoveInternalHold(c.now, hold, base.ClusterVersion3), nil); len(c.stored.Holds) != 1 {
		t.Errorf("holds = %v, expected that of the user", c.stored.Holds)
	}
}
