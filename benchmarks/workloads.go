package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const peakConcurrency = 16384

func listWorkloadScenarios() []scenario {
	// measurePeakWith runs the closed loop, changed by configure, on options.
	measurePeakWith := func(options devcluster.Options, clientOptions clusterclient.Options, configure func(*workload.Config)) func(*trial) error {
		config := newClosedLoop(peakConcurrency)
		configure(&config)
		return func(t *trial) error {
			return t.withStillpoint(options, clientOptions, func(s system) error {
				report, err := t.runLoad(config, s.target)
				if err == nil {
					t.recordThroughput(report)
				}
				return err
			})
		}
	}
	measurePeak := func(options devcluster.Options, configure func(*workload.Config)) func(*trial) error {
		return measurePeakWith(options, clusterclient.Options{}, configure)
	}
	setReads := func(command string, groupSize, concurrency int) func(*workload.Config) {
		return func(c *workload.Config) {
			c.ReadFraction, c.ReadCommand, c.GroupSize, c.Concurrency = 1, command, groupSize, concurrency
		}
	}
	setLedger := func(merchantFraction float64, openingBalance int64) func(*workload.Config) {
		return func(c *workload.Config) {
			c.Workload, c.ShouldPreload, c.Concurrency, c.SnapshotCount = workload.WorkloadLedger, false, 512, 1
			c.MerchantFraction, c.OpeningBalance = merchantFraction, openingBalance
		}
	}
	smallMemory, secured := smallCluster, smallCluster
	smallMemory.MemoryBytes, secured.IsSecured = 256<<20, true
	return []scenario{
		{"workloads/zipfian", measurePeak(smallCluster, func(*workload.Config) {})},
		{"workloads/zipfian-12-nodes", measurePeak(mainCluster, func(*workload.Config) {})},
		{"workloads/zipfian-secured", measurePeak(secured, func(*workload.Config) {})},
		{"workloads/hotspot", measurePeak(smallCluster, func(c *workload.Config) { c.Distribution = workload.DistributionHotspot })},
		{"workloads/uniform", measurePeak(smallCluster, func(c *workload.Config) { c.Distribution = workload.DistributionUniform })},
		{"workloads/insert", measurePeak(smallCluster, func(c *workload.Config) { c.Distribution, c.ShouldPreload = workload.DistributionInsert, false })},
		// Each node holds 4.4 times its memory budget. The operating system may still cache the files.
		{"workloads/larger-than-memory", measurePeak(smallMemory, func(c *workload.Config) {
			c.KeyCount, c.Distribution, c.ReadFraction = 5_000_000, workload.DistributionUniform, 0.5
		})},
		{"workloads/64-byte", measurePeak(smallCluster, func(c *workload.Config) { c.ValueSizes = workload.ValueSizes{{Bytes: 64, Weight: 1}} })},
		{"workloads/100-kb", measurePeak(smallCluster, func(c *workload.Config) {
			c.ValueSizes, c.KeyCount, c.Concurrency = workload.ValueSizes{{Bytes: 100_000, Weight: 1}}, 5000, 128
		})},
		{"workloads/get", measurePeak(smallCluster, setReads(workload.ReadGet, 0, 4096))},
		{"workloads/mget", measurePeak(smallCluster, setReads(workload.ReadMGet, 10, 1024))},
		{"workloads/scan", measurePeak(smallCluster, setReads(workload.ReadScan, 0, 64))},
		{"workloads/txn", measurePeak(mediumCluster, setLedger(0, 1_000_000))},
		{"workloads/txn-merchant", measurePeak(mediumCluster, setLedger(0.5, 1_000_000))},
		// Each transfer has a connection of its own, as from a stock client's pool.
		{"workloads/txn-merchant-pooled", measurePeakWith(mediumCluster, clusterclient.Options{IsUnpipelined: true}, setLedger(0.5, 1_000_000))},
		{"workloads/txn-merchant-4096", measurePeak(mediumCluster, func(c *workload.Config) {
			setLedger(0.5, 1_000_000)(c)
			c.Concurrency = 4096
		})},
		{"workloads/txn-merchant-low-balance", measurePeak(mediumCluster, setLedger(0.5, 1000))},
		{"workloads/txn-latency", measureTransactionLatency},
		{"workloads/overload", measureOverload},
	}
}

func measureTransactionLatency(t *trial) error {
	return t.withStillpoint(mediumCluster, clusterclient.Options{IsUnpipelined: true}, func(s system) error {
		for _, name := range []string{workload.WorkloadSet, workload.WorkloadLedger} {
			config := newOpenLoop(2000)
			config.Workload, config.ShouldPreload, config.QuietDuration = name, false, 6*time.Second
			report, err := t.runLoad(config, s.target)
			if err != nil {
				return err
			}
			t.record(name+"_p50_ms", float64(report.Writes.All.P50))
			t.record(name+"_p99_ms", float64(report.Writes.All.P99))
		}
		return nil
	})
}

// measureOverload offers twice the peak rate, and reports the throughput and the servers' memory.
func measureOverload(t *trial) error {
	options := smallCluster
	options.MemoryBytes = 512 << 20
	return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
		config := newClosedLoop(peakConcurrency)
		config.Distribution, config.QuietDuration = workload.DistributionUniform, 5*time.Second
		peak, err := t.runLoad(config, s.target)
		if err != nil {
			return err
		}
		t.record("peak_writes/s", peak.WritesPerSecond)
		config.Rate, config.ShouldPreload = 2*peak.WritesPerSecond, false
		overloaded, err := t.runLoad(config, s.target)
		if err != nil {
			return err
		}
		t.record("overloaded_writes/s", overloaded.WritesPerSecond)
		return t.recordPeakMemory(s, "peak_rss_MiB_of_512")
	})
}

func readPeakMemory(processID int) (mebibytes float64, err error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	number, _, _ := strings.Cut(rest, "kB")
	kibibytes, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	return kibibytes / 1024, err
}
