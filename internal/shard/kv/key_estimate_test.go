package kv

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestPartialKeyEstimatesAreScaledToAllSlots(t *testing.T) {
	const keyCount = 4000
	h := newTestHost(t)
	var operations []Operation
	for index := range keyCount {
		operations = append(operations, newSet(strconv.Itoa(index), strings.Repeat("v", 200), 0, 0))
	}
	h.mustExecute(AppendOperationsCommand(nil, 1, operations, nil))
	var partialCounts []int64
	estimate, err := h.EstimateKeys(t.Context(), testGroup.Generation(), math.MaxInt64, func(partial KeyEstimate) { partialCounts = append(partialCounts, partial.KeyCount) })
	if err != nil || estimate.KeyCount != keyCount {
		t.Fatalf("KeyCount = %d with error %v, expected %d", estimate.KeyCount, err, keyCount)
	}
	if len(partialCounts) < 3 || slices.Min(partialCounts) < keyCount*9/10 || slices.Max(partialCounts) > keyCount*11/10 {
		t.Fatalf("partial counts = %v, expected at least 3 within 10%% of %d", partialCounts, keyCount)
	}
}
