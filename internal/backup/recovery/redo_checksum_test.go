package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A run ends with every attempt decided, so the total needs no correction.
func TestChecksumIsZeroAfterACompleteRedo(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, seed)
				c.version = base.MaxClusterVersion
				checkRandomRedo(c)
				var total, highestSum record.Checksum
				for index, n := range c.nodes {
					startSlot, _ := base.GetSlotRange(base.ShardID(index+1), len(c.nodes))
					header, err := record.ReadHeader(n.records, startSlot)
					c.mustSucceed(err)
					total, highestSum = total+header.TransactionSum, max(highestSum, header.TransactionSum)
				}
				if total != 0 || highestSum == 0 {
					t.Errorf("total = %v with the highest sum %v, expected sums that cancel", total, highestSum)
				}
			})
		})
	}
}
