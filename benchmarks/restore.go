package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// recordBytes is the size of a key and its value in the default workload.
const recordBytes = 24 + 200

var (
	dataGigabytes    = flag.Float64("gigabytes", 10, "size of one copy of the data of the restore/ and large-data/ scenarios")
	seedLocation     = flag.String("seed-location", "", "URL below which those scenarios store their data sets instead, such as an S3 bucket; they are not deleted")
	repositoryParent = flag.String("repository-parent", "", "directory for the repositories of those scenarios (default: beside the nodes' data)")
)

func listRestoreScenarios() []scenario {
	return []scenario{
		{"restore/90-shards", measureRestore(smallCluster)},
		{"restore/1-shard", measureRestore(devcluster.Options{NodeCount: 3, ShardCount: 1})},
		{"restore/1-shard-1-replica", measureRestore(devcluster.Options{NodeCount: 1, ShardCount: 1})},
	}
}

// newSeedConfig returns uniform writes to the keys of a seed of -gigabytes.
func newSeedConfig(rate float64) workload.Config {
	config := newOpenLoop(rate)
	config.KeyCount, config.Distribution, config.ShouldPreload = int(*dataGigabytes*1e9/recordBytes), workload.DistributionUniform, false
	return config
}

// restoreSeed restores the seed of newSeedConfig into s, and returns the duration of the command.
func (t *trial) restoreSeed(s system) (duration time.Duration, err error) {
	location, err := os.MkdirTemp(cmp.Or(*repositoryParent, t.directory), "seed-")
	if err != nil {
		return 0, err
	}
	defer func(directory string) { err = errors.Join(err, os.RemoveAll(directory)) }(location)
	if *seedLocation != "" {
		location = repository.JoinLocation(*seedLocation, filepath.Base(location))
	}
	source, err := repository.Open(t.ctx, location, repository.Options{})
	if err != nil {
		return 0, err
	}
	config := newSeedConfig(0)
	seed := workload.NewSeed(config)
	if err := errors.Join(seed.WriteSnapshot(t.ctx, source), source.Close()); err != nil {
		return 0, err
	}
	syscall.Sync()
	startTime := time.Now()
	output, err := s.RunAdmin(t.ctx, "restore", "latest", "--repository", location, "--json")
	duration = time.Since(startTime)
	var operation restore.Operation
	if err == nil {
		err = json.Unmarshal(output, &operation)
	}
	if expected := int64(config.KeyCount + seed.CountCounters()); err == nil && operation.KeyCount != expected {
		err = fmt.Errorf("the restore has %d keys, expected %d", operation.KeyCount, expected)
	}
	return duration, err
}

// measureRestore compares the rate of a restore, over all replicas, with the disk's sequential write
// bandwidth just before. Every node stores a whole copy.
func measureRestore(options devcluster.Options) func(*trial) error {
	options.MemoryBytes = 1 << 30
	return func(t *trial) error {
		byteCount := *dataGigabytes * 1e9 * float64(options.NodeCount)
		diskRate, err := measureSequentialWrite(t.directory, int64(byteCount))
		if err != nil {
			return err
		}
		return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
			duration, err := t.restoreSeed(s)
			if err != nil {
				return err
			}
			rate := byteCount / duration.Seconds()
			t.record("MB/s", rate/1e6)
			t.record("disk_MB/s", diskRate/1e6)
			t.record("of_disk", rate/diskRate)
			return t.recordPeakMemory(s, "peak_rss_MiB")
		})
	}
}

// recordPeakMemory records the largest resident size that a node has had.
func (t *trial) recordPeakMemory(s system, name string) error {
	largest := 0.0
	for _, node := range s.Nodes() {
		mebibytes, err := readPeakMemory(node.ProcessID())
		if err != nil {
			return err
		}
		largest = max(largest, mebibytes)
	}
	t.record(name, largest)
	return nil
}
