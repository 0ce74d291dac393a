package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	// dataPerMemory is the ratio of docs/sizing.md: 225 GB on a node with a budget of 16 GiB.
	dataPerMemory = 13
	// replicatedRate is the writes per second that a node applies if each node leads 3,750.
	replicatedRate = 11_250
)

var phaseDuration = flag.Duration("phase", 10*time.Second, "duration of each load of the large-data/ scenarios")

func listLargeDataScenarios() []scenario {
	return append([]scenario{
		{"large-data/cold", withSeed((*trial).measureColdData)},
		{"large-data/node", withSeed((*trial).measureLargeNode)},
	}, listGrowthScenarios()...)
}

// withSeed calls measure with one node that holds dataPerMemory times its memory budget. It has a disk
// to itself, as in production, and takes the writes that a node with three replicas would apply.
func withSeed(measure func(*trial, system) error) func(*trial) error {
	return func(t *trial) (err error) {
		options := devcluster.Options{NodeCount: 1, ShardCount: 90}
		if options.Repository, err = os.MkdirTemp(cmp.Or(*repositoryParent, t.directory), "repository-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.Repository)) }()
		options.MemoryBytes = max(int64(*dataGigabytes*1e9/dataPerMemory)>>20, 128) << 20
		t.record("memory_MiB", float64(options.MemoryBytes>>20))
		return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
			if _, err := t.restoreSeed(s); err != nil {
				return err
			}
			return measure(t, s)
		})
	}
}

func newSeedLoad(rate, readFraction float64) workload.Config {
	config := newSeedConfig(rate)
	config.ReadFraction, config.QuietDuration = readFraction, *phaseDuration
	return config
}

func (t *trial) recordLatency(prefix string, latency workload.Latency) {
	t.record(prefix+"_p50_ms", float64(latency.P50))
	t.record(prefix+"_p99_ms", float64(latency.P99))
}

// measureColdData runs loads of which nearly every read goes to the disk.
func (t *trial) measureColdData(s system) error {
	return s.withoutPageCache(t.ctx, func() error {
		report, err := t.runLoad(newSeedLoad(2*replicatedRate, 0.5), s.target)
		if err != nil {
			return err
		}
		t.recordLatency("set", report.Writes.All)
		t.recordLatency("get", report.Reads.All)
		counters := counterLoad{workload.NewSeed(newSeedConfig(0))}
		if err := t.measureCounters(s, "incrby", replicatedRate, counters.newIncrement); err != nil {
			return err
		}
		if err := t.measureCounters(s, "txn", replicatedRate/3, counters.newTransfer); err != nil {
			return err
		}
		config := newSeedLoad(0, 1)
		config.Concurrency = 1024
		if report, err = t.runLoad(config, s.target); err != nil {
			return err
		}
		t.record("peak_gets/s", report.ReadsPerSecond)
		t.recordLatency("peak_get", report.Reads.All)
		return t.recordPeakMemory(s, "peak_rss_MiB")
	})
}

// measureCounters records the latency of commands that read the disk, and of plain SETs beside them
// on connections of their own.
func (t *trial) measureCounters(s system, name string, rate float64, newCommand func() []string) error {
	clients, err := s.Connect(t.ctx, clusterclient.Options{})
	if err != nil {
		return err
	}
	defer clients.Close()
	var report *workload.Report
	var sets errgroup.Group
	config := newSeedLoad(500, 0)
	sets.Go(func() (err error) {
		report, err = t.runLoad(config, workload.NewTarget(clients.Data, nil, nil))
		return err
	})
	latency, err := t.runCommands(s, rate, config.Warmup+config.QuietDuration, newCommand)
	if err = errors.Join(err, sets.Wait()); err != nil {
		return err
	}
	t.recordLatency(name, latency)
	t.record("set_beside_"+name+"_p99_ms", float64(report.Writes.All.P99))
	return nil
}

// measureLargeNode measures what could grow with the data of a node: the cost of sustained writes, the
// hold of a snapshot, memory, and the time of a restart.
func (t *trial) measureLargeNode(s system) error {
	if err := t.measureSustainedWrites(s); err != nil {
		return err
	}
	config := newSeedLoad(0, 1)
	report, err := t.runLoad(config, s.target)
	if err != nil {
		return err
	}
	t.record("peak_gets/s", report.ReadsPerSecond)
	startTime := time.Now()
	full, err := s.target.TakeSnapshot(t.ctx)
	if err != nil || !full.IsComplete {
		return errors.Join(err, errors.New("the full snapshot is not COMPLETE"))
	}
	t.record("idle_full_snapshot_s", time.Since(startTime).Seconds())
	// A node exports only the shards that it leads, so this has the rate of those.
	config = newSeedLoad(2*replicatedRate/3, 0.5)
	config.SnapshotCount, config.ChainCount = 3, 1
	if report, err = t.runLoad(config, omitCounters(s.target, workload.NewSeed(config))); err != nil {
		return err
	}
	t.recordWindows(report)
	if err := t.recordPeakMemory(s, "peak_rss_MiB"); err != nil {
		return err
	}
	counters := counterLoad{workload.NewSeed(config)}
	if err := s.withoutPageCache(t.ctx, func() error { return t.measureCounters(s, "incrby", replicatedRate, counters.newIncrement) }); err != nil {
		return err
	}
	s.KillNodes()
	return s.withoutPageCache(t.ctx, func() error { return t.measureRestart(s, "restart_s", counters.newIncrement) })
}

// measureSustainedWrites overwrites uniform keys in a closed loop for six phases, and reports the last.
func (t *trial) measureSustainedWrites(s system) error {
	const writtenMetric = "stillpoint_storage_written_bytes_total"
	config := newSeedLoad(0, 0)
	config.Warmup = 0
	var report *workload.Report
	var writtenBytes, recordCount float64
	for phase := range 6 {
		initialBytes, err := s.Nodes()[0].ReadMetric(t.ctx, writtenMetric)
		if err != nil {
			return err
		}
		if report, err = t.runLoad(config, s.target); err != nil {
			return err
		}
		finalBytes, err := s.Nodes()[0].ReadMetric(t.ctx, writtenMetric)
		if err != nil {
			return err
		}
		t.record(fmt.Sprintf("writes/s_%d", phase+1), report.WritesPerSecond)
		if phase >= 3 {
			writtenBytes, recordCount = writtenBytes+finalBytes-initialBytes, recordCount+report.WritesPerSecond*report.Seconds
		}
	}
	t.record("sustained_p99_ms", float64(report.Writes.All.P99))
	t.record("sustained_max_ms", float64(report.Writes.All.Max))
	t.record("write_amplification", writtenBytes/(recordCount*recordBytes))
	var engineBytes int64
	for _, path := range s.listEngineFiles() {
		if information, err := os.Stat(path); err == nil { // a compaction may have deleted it
			engineBytes += information.Size()
		}
	}
	t.record("engine_GB", float64(engineBytes)/1e9)
	return nil
}

// measureRestart starts the killed nodes, and records the time until every shard serves.
func (t *trial) measureRestart(s system, name string, newWrite func() []string) error {
	startTime := time.Now()
	if err := s.StartNodes(); err != nil {
		return err
	}
	if err := s.WaitUntilHealthy(t.ctx); err != nil {
		return err
	}
	// A write is acknowledged only after its shard has applied the replayed log.
	_, err := t.runCommands(s, 100_000, 10*time.Millisecond, newWrite)
	t.record(name, time.Since(startTime).Seconds())
	return err
}

// omitCounters hides the counters of seed from the checker, which expects only values of SETs.
func omitCounters(target workload.Target, seed *workload.Seed) workload.Target {
	open := target.OpenSnapshot
	target.OpenSnapshot = func(ctx context.Context, id string) (workload.ScanFunc, error) {
		scan, err := open(ctx, id)
		return func(ctx context.Context, start, end base.Slot, visit func(key, value []byte)) error {
			return scan(ctx, start, end, func(key, value []byte) {
				if !seed.IsCounter(key) {
					visit(key, value)
				}
			})
		}, err
	}
	return target
}
