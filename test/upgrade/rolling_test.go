//go:build external

// Package upgrade tests the upgrade from builds of earlier releases.
package upgrade

import (
	"context"
	"errors"
	"fmt"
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

// restartZone restarts the nodes of zone with binary, by the documented procedure.
func (c rollingCluster) restartZone(binary, zone string) {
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

func (c rollingCluster) listQuarantinedStates() (paths []string) {
	for _, node := range c.Nodes() {
		matches, err := filepath.Glob(filepath.Join(node.DataDirectory, "quarantine", "*"))
		c.Must(err)
		paths = append(paths, matches...)
	}
	return paths
}

// electCoordinator makes a node that runs binary the coordinator, and returns it.
func (c rollingCluster) electCoordinator(binary string) *devcluster.Node {
	var drainedIDs []string
	coordinator := c.FindCoordinator()
	clustertest.WaitUntil(c.t, func() error {
		if coordinator = c.FindCoordinator(); coordinator.Command[0] == binary {
			return nil
		}
		id := fmt.Sprint(coordinator.ID())
		c.MustRunAdmin("node", "drain", id, "--leaders-only", "--force") // No node stops.
		drainedIDs = append(drainedIDs, id)
		return fmt.Errorf("coordinator %s runs %s, expected %s", id, coordinator.Command[0], binary)
	})
	for _, id := range slices.Compact(drainedIDs) {
		c.MustRunAdmin("node", "undrain", id)
	}
	// Nodes of both releases must lead shards.
	c.Must(c.WaitForStatus(clustertest.NewContext(c.t), func(status devcluster.Status) bool {
		return !slices.ContainsFunc(c.Nodes(), func(node *devcluster.Node) bool {
			return !slices.ContainsFunc(status.Nodes, func(listed devcluster.NodeStatus) bool {
				return listed.LeaderCount > 0 && c.FindNode(listed.ID).Command[0] == node.Command[0]
			})
		})
	}))
	return coordinator
}

// waitForRecoveryPoint returns the id of a new recovery point whose coordinator runs binary.
func (c rollingCluster) waitForRecoveryPoint(target workload.Target, binary string) (id string) {
	clustertest.WaitUntil(c.t, func() error {
		coordinator := c.electCoordinator(binary)
		start := time.Now()
		clustertest.WaitUntil(c.t, func() error {
			points, err := target.ListRecoveryPoints(c.t.Context(), start, time.Now())
			if len(points) == 0 {
				return errors.Join(err, fmt.Errorf("no recovery point follows %v", start))
			}
			id = points[0].ID
			return nil
		})
		if actual := c.FindCoordinator(); actual != coordinator {
			return fmt.Errorf("the coordinator is node %d, expected %d", actual.ID(), coordinator.ID())
		}
		return nil
	})
	return id
}

// step leads to a state in which the cluster takes checked cuts.
type step struct {
	name              string
	coordinatorBinary string
	// changeCluster is nil if only the coordinator differs from the previous step.
	changeCluster func()
}

// listSteps returns an upgrade, a rollback, a second upgrade that is finalized, and a refused rollback.
// Each mixed state has a coordinator of each release.
func (c rollingCluster) listSteps() []step {
	steps := []step{{"no zone upgraded", c.oldBinary, c.waitUntilChecked}}
	roll := func(action, from, to string, zones ...string) {
		for index, zone := range zones {
			name, restart := action+" of "+zone, func() { c.restartZone(to, zone) }
			if index < len(zones)-1 {
				steps = append(steps, step{name + ", coordinator not restarted", from, restart}, step{name + ", coordinator restarted", to, nil})
			} else {
				steps = append(steps, step{name, to, restart})
			}
		}
	}
	roll("upgrade", c.oldBinary, c.newBinary, "zone-1", "zone-2", "zone-3")
	roll("rollback", c.newBinary, c.oldBinary, "zone-2", "zone-1", "zone-3")
	roll("second upgrade", c.oldBinary, c.newBinary, "zone-1", "zone-2", "zone-3")
	steps = slices.Insert(steps, len(steps)-1, step{"refused finalization", c.newBinary, func() {
		_, err := c.runNewAdmin("upgrade", "finalize")
		c.requireFailure(err, "nodes [3 6] do not support")
	}})
	return append(steps, step{"finalization", c.newBinary, func() {
		c.requireVersions(clustertest.Release031.ClusterVersion, base.MaxClusterVersion)
		_, err := c.runNewAdmin("upgrade", "finalize")
		c.Must(err)
		c.requireVersions(base.MaxClusterVersion, base.MaxClusterVersion)
	}}, step{"refused rollback", c.newBinary, func() {
		node := c.FindCoordinator()
		c.Must(node.Terminate())
		_, err := c.Run(clustertest.NewContext(c.t), node.Command[1:]...)
		c.requireFailure(err, base.ErrUnknownVersion.Error())
		c.Must(node.Start())
		c.MustBecomeHealthy()
		c.waitUntilChecked()
	}})
}

func connectClients(t *testing.T, c *clustertest.Cluster) devcluster.Clients {
	clients, err := c.Connect(t.Context(), clusterclient.Options{})
	c.Must(err)
	t.Cleanup(func() { clients.Close() })
	return clients
}

// Every recovery point is checked, and each step has one. Each step also has two checked snapshots: the request of the
// first begins before the step, so only the second has tight bounds for its instant. The last is restored into a cluster of another size.
func TestUpgradeRollsUnderPaymentsAndRollsBackUntilFinalized(t *testing.T) {
	t.Parallel()
	c := rollingCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Release031), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, devcluster.Options{Binary: c.oldBinary, NodeCount: 6, ZoneCount: 3})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "2s")
	clients, steps := connectClients(t, c.Cluster), c.listSteps()

	config := workload.NewPaymentConfig(500)
	config.Warmup, config.QuietDuration, config.Timeout = time.Second, time.Second, 30*time.Second
	config.SnapshotCount, config.SnapshotInterval, config.AccountCount = 2*len(steps), 200*time.Millisecond, 10_000
	config.Payment.JournalTimeToLive = time.Hour // No key expires before the comparison with the restored cluster.
	target := workload.NewTarget(clients.Data, clients.Admin, clients.Repository)
	takeSnapshot := target.TakeSnapshot
	var snapshotIDs, pointIDs []string
	target.ReadServerCPU = nil
	runContext, cancelRun := context.WithCancel(t.Context())
	defer cancelRun()
	target.TakeSnapshot = func(ctx context.Context) (workload.Snapshot, error) {
		defer func() {
			if t.Failed() {
				cancelRun() // Otherwise Run waits for the load after a fatal step.
			}
		}()
		if len(snapshotIDs)%2 == 0 {
			current := steps[len(pointIDs)]
			t.Logf("%s: %s", time.Now().Format(time.TimeOnly), current.name)
			if current.changeCluster != nil {
				current.changeCluster()
			}
			pointIDs = append(pointIDs, c.waitForRecoveryPoint(target, current.coordinatorBinary))
		}
		snapshot, err := takeSnapshot(ctx)
		snapshotIDs = append(snapshotIDs, snapshot.ID)
		return snapshot, err
	}
	report, err := workload.Run(runContext, config, workload.Instance{}, target, func(string, ...any) {})
	c.Must(err)
	c.Must(report.Err())
	if report.CheckedCount != config.SnapshotCount || report.LiveLedger == nil || report.FailedCount > 0 {
		t.Errorf("%d snapshots were checked, with counts %+v; expected %d, a checked ledger and no failure", report.CheckedCount, report.Counts, config.SnapshotCount)
	}
	for index, id := range pointIDs {
		if !slices.ContainsFunc(report.RecoveryPoints, func(point workload.RecoveryPointReport) bool { return point.ID == id && point.Check != nil }) {
			t.Errorf("recovery point %s of the step %q was not checked", id, steps[index].name)
		}
	}
	lastID := snapshotIDs[len(snapshotIDs)-1]
	if series, _, _ := strings.Cut(snapshotIDs[0], "-"); !strings.HasPrefix(lastID, series+"-") {
		t.Errorf("snapshots = %v, expected one series", snapshotIDs)
	}
	if paths := c.listQuarantinedStates(); len(paths) > 0 {
		t.Errorf("quarantined states = %v, expected none", paths)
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
