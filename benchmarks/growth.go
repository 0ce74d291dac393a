package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

var (
	smallKeyCount = flag.Float64("keys", 1e9, "final key count of the scenario growth/small-values")
	soakDuration  = flag.Duration("soak", 0, "additional duration of the payments at the final size of the growth/ scenarios")
)

var growthPercentages = []int{1, 10, 100}

// growthRun takes one node through the whole job while its data grows a hundredfold.
type growthRun struct {
	*trial
	data    *growingData
	options devcluster.Options
}

func listGrowthScenarios() []scenario {
	return []scenario{
		{"growth/small-values", func(t *trial) error { return t.measureGrowth("small-values", newGrowingData(1, 0), *smallKeyCount) }},
		{"growth/200-bytes", func(t *trial) error {
			return t.measureGrowth("200-bytes", newGrowingData(16, 200), *dataGigabytes*1e9/recordBytes)
		}},
	}
}

func (t *trial) measureGrowth(name string, data *growingData, keyCount float64) (err error) {
	r := growthRun{t, data, devcluster.Options{NodeCount: 1, ShardCount: 90, MemoryBytes: 2 << 30}}
	r.options.ServerArguments = func(int) []string { return []string{"--transaction-retention", paymentRetention.String()} }
	r.options.Repository, err = os.MkdirTemp(cmp.Or(*repositoryParent, t.directory), "repository-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.options.Repository)) }()
	// The node takes long to fill, so a failed stage after that does not cancel the later ones.
	var lateErr error
	err = t.withStillpoint(r.options, clusterclient.Options{}, func(s system) error {
		for _, percentage := range growthPercentages {
			if err := r.measureSize(s, formatStage(percentage), keyCount*float64(percentage)/100); err != nil {
				return err
			}
		}
		lateErr = errors.Join(t.plotGrowth(name, keyCount), r.measureSoak(s), r.measureRestarts(s), r.measureSnapshot(s, "last_snapshot"))
		return nil
	})
	if err == nil {
		err = t.withStillpoint(r.options, clusterclient.Options{}, r.measureRestore)
	}
	return errors.Join(lateErr, err)
}

func formatStage(percentage int) string { return strconv.Itoa(percentage) + "%_" }

// timeStep records the duration of step in seconds.
func (t *trial) timeStep(name string, step func() error) error {
	startTime := time.Now()
	if err := step(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	t.record(name+"_s", time.Since(startTime).Seconds())
	return nil
}

func (r growthRun) setRecoveryInterval(s system, interval string) error {
	_, err := s.RunAdmin(r.ctx, "snapshot", "schedule", "--interval", "0", "--recovery-interval", interval)
	return err
}

func (r growthRun) measureSnapshot(s system, name string) error {
	return r.timeStep(name, func() error {
		snapshot, err := s.CreateSnapshot(r.ctx)
		r.record(name+"_hold_ms", snapshot.MaxHoldMillis)
		return err
	})
}

func (r growthRun) measureSize(s system, stage string, keyCount float64) error {
	for _, step := range []func() error{
		func() error { return r.setRecoveryInterval(s, "0") },
		func() error { return r.timeStep(stage+"load", func() error { return r.data.growTo(s, keyCount) }) },
		func() error { return r.measureSnapshot(s, stage+"first_copy") },
		func() error { return r.setRecoveryInterval(s, "5s") },
		func() error { return r.measurePayments(s, stage, *phaseDuration) },
		func() error { return r.measureSnapshot(s, stage+"snapshot") },
		func() error { return r.recordResources(s, stage) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// measurePayments sends one server's transfers and as many reads, while the sstables are kept out of the page cache.
func (r growthRun) measurePayments(s system, stage string, duration time.Duration) error {
	// A read that shares a connection with transfers would wait for them.
	clients, err := s.Connect(r.ctx, clusterclient.Options{})
	if err != nil {
		return err
	}
	defer clients.Close()
	readers := system{s.Cluster, clients, workload.NewTarget(clients.Data, nil, nil)}
	return s.withoutPageCache(r.ctx, func() error {
		var reads errgroup.Group
		var readLatency workload.Latency
		reads.Go(func() (err error) {
			readLatency, err = r.runCommands(readers, transfersPerServer, duration, r.data.newRead)
			return err
		})
		latency, err := r.runCommands(s, transfersPerServer, duration, r.data.newPayment)
		err = errors.Join(err, reads.Wait())
		r.recordLatency(stage+"transfer", latency)
		r.record(stage+"transfer_max_ms", float64(latency.Max))
		r.recordLatency(stage+"get", readLatency)
		return err
	})
}

func (r growthRun) recordResources(s system, stage string) (err error) {
	readMetric := func(name string) float64 {
		value, readErr := s.Nodes()[0].ReadMetric(r.ctx, name)
		err = errors.Join(err, readErr)
		return value
	}
	storedBytes := readMetric("stillpoint_storage_sstable_bytes")
	r.record(stage+"sstable_GB", storedBytes/1e9)
	r.record(stage+"change_log_GB", readMetric("stillpoint_storage_change_log_bytes")/1e9)
	r.record(stage+"filter_MiB", readMetric("stillpoint_storage_filter_bytes")/(1<<20))
	r.record(stage+"write_amplification", readMetric("stillpoint_storage_written_bytes_total")/max(storedBytes, 1))
	r.record(stage+"open_files", readMetric("process_open_fds"))
	return errors.Join(err, r.recordPeakMemory(s, stage+"peak_rss_MiB"))
}

func (r growthRun) measureSoak(s system) (err error) {
	const partCount = 6
	for part := 1; part <= partCount && *soakDuration > 0; part++ {
		stage := fmt.Sprintf("soak_%d_", part)
		err = errors.Join(err, r.measurePayments(s, stage, *soakDuration/partCount), r.recordResources(s, stage))
	}
	return err
}

// measureRestarts kills the node twice. The first restart finds none of its files in the page cache.
func (r growthRun) measureRestarts(s system) error {
	s.KillNodes()
	err := errors.Join(s.evictDataDirectories(), s.withoutPageCache(r.ctx, func() error { return r.measureRestart(s, "cold_restart_s", r.data.newPayment) }))
	_, loadErr := r.runCommands(s, transfersPerServer, 3**phaseDuration, r.data.newPayment)
	s.KillNodes()
	return errors.Join(err, loadErr, r.measureRestart(s, "restart_s", r.data.newPayment))
}

// measureRestore audits the last snapshot, and restores it into the empty node of s.
func (r growthRun) measureRestore(s system) error {
	var verified, summed, restored struct {
		KeyCount int64  `json:"key_count"`
		Sum      string `json:"sum"`
	}
	err := errors.Join(r.timeStep("verify", func() error {
		output, err := s.RunOnRepository(r.ctx, "snapshot", "verify", "latest", "--json")
		return cmp.Or(err, json.Unmarshal(output, &verified))
	}), r.timeStep("sum", func() error {
		output, err := s.RunOnRepository(r.ctx, "snapshot", "sum", "latest", "--prefix", accountPrefix, "--json")
		return cmp.Or(err, json.Unmarshal(output, &summed))
	}), r.timeStep("restore", func() error {
		output, err := s.RunAdmin(r.ctx, "restore", "latest", "--repository", s.Repository, "--json")
		return cmp.Or(err, json.Unmarshal(output, &restored))
	}))
	expectedSum := strconv.Itoa(r.data.countAccountsPerSlot() * base.SlotCount * openingBalance)
	if err == nil && (summed.Sum != expectedSum || restored.KeyCount != verified.KeyCount) {
		return fmt.Errorf("the balances sum to %s, expected %s; the restore has %d keys, expected %d", summed.Sum, expectedSum, restored.KeyCount, verified.KeyCount)
	}
	return err
}
