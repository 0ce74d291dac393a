package snapshot_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestScrubContinuesBetweenTheCallsOfItsRequest(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	c.MustCreateSnapshot()
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.access", Action: fault.ActionSleep})
	client, request := c.newAdminClient(), snapshot.ScrubRequest{Identified: snapshot.NewIdentified()}
	report, err := snapshot.ScrubRoute.Call(clustertest.NewContext(t), client, request)
	if err != nil || !report.IsRunning() {
		t.Fatalf("report = %+v with error %v while the repository hangs, expected a running pass", report, err)
	}
	c.SetFaultPlan(c.Nodes()[0], fault.Plan{})
	clustertest.WaitUntil(t, func() error {
		if c.getSnapshotStatus().LastScrubTime.IsZero() {
			return errors.New("the pass has not ended")
		}
		return nil
	})
	if report, err := snapshot.ScrubRoute.Call(clustertest.NewContext(t), client, request); err != nil || report.SnapshotCount != 1 {
		t.Errorf("report = %+v with error %v, expected one snapshot", report, err)
	}
}

func TestStatusShowsNoScrubBeforeOneHasPassed(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	c.MustCreateSnapshot()
	c.Must(os.Rename(c.Repository, c.Repository+".unmounted"))
	c.MustRunAdmin("snapshot", "settings", "--scrub-interval", "1s")
	clustertest.WaitUntil(t, func() error {
		if !strings.Contains(c.Nodes()[0].ReadLogTail(100), "the snapshot scrub was interrupted") {
			return errors.New("no pass has failed")
		}
		return nil
	})
	if scrubTime := c.getSnapshotStatus().LastScrubTime; !scrubTime.IsZero() {
		t.Errorf("last_scrub_time = %v, expected none", scrubTime)
	}
}

func TestScrubWithoutAnIDGetsNoReportOfAnEndedPass(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	id, client := c.MustCreateSnapshot().ID, c.newAdminClient()
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.access", Action: fault.ActionSleep})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, _ = snapshot.ScrubRoute.Call(ctx, client, snapshot.ScrubRequest{}) // It times out.
	c.SetFaultPlan(c.Nodes()[0], fault.Plan{})
	clustertest.WaitUntil(t, func() error {
		if c.getSnapshotStatus().LastScrubTime.IsZero() {
			return errors.New("the pass has not ended")
		}
		return nil
	})
	c.MustRunAdmin("snapshot", "scrub") // The first pass ends before this one.
	c.flipByte(c.findPack(id))
	if report, err := snapshot.ScrubRoute.Call(clustertest.NewContext(t), client, snapshot.ScrubRequest{}); err != nil || len(report.FailedIDs) != 1 {
		t.Errorf("report = %+v with error %v, expected %s to fail", report, err, id)
	}
}
