package membership

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveryEndsAlthoughEachAppendExceedsTheDecisionTimeout(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 1}, "faults")
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	setPayment(t, c, "paid")
	c.MustCreateSnapshot()
	killNodes(c, 2, 3)
	survivor := c.FindNode(1)
	clustertest.WaitUntil(t, func() error {
		_, err := c.Run(t.Context(), "shard", "recover", "--dry-run", "--admin", survivor.AdminAddress)
		return err
	})
	// Only the redo gets the delay, because the earlier steps would take more than a minute with it.
	c.SetFaultPoints(survivor, fault.Point{Name: "recovery.redone", Action: fault.ActionFail})
	recoverErr := make(chan error, 1)
	go func() {
		_, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes")
		recoverErr <- err
	}()
	clustertest.WaitUntil(t, func() error {
		if !strings.Contains(survivor.ReadLogTail(100), "point=recovery.redone") {
			return errors.New("the redo has not begun")
		}
		return nil
	})
	c.SetFaultPoints(survivor, fault.Point{Name: "multiraft.log.append", Action: fault.ActionSleep, Duration: multiraft.DecisionTimeout + 100*time.Millisecond})
	expectPayment(t, c, "paid")
	c.SetFaultPoints(survivor)
	c.Must(<-recoverErr)
}
