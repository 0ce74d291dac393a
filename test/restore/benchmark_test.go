package restore_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/devcluster"
	"github.com/lirawell/stillpoint/internal/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/record"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/restore"
)

var (
	snapshotBytes    = flag.Int64("restore.bytes", 1e9, "size of the keys and values of BenchmarkRestore, one copy")
	targetNodeCount  = flag.Int("restore.nodes", 3, "node count of BenchmarkRestore, up to 3; every node stores a whole copy")
	targetShardCount = flag.Int("restore.shards", 90, "shard count of the cluster of BenchmarkRestore")
	nodeMemoryBytes  = flag.Int64("restore.memory", 1<<30, "memory budget of each node of BenchmarkRestore")
)

const (
	sourceShardCount = 64
	keyBytes         = 24
	valueBytes       = 200
)

// BenchmarkRestore restores incompressible values into an empty cluster, and compares the
// rate over all replicas with a sequential write of the same size to the same disk:
//
//	go test ./test/restore -run '^$' -bench Restore -benchtime 1x -restore.bytes 10000000000
func BenchmarkRestore(b *testing.B) {
	directory := b.TempDir()
	keysPerSlot := int(*snapshotBytes/(keyBytes+valueBytes)/base.SlotCount) + 1
	location := filepath.Join(directory, "repository")
	if err := writeSyntheticSnapshot(b.Context(), location, keysPerSlot); err != nil {
		b.Fatal(err)
	}
	replicaBytes := int64(*targetNodeCount) * int64(keysPerSlot) * base.SlotCount * (keyBytes + valueBytes)
	diskRate, err := measureSequentialWrite(filepath.Join(directory, "sequential"), replicaBytes)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		b.StopTimer()
		cluster := clustertest.Start(b, devcluster.Options{
			NodeCount: *targetNodeCount, ReplicaCount: *targetNodeCount, ShardCount: *targetShardCount, MemoryBytes: *nodeMemoryBytes,
		})
		b.StartTimer()
		startTime := time.Now()
		output, err := cluster.RunAdmin(b.Context(), "restore", "latest", "--repository", location, "--json")
		rate := float64(replicaBytes) / time.Since(startTime).Seconds()
		cluster.Must(err)
		operation := clustertest.DecodeJSON[restore.Operation](b, output)
		if expected := int64(keysPerSlot) * base.SlotCount; operation.KeyCount != expected {
			b.Fatalf("key count = %d, expected %d", operation.KeyCount, expected)
		}
		b.ReportMetric(rate/1e6, "restore-MB/s")
		b.ReportMetric(diskRate/1e6, "disk-MB/s")
		b.ReportMetric(rate/diskRate, "of-disk")
		b.ReportMetric(float64(operation.EndTime.Sub(operation.FenceTime).Milliseconds()), "fenced-ms")
		b.ReportMetric(readPeakMemoryBytes(b, cluster.Nodes()[0])/1e6, "peak-RSS-MB")
	}
}

func writeSyntheticSnapshot(ctx context.Context, location string, keysPerSlot int) error {
	target, err := repository.Open(ctx, location, repository.Options{})
	if err != nil {
		return err
	}
	defer target.Close()
	// A hash tag for each slot makes the keys come out in record-key order.
	var tags [base.SlotCount]string
	for number := range 1 << 19 {
		tag := fmt.Sprintf("{%06d}", number)
		tags[base.ComputeSlot([]byte(tag))] = tag
	}
	id := repository.FormatID("synthetic", 1)
	shards := make([]repository.Shard, sourceShardCount)
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range shards {
		writers.Go(func() error {
			shard := &shards[index]
			*shard = repository.Shard{ID: base.ShardID(index + 1), AppliedIndex: 1, Term: 1, Node: 1}
			writer, err := target.NewPackWriter(ctx, id, "n1-"+strconv.Itoa(index), nil)
			if err != nil {
				return err
			}
			random := rand.NewChaCha8([32]byte{byte(index)})
			data := make([]byte, valueBytes)
			var key, value []byte
			for slot, end := base.GetSlotRange(shard.ID, sourceShardCount); slot < end; slot++ {
				for number := range keysPerSlot {
					_, _ = random.Read(data)
					key = fmt.Appendf(record.AppendKey(key[:0], slot, record.KindValue, []byte(tags[slot])), "%016d", number)
					value = record.AppendValue(value[:0], record.Value{Data: data})
					_ = writer.Add(key, value) // Commit returns the first error.
				}
			}
			_ = writer.FinishPiece(1)
			shard.Pieces, err = writer.Commit()
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	now := time.Now()
	manifest, err := target.StageManifest(ctx,
		repository.Manifest{ID: id, Generation: 1, ShardCount: sourceShardCount, CutTime: now, CutStartTime: now, CutEndTime: now}, shards)
	if err != nil {
		return err
	}
	return target.Publish(ctx, manifest)
}

// measureSequentialWrite returns the bytes per second of one writer with a final sync.
func measureSequentialWrite(path string, byteCount int64) (float64, error) {
	file, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	defer os.Remove(path)
	defer file.Close()
	block := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	startTime := time.Now()
	for written := int64(0); written < byteCount; written += int64(len(block)) {
		if _, err := file.Write(block); err != nil {
			return 0, err
		}
	}
	err = file.Sync()
	return float64(byteCount) / time.Since(startTime).Seconds(), err
}

func readPeakMemoryBytes(b *testing.B, node *devcluster.Node) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID()))
	if err != nil {
		b.Fatal(err)
	}
	kibibytes, _ := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	return kibibytes * 1024
}
