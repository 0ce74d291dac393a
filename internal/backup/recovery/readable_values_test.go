package recovery

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// damagedScanner has one block for each of its sorted keys. A scan ends at a block of damagedIndexes.
type damagedScanner struct {
	failingScanner
	keys           [][]byte
	damagedIndexes []int
}

func (d damagedScanner) scanKeys(keys func(func(int, []byte) bool), lower, upper []byte, visit func(key, value []byte) bool) error {
	for index, key := range keys {
		if bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) >= 0 {
			continue
		} else if slices.Contains(d.damagedIndexes, index) {
			return base.ErrCorrupt
		} else if !visit(key, nil) {
			break
		}
	}
	return nil
}

func (d damagedScanner) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return d.scanKeys(slices.All(d.keys), lower, upper, visit)
}

func (d damagedScanner) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return d.scanKeys(slices.Backward(d.keys), lower, upper, visit)
}

func TestKnownIssueDumpOmitsTheIntactKeysBetweenTwoDamagedBlocks(t *testing.T) {
	const keyCount = 10
	countOmittedKeys := func(damagedIndexes ...int) int {
		scanner, intactCount := damagedScanner{damagedIndexes: damagedIndexes}, keyCount-len(damagedIndexes)
		for index := range keyCount {
			scanner.keys = append(scanner.keys, record.AppendKey(nil, 0, record.KindValue, fmt.Append(nil, "key", index)))
		}
		if err := scanReadableValues(t.Context(), scanner, 0, 1, func(_, _ []byte) { intactCount-- }); err != nil {
			t.Fatal(err)
		}
		return intactCount
	}
	if count := countOmittedKeys(1); count != 0 {
		t.Fatalf("%d intact keys are omitted beside one damaged block, expected 0", count)
	}
	var violation error
	if count := countOmittedKeys(1, 8); count != 0 {
		violation = fmt.Errorf("%d intact keys are omitted", count)
	}
	testkit.ExpectFailure(t, violation, "^6 intact keys are omitted$")
}
