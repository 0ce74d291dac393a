//go:build external

// Package upgrade tests the rolling upgrade from builds of earlier releases.
package upgrade

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// rollingCluster is a cluster that oldBinary has formed. Its embedded methods run oldBinary.
type rollingCluster struct {
	*clustertest.Cluster
	t                    *testing.T
	oldBinary, newBinary string
	oldVersion           base.ClusterVersion
}

func (c rollingCluster) runNewAdmin(arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--admin", strings.Join(c.ListAdminAddresses(), ","))
	return devcluster.RunCommand(clustertest.NewContext(c.t), c.newBinary, nil, arguments...)
}

func (c rollingCluster) waitUntilChecked() {
	clustertest.WaitUntil(c.t, func() error {
		_, err := c.runNewAdmin("status", "--check")
		return err
	})
}

// restartZones restarts each of zones with binary, by the documented procedure.
func (c rollingCluster) restartZones(binary string, zones ...string) {
	for _, zone := range zones {
		c.MustRunAdmin("node", "drain", "--zone", zone, "--leaders-only")
		nodes := slices.DeleteFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(node.Command, zone) })
		var stops errgroup.Group
		for _, node := range nodes {
			node.Command[0] = binary
			stops.Go(node.Terminate)
		}
		c.Must(stops.Wait())
		time.Sleep(300 * time.Millisecond) // The stopped nodes miss writes on every shard.
		c.Must(c.StartNodes())
		c.MustBecomeHealthy()
		c.MustRunAdmin("node", "undrain", "--zone", zone)
		c.waitUntilChecked()
	}
}

func (c rollingCluster) requireVersions(expectedVersion, expectedSupportedVersion base.ClusterVersion) {
	c.t.Helper()
	output, err := c.runNewAdmin("status", "--json")
	c.Must(err)
	status := clustertest.DecodeJSON[struct {
		Version          base.ClusterVersion `json:"cluster_version"`
		SupportedVersion base.ClusterVersion `json:"supported_cluster_version"`
	}](c.t, output)
	if status.Version != expectedVersion || status.SupportedVersion != expectedSupportedVersion {
		c.t.Fatalf("versions = %+v, expected %d and %d", status, expectedVersion, expectedSupportedVersion)
	}
}

func (c rollingCluster) requireFailure(err error, text string) {
	c.t.Helper()
	if failure, isFailure := errors.AsType[*devcluster.CommandError](err); !isFailure || failure.ExitCode != 1 || !strings.Contains(failure.Stderr, text) {
		c.t.Fatalf("command error = %v, expected exit status 1 and %q", err, text)
	}
}

// listSteps returns an upgrade with a rollback of one zone, a rollback of all, and a refused one.
func (c rollingCluster) listSteps() []func() {
	return []func(){
		c.waitUntilChecked,
		func() { c.restartZones(c.newBinary, "zone-1", "zone-2") },
		func() {
			_, err := c.runNewAdmin("upgrade", "finalize")
			c.requireFailure(err, "nodes [3 6] do not support")
			c.restartZones(c.newBinary, "zone-3")
		},
		func() { c.restartZones(c.oldBinary, "zone-2") },
		func() { c.restartZones(c.oldBinary, "zone-1", "zone-3") },
		func() {
			c.restartZones(c.newBinary, "zone-1", "zone-2", "zone-3")
			c.requireVersions(c.oldVersion, base.MaxClusterVersion)
			_, err := c.runNewAdmin("upgrade", "finalize")
			c.Must(err)
			c.requireVersions(base.MaxClusterVersion, base.MaxClusterVersion)
		},
		func() {
			node := c.FindCoordinator()
			c.Must(node.Terminate())
			_, err := c.Run(clustertest.NewContext(c.t), node.Command[1:]...)
			c.requireFailure(err, base.ErrUnknownVersion.Error())
			c.Must(node.Start())
			c.MustBecomeHealthy()
			c.waitUntilChecked()
		},
	}
}

func connectClients(t *testing.T, c *clustertest.Cluster) devcluster.Clients {
	clients, err := c.Connect(t.Context(), clusterclient.Options{})
	c.Must(err)
	t.Cleanup(func() { clients.Close() })
	return clients
}

// A checked snapshot follows each step. The last one is restored into a cluster of another size.
func TestUpgradeRollsUnderPaymentsAndRollsBackUntilFinalized(t *testing.T) {
	for _, release := range []clustertest.Release{clustertest.Release021, clustertest.Release030} {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			checkRollingUpgrade(t, release)
		})
	}
}

func checkRollingUpgrade(t *testing.T, release clustertest.Release) {
	c := rollingCluster{t: t, oldBinary: clustertest.BuildRelease(t, release), newBinary: clustertest.BuildBinary(t), oldVersion: release.ClusterVersion}
	c.Cluster = clustertest.Start(t, devcluster.Options{Binary: c.oldBinary, NodeCount: 6, ZoneCount: 3})
	clients, steps := connectClients(t, c.Cluster), c.listSteps()

	config := workload.NewPaymentConfig(500)
	config.Warmup, config.QuietDuration, config.Timeout = time.Second, time.Second, 30*time.Second
	config.SnapshotCount, config.AccountCount = len(steps), 10_000
	config.Payment.JournalTimeToLive = time.Hour // No key expires before the comparison with the restored cluster.
	target := workload.NewTarget(clients.Data, clients.Admin, clients.Repository)
	takeSnapshot := target.TakeSnapshot
	var snapshotIDs []string
	target.ReadServerCPU = nil
	target.TakeSnapshot = func(ctx context.Context) (workload.Snapshot, error) {
		steps[len(snapshotIDs)]()
		snapshot, err := takeSnapshot(ctx)
		snapshotIDs = append(snapshotIDs, snapshot.ID)
		return snapshot, err
	}
	report, err := workload.Run(t.Context(), config, workload.Instance{}, target, func(string, ...any) {})
	c.Must(err)
	c.Must(report.Err())
	if report.CheckedCount != len(steps) || report.CheckedPointCount == 0 || report.LiveLedger == nil || report.FailedCount > 0 {
		t.Errorf("%d snapshots and %d recovery points were checked, with counts %+v; expected %d, at least 1, a checked ledger and no failure",
			report.CheckedCount, report.CheckedPointCount, report.Counts, len(steps))
	}
	lastID := snapshotIDs[len(snapshotIDs)-1]
	if series, _, _ := strings.Cut(snapshotIDs[0], "-"); !strings.HasPrefix(lastID, series+"-") {
		t.Errorf("snapshots = %v, expected one series", snapshotIDs)
	}
	for _, node := range c.Nodes() {
		if paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "quarantine", "*")); len(paths) > 0 {
			t.Errorf("node %d quarantined %v", node.ID(), paths)
		}
	}

	restored := clustertest.Start(t, devcluster.Options{ShardCount: 5})
	restored.MustRunAdmin("restore", lastID, "--repository", c.Repository)
	scan, err := workload.OpenSnapshot(t.Context(), clients.Repository, lastID)
	c.Must(err)
	keyCount, err := workload.CompareWithCluster(t.Context(), connectClients(t, restored).Data, scan, func(_, _ []byte) {})
	if err != nil || keyCount == 0 {
		t.Errorf("the restored cluster has %d equal keys, with error %v; expected all of snapshot %s", keyCount, err, lastID)
	}
	restored.MustVerifySnapshot(restored.MustCreateSnapshot().ID)
}
