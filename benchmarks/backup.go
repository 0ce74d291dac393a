package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

var (
	backupRepository = flag.String("backup-repository", "", "location under which the backup/ scenarios create repositories, which they leave (default: a directory)")
	backupDuration   = flag.Duration("backup-duration", 30*time.Second, "duration of each load of the backup/ scenarios")
)

func listBackupScenarios() []scenario {
	return []scenario{
		{"backup/payments", withoutBackup(mediumCluster, func(t *trial, s system) error {
			return t.compareRecoveryPoints(s, workload.NewPaymentConfig(float64(transfersPerServer*mediumCluster.NodeCount)))
		})},
		{"backup/peak", withoutBackup(smallCluster, func(t *trial, s system) error { return t.compareRecoveryPoints(s, newClosedLoop(4096)) })},
		{"backup/dense", withoutBackup(devcluster.Options{NodeCount: 1, ShardCount: 30, MemoryBytes: 1 << 30}, (*trial).measureDenseBackup)},
	}
}

// withoutBackup calls measure with a cluster that takes neither snapshots nor recovery points.
func withoutBackup(options devcluster.Options, measure func(*trial, system) error) func(*trial) error {
	return func(t *trial) error {
		if *backupRepository != "" {
			options.Repository = repository.JoinLocation(*backupRepository, fmt.Sprint(time.Now().UnixNano()))
		}
		return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
			if _, err := s.RunAdmin(t.ctx, "snapshot", "schedule", "--interval", "0", "--recovery-interval", "0"); err != nil {
				return err
			}
			return measure(t, s)
		})
	}
}

// compareRecoveryPoints runs config without recovery points, with them, and without them again.
func (t *trial) compareRecoveryPoints(s system, config workload.Config) error {
	config.QuietDuration = *backupDuration
	for _, phase := range []struct{ name, interval string }{{"off", "0"}, {"on", "5s"}, {"off_again", "0"}} {
		_, err := s.RunAdmin(t.ctx, "snapshot", "schedule", "--recovery-interval", phase.interval)
		config.RecoveryPointLimit = 0
		if err == nil && phase.name == "on" {
			config.RecoveryPointLimit = 1
			_, err = s.CreateSnapshot(t.ctx) // The first copy is not part of the measurement.
		}
		if err != nil {
			return err
		}
		report, err := t.runLoad(config, s.target)
		if err != nil {
			return err
		}
		t.record(phase.name+"_writes/s", report.WritesPerSecond)
		t.record(phase.name+"_writes/cpu_s", report.WritesPerServerCPUSecond)
		t.record(phase.name+"_p99_ms", float64(report.Writes.All.P99))
		if report.CheckedPointCount > 0 {
			t.record("lag_p99_s", float64(report.BackupLag.P99)/1000)
		}
	}
	return nil
}

// measureDenseBackup makes the first copy of a node with -gigabytes under the payment workload, and
// then takes snapshots. It checks none, because each check would read all the data.
func (t *trial) measureDenseBackup(s system) error {
	if _, err := t.restoreSeed(s); err != nil {
		return err
	}
	config := workload.NewPaymentConfig(transfersPerServer)
	config.QuietDuration, config.RecoveryPointLimit = *backupDuration, 0
	runLoadDuring := func(name string, run func() error) error {
		done := make(chan error, 1)
		time.AfterFunc(config.Warmup, func() { done <- run() })
		report, err := t.runLoad(config, s.target)
		if err == nil {
			t.record(name+"_p99_ms", float64(report.Writes.All.P99))
		}
		return errors.Join(err, <-done)
	}
	var seconds []float64
	takeSnapshot := func() error {
		startTime := time.Now()
		_, err := s.CreateSnapshot(t.ctx)
		seconds = append(seconds, time.Since(startTime).Seconds())
		return err
	}
	err := cmp.Or(runLoadDuring("quiet", func() error { return nil }), runLoadDuring("first_copy", takeSnapshot), runLoadDuring("continuous", func() error {
		_, err := s.RunAdmin(t.ctx, "snapshot", "schedule", "--recovery-interval", "5s")
		for index := 0; index < 3 && err == nil; index++ {
			time.Sleep(*backupDuration / 4)
			err = takeSnapshot()
		}
		return err
	}))
	if err != nil {
		return err
	}
	t.record("first_copy_MB/s", *dataGigabytes*1e3/seconds[0])
	t.record("slowest_snapshot_s", slices.Max(seconds[1:]))
	return t.recordPeakMemory(s, "peak_rss_MiB")
}
