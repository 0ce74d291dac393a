package node

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestCoordinatorExceedsOnlyASmallBudget(t *testing.T) {
	for _, test := range []struct {
		memoryBytes   int64
		shardCount    int
		expectedBytes int64
	}{
		{DefaultMemoryBytes, base.SlotCount, DefaultMemoryBytes},
		{MinMemoryBytes, 360, MinMemoryBytes},
		{MinMemoryBytes, base.SlotCount, 480 << 20},
	} {
		if actual := computeCoordinatorLimit(test.memoryBytes, test.shardCount); actual != test.expectedBytes {
			t.Errorf("limit = %d for a budget of %d and %d shards, expected %d", actual, test.memoryBytes, test.shardCount, test.expectedBytes)
		}
	}
}
