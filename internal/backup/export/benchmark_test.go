package export

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/storage"
)

const benchmarkShardCount = 16

// newLoadedFixture returns a fixture on disk with keyCount flushed keys in each shard.
func newLoadedFixture(b *testing.B, keyCount int, hasDocuments bool) (f *fixture, liveBytes int64) {
	f = newFixture(b, benchmarkShardCount, openEngine(b, b.TempDir(), storage.Options{MemoryBytes: 256 << 20}))
	f.hasDocuments = hasDocuments
	liveBytes = f.write(listRange(0, keyCount), valueBytes)
	requireNoError(b, f.replicas[0].Flush())
	waitUntilIdle()
	return f, liveBytes
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// waitUntilIdle waits for the end of compactions.
func waitUntilIdle() {
	for previous := -time.Hour; getProcessCPUTime()-previous > 10*time.Millisecond; time.Sleep(300 * time.Millisecond) {
		previous = getProcessCPUTime()
	}
}

// BenchmarkFullExport exports unpaced to a directory. The larger case needs 25 GB of disk.
func BenchmarkFullExport(b *testing.B) {
	for _, test := range []struct {
		gigabytes int
		values    string
	}{{1, "random"}, {1, "documents"}, {10, "random"}, {10, "documents"}} {
		b.Run(fmt.Sprintf("%dGB/%s", test.gigabytes, test.values), func(b *testing.B) {
			f, liveBytes := newLoadedFixture(b, test.gigabytes*280_000, test.values == "documents")
			b.SetBytes(liveBytes)
			startCPUTime := getProcessCPUTime()
			for b.Loop() {
				for index := range f.shards {
					f.shards[index].AppliedIndex = 0
				}
				f.takeSnapshot(0)
			}
			b.ReportMetric(float64(liveBytes)*float64(b.N)/1e6/(getProcessCPUTime()-startCPUTime).Seconds(), "MB/cpu-s")
		})
	}
}

// BenchmarkIncrementalExport changes 44,800 keys, which is 1% of the larger case.
func BenchmarkIncrementalExport(b *testing.B) {
	for _, keyCount := range []int{28_000, 280_000} {
		for _, distribution := range []string{"uniform", "zipfian"} {
			b.Run(fmt.Sprintf("%dkeys/%s", benchmarkShardCount*keyCount, distribution), func(b *testing.B) {
				f, _ := newLoadedFixture(b, keyCount, false)
				f.takeSnapshot(0)
				bases := slices.Clone(f.shards)
				changedBytes := f.write(f.drawKeys(2800, keyCount, distribution == "zipfian"), valueBytes)
				requireNoError(b, f.replicas[0].Flush())
				var uploadedBytes int64
				for b.Loop() {
					copy(f.shards, bases)
					uploadedBytes = f.takeSnapshot(0)
				}
				b.ReportMetric(float64(uploadedBytes)/float64(changedBytes), "uploaded/changed")
			})
		}
	}
}
