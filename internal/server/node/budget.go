package node

import (
	"os"
	"runtime/debug"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/storage"
)

// journal/memory-budget.md has the measurements behind these constants.
const (
	// executableBytes covers the resident pages of the executable, which the Go memory limit omits.
	executableBytes = 44 << 20
	// The Go memory limit is soft, so 1/overshootDivisor of the budget stays free for an excess.
	// Requests of the largest size need minOvershootBytes, which is taken from the budget above smallBudgetBytes.
	overshootDivisor  = 32
	minOvershootBytes = 80 << 20
	smallBudgetBytes  = 512<<20 - minOvershootBytes
	// maxFixedHeapBytes covers the runtime's metadata, and the copies of one request of the largest size at each
	// stage of the write path. A small budget cannot spare that much.
	maxFixedHeapBytes = 104 << 20
	// minLinkBytes lets one link fill its queue of 32 MiB.
	minLinkBytes = 64 << 20
)

// Budget divides Config.MemoryBytes. The remainder is for the memtables that pins retain, and
// headroom for the garbage collector.
type Budget struct {
	// EngineBytes bounds unflushed writes and cached blocks.
	EngineBytes int64
	// Clients holds the requests and replies of client connections.
	Clients *memory.Account
	// Replication holds proposals, log frames, unapplied entries, the log index and catch-up messages.
	Replication *memory.Account
	// Apply holds the writes of batches that are not yet committed.
	Apply *memory.Account
	// Transactions holds the state of transactions in progress.
	Transactions *memory.Account
	// Intents holds the intents of all replicas.
	Intents *memory.Account
	// Transfers holds the buffers of replica transfers and restores.
	Transfers *memory.Account
	// Backup holds the buffers of uploads to the repository and of its scrub.
	Backup *memory.Account
	// Links holds the messages that wait to be written to peers.
	Links *memory.Account
}

func newBudget(memoryBytes int64) Budget {
	return Budget{
		EngineBytes:  (computeAllocatableBytes(memoryBytes) - computeFixedHeapBytes(memoryBytes)) / 2,
		Clients:      memory.NewAccount(memoryBytes / 8),
		Replication:  memory.NewAccount(memoryBytes / 8),
		Apply:        memory.NewAccount(memoryBytes / 16),
		Intents:      memory.NewAccount(memoryBytes / 16),
		Transactions: memory.NewAccount(memoryBytes / 32),
		Backup:       memory.NewAccount(memoryBytes / 16),
		Links:        memory.NewAccount(max(memoryBytes/8, minLinkBytes)),
		Transfers:    memory.NewAccount(memoryBytes / 32),
	}
}

func computeFixedHeapBytes(memoryBytes int64) int64 { return min(memoryBytes/4, maxFixedHeapBytes) }

func computeAllocatableBytes(memoryBytes int64) int64 {
	return memoryBytes - executableBytes - max(memoryBytes/overshootDivisor, min(memoryBytes-smallBudgetBytes, minOvershootBytes))
}

// setMemoryLimit sets the Go runtime's soft limit such that the resident size stays within
// memoryBytes, unless the environment has set GOMEMLIMIT.
func setMemoryLimit(memoryBytes int64) {
	configureMalloc()
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limitBytes := computeAllocatableBytes(memoryBytes)
	if isCgoEnabled {
		limitBytes -= storage.ComputeBlockCacheBytes(newBudget(memoryBytes).EngineBytes)
	}
	debug.SetMemoryLimit(limitBytes)
}
