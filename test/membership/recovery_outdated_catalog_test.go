package membership

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// An unknown recipient keeps the survivor from adopting the statements until the operator gives the list.
func TestCatalogCommandsAreRefusedUntilTheMissedStatementsAreAdopted(t *testing.T) {
	t.Parallel()
	c, keyDirectory := clustertest.Start(t, devcluster.Options{}), t.TempDir()
	setRecipient := func() {
		c.MustRunAdmin("snapshot", "settings", "--recipient", filepath.Join(keyDirectory, "encryption.pub"))
	}
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustRun("key", "generate", "encryption", "--dir", keyDirectory)
	id := c.MustCreateSnapshot().ID
	c.MustRunAdmin("snapshot", "hold", id)
	c.MustCreateSnapshot() // Node 3 then has the hold.
	killNodes(c, 3)
	c.MustRunAdmin("snapshot", "hold", id, "--release")
	setRecipient()
	killNodes(c, 1, 2)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))

	ctx, client, request := t.Context(), newAdminClient(t, c), snapshot.HoldRequest{Hold: catalog.Hold{ID: id, Reason: "manual"}}
	var calls sync.WaitGroup
	for name, call := range map[string]func() (any, error){
		"hold":    func() (any, error) { return snapshot.AddHoldRoute.Call(ctx, client, request) },
		"release": func() (any, error) { return snapshot.RemoveHoldRoute.Call(ctx, client, request) },
		"holds":   func() (any, error) { return snapshot.ListHoldsRoute.Call(ctx, client, admin.Empty{}) },
		"list":    func() (any, error) { return snapshot.ListRoute.Call(ctx, client, admin.Empty{}) },
		"prune": func() (any, error) {
			return snapshot.PruneRoute.Call(ctx, client, snapshot.PruneRequest{IsDryRun: true})
		},
		"scrub": func() (any, error) { return snapshot.Scrub(ctx, client) },
	} {
		calls.Go(func() {
			if response, err := call(); !strings.Contains(fmt.Sprint(err), "the re-formed system group has not read") {
				t.Errorf("%s = %+v, %v; expected a refusal because of the outdated catalog", name, response, err)
			}
		})
	}
	calls.Wait()

	setRecipient()
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(ctx, "snapshot", "hold", id)
		return err
	})
	_, err := c.RunAdmin(ctx, "snapshot", "delete", id)
	requireFailure(t, err, 1, "has a hold")
}

func TestRestoreDoesNotFenceWhileTheMissedStatementsAreNotAdopted(t *testing.T) {
	t.Parallel()
	c, keyDirectory := clustertest.Start(t, devcluster.Options{}), t.TempDir()
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustRun("key", "generate", "encryption", "--dir", keyDirectory)
	c.Must(c.NewClient().Set(t.Context(), "key", "value", 0).Err())
	id := c.MustCreateSnapshot().ID
	c.MustCreateSnapshot() // Node 3 then has the first.
	killNodes(c, 3)
	c.MustRunAdmin("snapshot", "settings", "--recipient", filepath.Join(keyDirectory, "encryption.pub"))
	killNodes(c, 1, 2)
	c.Must(recoverFromReturnedNode(t, c, c.FindNode(3)))

	_, err := c.RunAdmin(t.Context(), "restore", id, "--replace", "--yes")
	requireFailure(t, err, 1, "until its recovery has ended")
	history, err := restore.HistoryRoute.Call(t.Context(), newAdminClient(t, c), admin.Empty{})
	if err != nil || len(history) != 1 || !history[0].FenceTime.IsZero() {
		t.Errorf("history = %+v with error %v, expected one restore without a fence", history, err)
	}
}

func TestPruneWorksAfterAnUnfinalizedClusterHasAdoptedAMissedSnapshot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release021)})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	binary := clustertest.BuildBinary(t)
	c.MustUpgradeAllAtOnce(binary)
	c.MustCreateSnapshot()
	c.MustCreateSnapshot() // Node 3 then has the first.
	killNodes(c, 3)
	c.MustCreateSnapshot()
	killNodes(c, 1, 2)
	survivor := c.FindNode(3)
	c.Must(survivor.Start())
	runCommand := func(arguments ...string) error {
		if output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", arguments, err, output)
		}
		return nil
	}
	clustertest.WaitUntil(t, func() error {
		_ = runCommand("node", "accept-disk", "--data-dir", survivor.DataDirectory)
		return runCommand("shard", "recover", "--yes", "--admin", survivor.AdminAddress)
	})
	clustertest.WaitUntil(t, func() error {
		return runCommand("snapshot", "prune", "--keep-last", "10", "--admin", survivor.AdminAddress)
	})
}
