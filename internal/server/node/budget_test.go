package node

import (
	"runtime/debug"
	"testing"

	"github.com/lirawell/stillpoint/internal/storage"
)

func TestMemoryLimitLeavesRoomForTheExecutableAndForPins(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for _, memoryBytes := range []int64{MinMemoryBytes, 440 << 20, DefaultMemoryBytes, 64 << 30} {
		setMemoryLimit(memoryBytes)
		allocatableBytes, engineBytes := debug.SetMemoryLimit(-1), newBudget(memoryBytes).EngineBytes
		if isCgoEnabled {
			allocatableBytes += storage.ComputeBlockCacheBytes(engineBytes)
		}
		if allocatableBytes+executableBytes >= memoryBytes {
			t.Errorf("budget %d: allocatable bytes = %d, expected less than %d", memoryBytes, allocatableBytes, memoryBytes-executableBytes)
		}
		// A pin can retain all memtables, which are half of the engine's memory.
		if liveBytes := engineBytes + engineBytes/2 + computeFixedHeapBytes(memoryBytes); engineBytes <= 0 || liveBytes >= allocatableBytes {
			t.Errorf("budget %d: engine bytes = %d and live bytes = %d, expected both between 0 and %d", memoryBytes, engineBytes, liveBytes, allocatableBytes)
		}
	}
}
