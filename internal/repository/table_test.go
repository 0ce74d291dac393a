package repository

import (
	"testing"
)

func TestCheckTableFindsDamageInAnyBlock(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(packlessDriver{store}, Options{}), "c", 1)
	cluster.decidedIndexes = make([]uint64, largeShardCount)
	cluster.publish(Change{Cut: buildLargeCut(cluster.random, 1, [2]uint64{0, 1})})
	table := cluster.head.Manifest.Tables[0]
	mustSucceed(t, cluster.target.CheckTable(t.Context(), table))
	stored := store.objects[table.getPiece().Pack.GetPath()]
	for _, offset := range []int{0, len(stored) / 2, len(stored) - 1} {
		stored[offset] ^= 1
		if err := cluster.target.CheckTable(t.Context(), table); !IsDamage(err) {
			t.Errorf("error with a changed byte at offset %d = %v, expected damage", offset, err)
		}
		stored[offset] ^= 1
	}
}
