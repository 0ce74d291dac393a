package catalog

import (
	"testing"
)

func TestInternalHoldIsReleasedAcrossAnUpgrade(t *testing.T) {
	c := newTestCluster(t)
	hold := Hold{ID: c.takeSnapshot(), Reason: "restore 1"}
	c.manager.catalog.UnsuffixedHolds = []Hold{hold}
	c.run(c.manager.AddHold(c.now, hold))
	c.replaceManager()
	c.run(c.manager.AddInternalHold(c.now, hold))
	c.run(c.manager.RemoveInternalHold(c.now, hold), nil)
	if len(c.stored.Holds) > 0 {
		t.Fatalf("holds = %v, expected none", c.stored.Holds)
	}
	c.run(c.manager.AddUserHold(c.now, hold, "user"))
	if c.run(c.manager.RemoveInternalHold(c.now, hold), nil); len(c.stored.Holds) != 1 {
		t.Errorf("holds = %v, expected that of the user", c.stored.Holds)
	}
}
