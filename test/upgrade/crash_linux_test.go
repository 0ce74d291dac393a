//go:build external

package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestBackupsContinueWithoutAnObservationAfterProcessesOf021Crash(t *testing.T) {
	t.Parallel()
	if rollback.ReadInstanceID(t.TempDir()) == "" {
		t.Skip("the kernel cannot tell this directory from a clone")
	}
	if upgradeAfterCrash(t, func(*devcluster.Node) {}) {
		t.Error("a node has observed a possible original")
	}
}

// After a restart of the machines, the instance ids differ as they do on a clone.
func TestBackupsKeepTheirSeriesAfterMachinesOf021Crash(t *testing.T) {
	t.Parallel()
	hasObserved := upgradeAfterCrash(t, func(node *devcluster.Node) {
		run, err := json.Marshal(rollback.LastRun{InstanceID: "boot=earlier"})
		if err := errors.Join(err, datadir.WriteChecksummedFile(vfs.Default, datadir.GetStatePath(node.DataDirectory, rollback.LastRunName), run)); err != nil {
			t.Fatal(err)
		}
	})
	if !hasObserved {
		t.Error("no node has observed a possible original")
	}
}

// upgradeAfterCrash kills a cluster of release 0.2.1, runs editNode for each node, and requires the current code to continue its series.
func upgradeAfterCrash(t *testing.T, editNode func(*devcluster.Node)) (hasObserved bool) {
	c := clustertest.Start(t, devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release021)})
	series, _, _ := strings.Cut(c.MustCreateSnapshot().ID, "-")
	// A node without a record skips the observation.
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(c.Repository, witness.Prefix, series, "nodes", "*", "*-false"))
		for index, path := range paths {
			paths[index] = filepath.Dir(path)
		}
		if count := len(slices.Compact(paths)); count != len(c.Nodes()) {
			return fmt.Errorf("%d nodes have a record, expected %d", count, len(c.Nodes()))
		}
		return nil
	})
	c.KillNodes()
	for _, node := range c.Nodes() {
		node.Command[0] = clustertest.BuildBinary(t)
		editNode(node)
	}
	c.Must(c.StartNodes())
	c.MustBecomeHealthy()
	ctx, cancel := context.WithTimeout(t.Context(), witness.ObservationDuration+witness.LegacyObservationDuration+clustertest.Timeout)
	defer cancel()
	if snapshot, err := c.CreateSnapshot(ctx); err != nil || !strings.HasPrefix(snapshot.ID, series+"-") {
		t.Errorf("snapshot id = %q with error %v, expected one of series %s", snapshot.ID, err, series)
	}
	return slices.ContainsFunc(c.Nodes(), func(node *devcluster.Node) bool {
		log, err := os.ReadFile(node.LogPath)
		c.Must(err)
		return strings.Contains(string(log), "backups wait until")
	})
}
