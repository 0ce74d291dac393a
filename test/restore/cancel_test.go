package restore_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestCancellationDuringPlanningHoldsAcrossAFailover(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 3)
	coordinator, done := cluster.FindCoordinator(), make(chan error, 1)
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.plan"})
	go func() {
		_, err := cluster.RunAdmin(clustertest.NewContext(t), "restore", snapshotID, "--replace")
		done <- err
	}()
	waitUntilBlocked()
	cancellation := restore.Selector{RequestID: "cancellation"}
	_, err := restore.CancelRoute.Call(t.Context(), cluster.newAdminClient(), cancellation)
	cluster.Must(errors.Join(err, coordinator.Restart()))
	if err := <-done; err == nil || !strings.Contains(err.Error(), "cancelled") {
		t.Fatalf("restore = %v, expected it to be cancelled", err)
	}
	cluster.expectKeys(liveValue)
	if _, err := cluster.RunAdmin(t.Context(), "restore", "cancel"); err == nil {
		t.Error("a cancellation without a restore succeeded")
	}

	// The first cancellation, if it is resent, does not affect a later restore.
	coordinator = cluster.FindCoordinator()
	cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator.STAGING"})
	operation := cluster.startRestore(snapshotID)
	_, err = restore.CancelRoute.Call(t.Context(), cluster.newAdminClient(), cancellation)
	cluster.Must(err)
	cluster.SetFaultPoints(coordinator)
	cluster.waitForState(operation, restore.StateComplete)
}

func TestInterruptCancelsAfterTheReaderOfTheOutputHasExited(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	node := cluster.Nodes()[0]
	for cancelledCount, point := range []string{"restore.coordinator.plan", "restore.coordinator.STAGING"} {
		waitUntilBlocked := cluster.blockAt(node, fault.Point{Name: point})
		reader, writer, err := os.Pipe()
		cluster.Must(err)
		command := exec.CommandContext(t.Context(), node.Command[0], "restore", snapshotID, "--replace", "--admin", node.AdminAddress)
		command.Stdout, command.Stderr = writer, writer
		cluster.Must(command.Start())
		waitUntilBlocked()
		cluster.Must(errors.Join(reader.Close(), writer.Close(), command.Process.Signal(os.Interrupt)))
		testkit.WaitUntil(t, "the cancellation", func() bool {
			return strings.Count(node.ReadLogTail(10000), "cancelled by user") > cancelledCount
		})
		cluster.SetFaultPoints(node)
		if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
			t.Fatalf("restore that was interrupted at %s ended with %v, expected exit status 1", point, err)
		}
		cluster.expectKeys(liveValue)
	}
}
