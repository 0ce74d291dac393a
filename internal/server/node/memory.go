package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	idleCheckInterval = 5 * time.Second
	// maxIdleAllocationBytes is the most that a node allocates per idleCheckInterval and counts as idle.
	maxIdleAllocationBytes = 1 << 20
	// minReleasableBytes is the least growth that is worth a forced collection.
	minReleasableBytes = 3 << 20
)

// releaseIdleMemory returns the heap of a past burst to the operating system once the node is idle.
// The runtime would keep it for minutes, because an idle process rarely collects garbage.
func (n *Node) releaseIdleMemory() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	readMemory := func() (allocatedBytes, residentBytes uint64) {
		metrics.Read(samples)
		return samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64()
	}
	n.Go(func(ctx context.Context) {
		ticker := time.NewTicker(idleCheckInterval)
		defer ticker.Stop()
		var previousAllocatedBytes, floorBytes uint64
		for {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return
			}
			allocatedBytes, residentBytes := readMemory()
			if allocatedBytes-previousAllocatedBytes < maxIdleAllocationBytes && residentBytes > floorBytes+minReleasableBytes {
				debug.FreeOSMemory()
				_, floorBytes = readMemory()
			}
			previousAllocatedBytes = allocatedBytes
		}
	})
}
