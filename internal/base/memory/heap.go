package memory

import (
	"runtime"
	"runtime/metrics"
)

// largeAllocationBytes is the size from which copying a value costs far more than checking the heap.
const largeAllocationBytes = 512 << 10

// WaitForCollection is called for a copy of byteCount bytes. If that is large and the process is above the Go
// memory limit, it blocks until garbage was collected. The runtime's own backpressure follows the pointers
// that it has to scan, so large copies can outrun it.
func WaitForCollection(byteCount int64) {
	if byteCount >= largeAllocationBytes && isAboveMemoryLimit() {
		runtime.GC()
	}
}

func isAboveMemoryLimit() bool {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()-samples[1].Value.Uint64() > samples[2].Value.Uint64()
}
