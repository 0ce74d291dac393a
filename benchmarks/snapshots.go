package main

import (
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	mainRate = 45_000
	// gigabyteKeyCount is the number of 24-byte keys with 200-byte values that Valkey holds in 1 GB.
	gigabyteKeyCount = 3_500_000
)

func listSnapshotScenarios() []scenario {
	secured := mainCluster
	secured.IsSecured = true
	withReads := newSnapshotSeries(mainRate / 0.9)
	withReads.ReadFraction = 0.1
	return append([]scenario{
		{"baseline", measureBaseline},
		{"windows/writes", measureWindows(mainCluster, newSnapshotSeries(mainRate))},
		{"windows/reads", measureWindows(mainCluster, withReads)},
		{"windows/secured", measureWindows(secured, newSnapshotSeries(mainRate))},
		{"workloads/repository", measureRepository},
	}, listBackupScenarios()...)
}

func newSnapshotSeries(rate float64) workload.Config {
	config := newOpenLoop(rate)
	config.Warmup, config.QuietDuration, config.SnapshotCount, config.ChainCount = 5*time.Second, 15*time.Second, 30, 1
	config.SnapshotInterval = time.Second
	return config
}

func measureWindows(options devcluster.Options, config workload.Config) func(*trial) error {
	return func(t *trial) error {
		return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
			report, err := t.runLoad(config, s.target)
			if err == nil {
				t.recordWindows(report)
			}
			return err
		})
	}
}

func (t *trial) recordWindows(report *workload.Report) {
	record := func(prefix string, windows workload.Windows) {
		t.record(prefix+"quiet_p50_ms", float64(windows.Quiet.P50))
		t.record(prefix+"quiet_p99_ms", float64(windows.Quiet.P99))
		t.record(prefix+"barrier_p99_ms", float64(windows.Barrier.P99))
		t.record(prefix+"export_p99_ms", float64(windows.Export.P99))
		t.record(prefix+"between_p99_ms", float64(windows.Between.P99))
		t.record(prefix+"max_ms", float64(windows.All.Max))
	}
	record("", report.Writes)
	if report.ReadsPerSecond > 0 {
		record("read_", report.Reads)
	}
	t.record("checked", float64(report.CheckedCount))
	t.record("attempts", float64(report.AttemptCount))
	t.recordSnapshotCosts(report)
	t.record("writes/cpu_s", report.WritesPerServerCPUSecond)
	t.record("send_lag_p99_ms", float64(report.SendLag.P99))
}

func (t *trial) recordSnapshotCosts(report *workload.Report) {
	var maxSeconds float64
	for _, snapshot := range report.Snapshots {
		maxSeconds = max(maxSeconds, snapshot.DurationSeconds)
	}
	t.record("hold_median_ms", report.MedianHoldMillis)
	t.record("hold_max_ms", report.MaxHoldMillis)
	t.record("slowest_snapshot_s", maxSeconds)
	t.record("backup_lag_p99_s", float64(report.BackupLag.P99)/1e3)
}

// measureBaseline takes 30 snapshots at 20,000 writes/s, and restores one into a smaller cluster.
func measureBaseline(t *trial) error {
	var id string
	err := t.withStillpoint(mainCluster, clusterclient.Options{}, func(s system) error {
		report, err := t.runLoad(newSnapshotSeries(20_000), s.target)
		if err == nil {
			t.recordWindows(report)
			id = report.Snapshots[len(report.Snapshots)*2/3].ID
		}
		return err
	})
	if err != nil {
		return err
	}
	return t.restoreAndCompare(id, devcluster.Options{NodeCount: 5, ShardCount: 64})
}

// restoreAndCompare restores into a new cluster, and compares every key and the digest of a new snapshot.
func (t *trial) restoreAndCompare(id string, options devcluster.Options) error {
	return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
		start := time.Now()
		if _, err := s.RunAdmin(t.ctx, "restore", id, "--repository", s.Repository); err != nil {
			return err
		}
		t.record("restore_s", time.Since(start).Seconds())
		scan, err := workload.OpenSnapshot(t.ctx, s.clients.Repository, id)
		if err != nil {
			return err
		}
		keyCount, err := workload.CompareWithCluster(t.ctx, s.clients.Data, scan, func(_, _ []byte) {})
		if err != nil {
			return err
		}
		snapshot, err := s.CreateSnapshot(t.ctx)
		if err != nil {
			return err
		}
		original, err := s.VerifySnapshot(t.ctx, id)
		if err != nil {
			return err
		}
		if restored, err := s.VerifySnapshot(t.ctx, snapshot.ID); err != nil || restored.ContentDigest != original.ContentDigest {
			return errors.Join(err, fmt.Errorf("the restored cluster has digest %q, expected %q", restored.ContentDigest, original.ContentDigest))
		}
		t.record("identical_keys", float64(keyCount))
		return nil
	})
}

// measureRepository times a full snapshot of an idle cluster, and verify, dump and restore of it.
func measureRepository(t *trial) error {
	var snapshot devcluster.Snapshot
	err := t.withStillpoint(mediumCluster, clusterclient.Options{}, func(s system) (err error) {
		config := newOpenLoop(100)
		config.KeyCount, config.Warmup, config.QuietDuration = gigabyteKeyCount, 0, time.Second
		if _, err := t.runLoad(config, s.target); err != nil {
			return err
		}
		start := time.Now()
		if snapshot, err = s.CreateSnapshot(t.ctx); err != nil {
			return err
		}
		t.record("snapshot_s", time.Since(start).Seconds())
		start = time.Now()
		verification, err := s.VerifySnapshot(t.ctx, snapshot.ID)
		if err != nil {
			return err
		}
		t.record("verify_s", time.Since(start).Seconds())
		start = time.Now()
		if err := exec.CommandContext(t.ctx, t.binary, "snapshot", "dump", snapshot.ID, "--repository", s.Repository).Run(); err != nil {
			return fmt.Errorf("snapshot dump: %w", err)
		}
		t.record("dump_s", time.Since(start).Seconds())
		t.record("logical_MB", float64(verification.LogicalBytes)/1e6)
		return nil
	})
	if err != nil {
		return err
	}
	return t.restoreAndCompare(snapshot.ID, mediumCluster)
}
