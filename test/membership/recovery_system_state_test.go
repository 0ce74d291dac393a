package membership

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestSecondSurvivorReformsTheSystemGroupAfterTheFirstIsLost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5}, "faults")
	setPayment(t, c, "acknowledged")
	snapshotID := c.MustCreateSnapshot().ID
	first, second := c.FindNode(4), c.FindNode(5)
	for _, node := range []*devcluster.Node{first, second} {
		c.SetFaultPoints(node, fault.Point{Name: "transfer.space", Action: fault.ActionSleep, Duration: time.Hour})
	}
	killNodes(c, 1, 2, 3)
	client := newAdminClient(t, c, first)
	plan, err := recovery.PlanRoute.Call(t.Context(), client, recovery.Options{})
	c.Must(err)
	_, err = recovery.SystemGroupRoute.Call(t.Context(), client, recovery.NewRequest(plan, recovery.Options{}))
	c.Must(err)
	if plan.Shards[0].Node == second.ID() {
		first, second = second, first
	}
	client = newAdminClient(t, c, second)
	testkit.WaitUntil(t, "the transfer of the system group to start", func() bool {
		report, _ := admin.GetFaults.Call(t.Context(), client, admin.Empty{})
		return report.TriggerCounts["transfer.space"] > 0
	})
	first.Kill()
	second.Kill()

	c.Must(recoverFromReturnedNode(t, c, second))
	expectPayment(t, c, "acknowledged")
	c.MustVerifySnapshot(snapshotID)
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
	testkit.WaitUntil(t, "the deletion of the saved state", func() bool {
		_, err := os.Stat(filepath.Join(second.DataDirectory, "current", "system-state"))
		return errors.Is(err, fs.ErrNotExist)
	})
}
