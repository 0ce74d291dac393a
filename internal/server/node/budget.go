package node

import (
	"os"
	"runtime/debug"

	"github.com/lirawell/stillpoint/internal/storage"
)

// journal/memory-budget.md has the measurements behind these constants.
const (
	// executableBytes covers the resident pages of the executable, which the Go memory limit omits.
	executableBytes = 44 << 20
	// The Go memory limit is soft, so 1/overshootDivisor of the budget stays free for an excess.
	overshootDivisor = 32
	// fixedHeapBytes covers the runtime's metadata and the buffers that do not shrink with the budget.
	fixedHeapBytes = 32 << 20
)

// Budget divides Config.MemoryBytes. Replication sizes its queues from the total, and the
// remainder is for the tables that pins retain and headroom for the garbage collector.
type Budget struct {
	// EngineBytes bounds unflushed writes and cached blocks.
	EngineBytes int64
	// ClientBytes bounds the requests and replies that client connections hold.
	ClientBytes int64
}

func newBudget(memoryBytes int64) Budget {
	return Budget{EngineBytes: (computeAllocatableBytes(memoryBytes) - fixedHeapBytes) / 2, ClientBytes: memoryBytes / 8}
}

func computeAllocatableBytes(memoryBytes int64) int64 {
	return memoryBytes - executableBytes - memoryBytes/overshootDivisor
}

// setMemoryLimit sets the Go runtime's soft limit such that the resident size stays within
// memoryBytes, unless the environment has set GOMEMLIMIT.
func setMemoryLimit(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limitBytes := computeAllocatableBytes(memoryBytes)
	if isCgoEnabled {
		limitBytes -= storage.ComputeBlockCacheBytes(newBudget(memoryBytes).EngineBytes)
	}
	debug.SetMemoryLimit(limitBytes)
}
