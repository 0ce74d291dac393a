package main

import (
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// listMemoryScenarios compares the resident size with --memory, under loads that fill the tables, the
// caches and the queues while a full snapshot holds its pin.
func listMemoryScenarios() (scenarios []scenario) {
	loads := []struct{ valueBytes, concurrency int }{{200, peakConcurrency}, {100_000, 1024}, {4 << 20, 64}}
	for _, mebibytes := range []int{128, 256, 512, 1024, 2048} {
		for _, load := range loads {
			options := smallCluster
			options.MemoryBytes = int64(mebibytes) << 20
			config := newClosedLoop(load.concurrency)
			config.ValueSizes, config.KeyCount = workload.ValueSizes{{Bytes: load.valueBytes, Weight: 1}}, mebibytes<<20/load.valueBytes
			config.Distribution, config.ReadFraction = workload.DistributionUniform, 0.5
			config.QuietDuration, config.SnapshotCount = 4*time.Second, 1
			scenarios = append(scenarios, scenario{fmt.Sprintf("memory/%d-MiB/%d-bytes", mebibytes, load.valueBytes), func(t *trial) error {
				return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
					report, err := t.runLoad(config, s.target)
					if err != nil {
						return err
					}
					t.recordThroughput(report)
					return t.recordPeakMemory(s, "peak_rss_MiB")
				})
			}})
		}
	}
	return scenarios
}
