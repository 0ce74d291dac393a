package snapshot_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestSnapshotsHaveTheirScheduledTimeAndLastVerification(t *testing.T) {
	t.Parallel()
	type cutTimes struct {
		ID               string    `json:"id"`
		ScheduledTime    time.Time `json:"scheduled_time"`
		VerificationTime time.Time `json:"last_verification_time"`
	}
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	showCut := func(selector string) cutTimes {
		output, err := c.RunOnRepository(t.Context(), "snapshot", "show", selector, "--json")
		c.Must(err)
		return clustertest.DecodeJSON[cutTimes](t, output)
	}
	c.writeKeys(0, 10, "value")
	c.MustRunAdmin("snapshot", "schedule", "--interval", "1s")
	clustertest.WaitUntil(t, func() error {
		if listed := c.listSnapshots(); len(listed) < 3 {
			return fmt.Errorf("listed snapshots = %v, expected at least 3", listed)
		}
		return nil
	})
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	formatSelector := func(cut cutTimes) string { return "scheduled@" + cut.ScheduledTime.Format(time.RFC3339) }
	first, second, scrubTime := showCut(c.listSnapshots()[0]), showCut(c.listSnapshots()[1]), time.Now()
	c.MustRunAdmin("snapshot", "scrub")
	verified, later := showCut(formatSelector(second)), showCut(c.MustCreateSnapshot().ID)
	if verified.ID != second.ID || verified.VerificationTime.Before(scrubTime) {
		t.Errorf("%s = %+v, expected %s, verified after %v", formatSelector(second), verified, second.ID, scrubTime)
	}
	if !second.VerificationTime.IsZero() || !later.VerificationTime.IsZero() {
		t.Errorf("cuts that no scrub had read = %+v and %+v, expected no verification time", second, later)
	}
	c.MustRunAdmin("snapshot", "hold", formatSelector(second))
	c.expectCommandError(1, second.ID+" has a hold", "snapshot", "delete", formatSelector(second))
	c.MustRunAdmin("snapshot", "delete", formatSelector(first))
	c.expectCommandError(1, formatSelector(first), "restore", formatSelector(first), "--replace", "--yes")
	c.MustRunAdmin("restore", formatSelector(second), "--replace", "--yes")
}
