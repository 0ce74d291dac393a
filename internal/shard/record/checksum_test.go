package record

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// docs/snapshot-format.md has the same example.
func TestTermIsAStoredFormat(t *testing.T) {
	const expected = "a92a272ed83dabf5"
	if term := ComputeTerm(100, Attempt{Generation: 1, Term: 2, Sequence: CountedFlag + 3}, 8192); term.String() != expected {
		t.Errorf("term = %v, expected %s", term, expected)
	}
}

func TestSharesAddUpToTheTotalAndNoneIsZero(t *testing.T) {
	for _, shardCount := range []int{1, 2, 7, base.SlotCount} {
		for _, expected := range []Checksum{0, UnknownTotal, 1 << 63} {
			var total Checksum
			for index := range shardCount {
				share := ComputeShare(expected, 5, base.ShardID(index+1), shardCount)
				if share == 0 && shardCount > 1 {
					t.Errorf("the share of shard %d of %d is 0", index+1, shardCount)
				}
				total += share
			}
			if total != expected {
				t.Errorf("total of %d shares = %v, expected %v", shardCount, total, expected)
			}
		}
	}
}
