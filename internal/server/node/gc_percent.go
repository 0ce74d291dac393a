package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	defaultGCPercent = 100
	gcSampleInterval = 250 * time.Millisecond
	// gcTargetInterval keeps collections, of some 30 ms each, out of the p99 of requests that visit several nodes.
	gcTargetInterval = 15 * time.Second
)

// adjustGCPercent lets a small heap grow while the node allocates fast, unless the environment has set GOGC.
// Each collection delays all shards, and one busy shard can cause dozens a second (journal/shard-isolation.md).
func adjustGCPercent(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	var previousBytes, recentBytes uint64
	for percent := defaultGCPercent; syncutil.Sleep(ctx, gcSampleInterval) == nil; {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		// recentBytes approximates the allocations of the last gcTargetInterval.
		previousBytes, recentBytes = allocatedBytes, recentBytes-recentBytes/uint64(gcTargetInterval/gcSampleInterval)+allocatedBytes-previousBytes
		if next := computeGCPercent(percent, recentBytes, samples[1].Value.Uint64()+samples[2].Value.Uint64(), samples[3].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// computeGCPercent returns a percentage that allows recentBytes of allocations between collections, as far as the heap
// stays within half of limitBytes. A change stops the world, so currentPercent stays if it is one step too high.
func computeGCPercent(currentPercent int, recentBytes, liveBytes, limitBytes uint64) int {
	percent := defaultGCPercent
	for headroomBytes := liveBytes; liveBytes > 0 && liveBytes+2*headroomBytes <= limitBytes/2; headroomBytes *= 2 {
		if headroomBytes >= recentBytes && 2*percent != currentPercent {
			break
		}
		percent *= 2
	}
	return percent
}
