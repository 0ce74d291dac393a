package node

import (
	"context"
	"sync"

	"github.com/lirawell/stillpoint/internal/cluster"
)

// coordinatorBytesPerShard covers the shard tables of a snapshot with the longest chains, including
// their decoded form, which a new coordinator, a scrub or a deletion reads (journal/coordinator-load.md).
const coordinatorBytesPerShard = 24 << 10

// computeCoordinatorLimit returns the memory limit of the coordinator. Its tables may use a quarter
// of the budget. If a limit below the live heap stayed, the garbage collector would run without pause.
func computeCoordinatorLimit(memoryBytes int64, shardCount int) int64 {
	return memoryBytes + max(0, int64(shardCount)*coordinatorBytesPerShard-memoryBytes/4)
}

// reserveCoordinatorMemory raises the memory limit during each term as coordinator, if the budget is
// too small for the cluster's shard count.
func (n *Node) reserveCoordinatorMemory() {
	var termMutex sync.Mutex // The task of a term may outlast the start of the next.
	n.Member.RunAsCoordinator(func(ctx context.Context, _ *cluster.Coordinator) {
		termMutex.Lock()
		defer termMutex.Unlock()
		defer setMemoryLimit(n.Config.MemoryBytes)
		for limitBytes := n.Config.MemoryBytes; ctx.Err() == nil; {
			changed, shardCount := n.Member.Changes(), n.Member.GetTopology().GetShardCount()
			if neededBytes := computeCoordinatorLimit(n.Config.MemoryBytes, shardCount); neededBytes > limitBytes {
				n.Logger.Warn("--memory is too small for the coordinator of this many shards, so it may use more", "shard_count", shardCount, "limit_bytes", neededBytes)
				limitBytes = neededBytes
				setMemoryLimit(limitBytes)
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
}
