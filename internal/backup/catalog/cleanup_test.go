package catalog

import (
	"slices"
	"testing"
	"time"
)

func TestSweepsRecurAfterAFailedExportOrATakeover(t *testing.T) {
	for name, trigger := range map[string]func(*testCluster){
		"takeover": (*testCluster).replaceManager,
		"failed export": func(c *testCluster) {
			c.exportError = failExportOn(1)
			c.run(c.manager.Submit(c.now, "request", 1))
			c.exportError = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.takeSnapshot()
			c.runFor(2 * maxResweepInterval)
			if sweeps := listActions[Sweep](c); len(sweeps) != 0 {
				t.Fatalf("sweeps without a failure = %+v, expected none", sweeps)
			}
			trigger(c)
			var intervals []int
			previousTime := c.now.Monotonic
			c.intercept = func(action Action) bool {
				if interceptAll[Sweep](action) {
					intervals, previousTime = append(intervals, int((c.now.Monotonic-previousTime)/time.Second)), c.now.Monotonic
				}
				return false
			}
			c.runFor(4 * time.Hour)
			if expected := []int{10, 20, 40, 80, 160, 320, 640, 1280, 2560, 3600, 3600}; !slices.Equal(intervals, expected) {
				t.Errorf("seconds between sweeps = %v, expected %v", intervals, expected)
			}
		})
	}
}
