package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http/httptest"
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
	bucketMegabytes  = flag.Float64("bucket-megabytes", 200, "bandwidth of the bucket of restore/s3, in MB/s")
	repositoryParent = flag.String("repository-parent", "", "directory for the repositories of those scenarios (default: beside the nodes' data)")
)

func listRestoreScenarios() []scenario {
	return []scenario{
		{"restore/90-shards", measureRestore(smallCluster)},
		{"restore/in-place", measureRestoreInPlace(smallCluster)},
		{"restore/50-processes", measureRestorePhases(50)},
		{"restore/400-processes", measureRestorePhases(400)},
		{"restore/in-place-1-node", measureRestoreInPlace(devcluster.Options{NodeCount: 1, ShardCount: 90})},
		{"restore/payments-with-checkpoints", measureCheckpointCost("2h")},
		{"restore/payments-without-checkpoints", measureCheckpointCost("0")},
		{"restore/s3", measureRestoreFromBucket},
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
func (t *trial) restoreSeed(s system) (time.Duration, error) {
	return t.restoreServedSeed(s, func(location string) string { return location })
}

// restoreServedSeed is restoreSeed. serve returns the location at which the nodes read the stored seed.
func (t *trial) restoreServedSeed(s system, serve func(location string) string) (duration time.Duration, err error) {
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
	output, err := s.RunAdmin(t.ctx, "restore", "latest", "--repository", serve(location), "--json")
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
			return errors.Join(t.recordFirstPoint(s), t.recordPeakMemory(s, "peak_rss_MiB"))
		})
	}
}

// measureRestoreFromBucket compares the rate at which a restore reads with the bandwidth of a slowBucket.
func measureRestoreFromBucket(t *trial) error {
	options := devcluster.Options{NodeCount: 3, ShardCount: 32, Environment: []string{
		"AWS_ACCESS_KEY_ID=benchmark", "AWS_SECRET_ACCESS_KEY=benchmark", "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}}
	return t.withStillpoint(options, clusterclient.Options{}, func(s system) error {
		bucket := &slowBucket{bytesPerSecond: *bucketMegabytes * 1e6}
		server := httptest.NewUnstartedServer(bucket)
		defer server.Close()
		duration, err := t.restoreServedSeed(s, func(directory string) string {
			bucket.files = os.DirFS(filepath.Dir(directory))
			server.Start()
			return fmt.Sprintf("s3://seeds/%s?endpoint=%s&region=us-east-1", filepath.Base(directory), server.URL)
		})
		if err != nil {
			return err
		}
		server.Close()
		t.record("read_MB", float64(bucket.byteCount)/1e6)
		t.record("of_bucket", float64(bucket.byteCount)/duration.Seconds()/bucket.bytesPerSecond)
		t.record("MB/request", float64(bucket.byteCount)/1e6/float64(bucket.requestCount))
		return errors.Join(t.recordFirstPoint(s), t.recordPeakMemory(s, "peak_rss_MiB"))
	})
}

// recordFirstPoint records the time until the repository has a cut of the restored data.
func (t *trial) recordFirstPoint(s system) error {
	startTime := time.Now()
	store, err := repository.Open(t.ctx, s.Repository, repository.Options{})
	if err != nil {
		return err
	}
	for ; t.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if cut, err := repository.NewSelector(store).Resolve(t.ctx, "@now", ""); err == nil && cut.Generation > 1 {
			t.record("first_point_s", time.Since(startTime).Seconds())
			break
		}
	}
	return errors.Join(t.ctx.Err(), store.Close())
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
