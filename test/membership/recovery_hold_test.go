package membership

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestOnlyARunningRecoveryHoldsItsBackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	load, survivor := startTransfers(t, c), c.FindNode(3)
	c.SetFaultPlan(survivor, fault.Plan{Links: []fault.Link{{DropPercent: 100}}})
	load.waitForTransfers(t)
	c.MustCreateSnapshot()
	killNodes(c, 1, 2)
	client, err := c.NewAdminClient(survivor)
	c.Must(err)
	defer client.Close()
	waitForHoldCount := func(expected int) {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			holds, err := snapshot.ListHoldsRoute.Call(t.Context(), client, admin.Empty{})
			if err == nil && len(holds) != expected {
				return fmt.Errorf("holds = %+v, expected %d", holds, expected)
			}
			return err
		})
	}

	c.SetFaultPoints(survivor, fault.Point{Name: "recovery.held", Action: fault.ActionFail})
	requireFailure(t, <-startRecovery(t, c), 1, "recovery.held")
	waitForHoldCount(0)

	c.SetFaultPoints(survivor, fault.Point{Name: "recovery.finalize", Action: fault.ActionFail})
	recovered := startRecovery(t, c)
	clustertest.WaitUntil(t, func() error {
		report, err := admin.GetFaults.Call(t.Context(), client, admin.Empty{})
		if count := report.TriggerCounts["recovery.finalize"]; err == nil && count < 2 {
			return fmt.Errorf("recovery.finalize was triggered %d times, expected 2", count)
		}
		return err
	})
	waitForHoldCount(1)
	c.SetFaultPoints(survivor)
	c.Must(<-recovered)
	waitForHoldCount(0)
	load.checkReport(t, c, mustReadLastReport(t, c))
}
