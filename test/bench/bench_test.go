// Package bench_test runs the dev, bench and demo commands as a user does.
package bench_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

func runBench(t *testing.T, cluster *clustertest.Cluster, arguments string) ([]byte, error) {
	common := "bench --json --warmup 200ms --duration 1s --timeout 60s --keys 3000 --accounts 300 --dir " + cluster.Directory + " "
	return cluster.Run(clustertest.NewContext(t), strings.Fields(common+arguments)...)
}

func requireCleanReport(t *testing.T, output []byte, err error, snapshotCount int) workload.Report {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	report := clustertest.DecodeJSON[workload.Report](t, output)
	if report.CheckedCount != snapshotCount || report.FailedCount > 0 || report.Writes.Quiet.Count == 0 {
		t.Fatalf("expected %d checked snapshots, writes and no failure: %s", snapshotCount, output)
	}
	for _, snapshot := range report.Snapshots {
		if snapshot.Check.WriteCount == 0 {
			t.Fatalf("snapshot %s holds no write of the run", snapshot.ID)
		}
	}
	return report
}

func requireViolation(t *testing.T, output []byte, err error, promise string) {
	t.Helper()
	if failure, isFailure := errors.AsType[*devcluster.CommandError](err); !isFailure || failure.ExitCode != 1 || len(output) == 0 {
		t.Fatalf("error = %v, expected exit status 1 and a report: %s", err, output)
	}
	if report := clustertest.DecodeJSON[workload.Report](t, output); !strings.Contains(strings.Join(report.Examples, "\n"), promise) {
		t.Fatalf("violations = %q, expected one of %s", report.Examples, promise)
	}
}

func TestWorkloadsPassTheChecker(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, arguments := range []string{
		"--rate 2000 --preload --read-fraction 0.3 --value-size 16:5,200:4,5000:1",
		"--rate 2000 --distribution hotspot --group-size 8 --read-command mget --read-fraction 0.3 --no-pipelining",
		"--rate 1000 --distribution insert --read-command scan --read-fraction 0.1",
		"--peak --concurrency 32 --distribution uniform",
		"--rate 500 --workload ledger --opening-balance 200 --read-fraction 0.2",
	} {
		output, err := runBench(t, cluster, "--snapshots 1 "+arguments)
		report := requireCleanReport(t, output, err, 1)
		if report.Config.ReadFraction > 0 && report.Reads.Barrier.Count == 0 || report.WritesPerServerCPUSecond == 0 {
			t.Errorf("%s: expected reads in the barrier window and server CPU time: %s", arguments, output)
		}
		if ledger := report.LiveLedger; ledger != nil && (ledger.LedgerTotal != 300*200 || report.Snapshots[0].Check.LedgerTotal != 300*200) {
			t.Errorf("%s: expected a total of %d: %s", arguments, 300*200, output)
		}
	}
}

func TestInstancesShareOneRun(t *testing.T) {
	t.Parallel()
	const instanceCount = 3
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, arguments := range []string{"--preload --chains 0", "--local-slots", "--workload ledger", "--workload payment --read-fraction 0 --journal-ttl 1s"} {
		port := clustertest.ReservePorts(t, instanceCount)
		var outputs [instanceCount][]byte
		var errs [instanceCount]error
		var instances sync.WaitGroup
		for index := range instanceCount {
			instances.Go(func() {
				outputs[index], errs[index] = runBench(t, cluster, fmt.Sprintf("%s --rate 600 --snapshots 2 --series-interval 500ms --instances %d --instance %d --hub 127.0.0.1:%d", arguments, instanceCount, index, port))
			})
		}
		instances.Wait()
		report := requireCleanReport(t, outputs[1], errors.Join(errs[:]...), 2)
		// The schedule is fixed, so the counts are exact to within one write per instance and edge.
		if quietCount, firstCount := report.Writes.Quiet.Count, report.Series[0].Count; quietCount < 597 || quietCount > 603 || firstCount < 297 || firstCount > 303 {
			t.Errorf("%d quiet writes and %d in the first 500 ms, expected 600 and 300", quietCount, firstCount)
		}
		if count, expected := report.Writes.Barrier.Count, int64(2*150-4*instanceCount); count < expected {
			t.Errorf("%d writes in the barrier windows, expected at least %d", count, expected)
		}
		if count := report.Snapshots[0].Check.WriteCount; report.Config.ShouldPreload && count != 3000 {
			t.Errorf("the instances checked %d keys, expected 3000", count)
		}
	}
}

func TestCheckerFailsWithoutTheBarrier(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4}, "nobarrier")
	output, err := runBench(t, cluster, "--rate 2000 --chains 8 --snapshots 8")
	requireViolation(t, output, err, "P6")
}

func TestRecoveryPointCheckFailsWithoutTheBarrier(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4}, "nobarrier")
	output, err := runWithRecoveryPoints(t, cluster, "--rate 2000 --keys 3000 --chains 8 --duration 10s")
	requireViolation(t, output, err, "is present (recovery point")
}

func runWithRecoveryPoints(t *testing.T, cluster *clustertest.Cluster, arguments string) ([]byte, error) {
	if _, err := cluster.RunAdmin(clustertest.NewContext(t), "snapshot", "schedule", "--recovery-interval", "1s"); err != nil {
		return nil, err
	}
	return cluster.Run(clustertest.NewContext(t), strings.Fields("bench --json --timeout 60s --check-points 1000 --dir "+cluster.Directory+" "+arguments)...)
}

func TestEveryRecoveryPointPassesThroughAMoveAndFailovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4})
	var output []byte
	var err error
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		output, err = runWithRecoveryPoints(t, cluster, "--workload payment --journal-ttl 2s --rate 400 --accounts 300 --duration 15s")
	})
	waitForNextPoint := func() {
		start := time.Now()
		clustertest.WaitUntil(t, func() error {
			window, err := cluster.RunOnRepository(t.Context(), "snapshot", "window", "--json")
			if err == nil && clustertest.DecodeJSON[repository.RecoveryWindow](t, window).LatestTime.Before(start) {
				// A write causes a point even if the load has ended.
				cluster.NewClient().Set(t.Context(), "probe", 1, 0)
				return fmt.Errorf("no recovery point follows %v", start)
			}
			return err
		})
	}
	waitForNextPoint()
	shard := cluster.MustListShards()[0]
	for _, node := range cluster.Nodes() {
		if !slices.Contains(shard.Replicas, node.ID()) {
			cluster.MustRunAdmin("shard", "move", fmt.Sprint(shard.ID), "--from", fmt.Sprint(shard.Replicas[0]), "--to", fmt.Sprint(node.ID()))
		}
	}
	for range 2 {
		waitForNextPoint()
		coordinator := cluster.FindCoordinator()
		coordinator.Kill()
		waitForNextPoint()
		cluster.Must(coordinator.Start())
		cluster.MustBecomeHealthy()
	}
	load.Wait()
	report := requireCleanReport(t, output, err, 0)
	points := report.RecoveryPoints
	if len(points) < 2 || report.CheckedPointCount != len(points) || points[len(points)-1].Check.WriteCount == 0 || report.BackupLag.Count == 0 {
		t.Errorf("expected several checked recovery points with transfers, and samples of the lag: %s", output)
	}
	if report.LiveLedger.ExpiredCount == 0 {
		t.Errorf("no journal key has expired: %+v", report.LiveLedger)
	}
}

func TestPaymentCheckDecidesTransfersThatTimedOut(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	var output []byte
	var err error
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		arguments := "bench --json --workload payment --rate 200 --accounts 40 --journal-ttl 2s --warmup 0s --duration 10s --timeout 2s --dir " + cluster.Directory
		output, err = cluster.Run(clustertest.NewContext(t), strings.Fields(arguments)...)
	})
	// The first key of the causal chain shows that the load has started.
	client := cluster.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Get(t.Context(), "bench:0000:0000001000000").Err() })
	for _, node := range cluster.Nodes() {
		node.Pause()
		time.AfterFunc(4*time.Second, node.Resume)
	}
	load.Wait()
	cluster.Must(err)
	if report := clustertest.DecodeJSON[workload.Report](t, output); report.FailedCount == 0 || report.LiveLedger.LedgerTotal != 40*10_000 {
		t.Errorf("expected failed transfers and a total of 400,000: %s", output)
	}
}

func TestEveryKeyOfEveryWorkloadHasThePrefix(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	for _, name := range []string{"set", "ledger", "payment"} {
		cluster.MustRun(strings.Fields("bench --key-prefix scratch: --rate 200 --accounts 40 --warmup 0s --duration 300ms --workload " + name + " --dir " + cluster.Directory)...)
	}
	output, err := cluster.RunOnRepository(t.Context(), "snapshot", "dump", cluster.MustCreateSnapshot().ID)
	cluster.Must(err)
	keyCount, prefixedCount := strings.Count(string(output), "\n"), strings.Count(string(output), `{"key":"scratch:`)
	if prefixedCount != keyCount || !strings.Contains(string(output), "scratch:journal:") {
		t.Errorf("%d of %d keys have the prefix, expected all of them, with journal keys", prefixedCount, keyCount)
	}
}

func TestLedgerCheckFailsWhenATransferIsTwoWrites(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	for _, arguments := range []string{"--workload ledger", "--workload payment"} {
		output, err := runBench(t, cluster, arguments+" --split-transfers --peak --concurrency 32 --snapshots 3")
		requireViolation(t, output, err, "P7")
		if live := clustertest.DecodeJSON[workload.Report](t, output).LiveLedger; live.ViolationCount > 0 {
			t.Errorf("the live ledger has violations once both writes are done: %q", live.Examples)
		}
	}
}

func TestDemoAuditsTheRestoredCluster(t *testing.T) {
	t.Parallel()
	binary := clustertest.BuildBinary(t)
	output, err := devcluster.RunCommand(clustertest.NewContext(t), binary, nil, "demo", "--json")
	if err != nil {
		t.Fatal(err)
	}
	result := clustertest.DecodeJSON[struct {
		KilledNode    int   `json:"killed_node"`
		TransferCount int   `json:"restored_transfer_count"`
		AuditedTotal  int64 `json:"audited_total"`
	}](t, output)
	if result.KilledNode == 0 || result.TransferCount == 0 || result.AuditedTotal != 10_000_000 {
		t.Fatalf("result = %+v, expected a killed node, transfers and a total of 10,000,000", result)
	}
}
