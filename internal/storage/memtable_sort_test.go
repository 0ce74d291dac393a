package storage

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRadixSortMatchesTheComparisonOfKeys(t *testing.T) {
	parts := []string{"", "\x00", "\x00\x00\x00\x00\x00\x00\x00\x00", "\xff", "a", "b", "journal:{customer}", "journal:{customes}"}
	for seed := range uint64(200) {
		random, table := rand.New(rand.NewPCG(seed, 0)), &memtable{}
		var expected []orderItem
		for index := range random.Uint64N(2000) {
			var key []byte
			for range random.IntN(12) {
				key = append(key, parts[random.IntN(2+int(seed)%(len(parts)-1))]...)
			}
			table.openView() // Each write of a key then adds a version.
			if location := table.put(computeTag(key), key, nil, false, index); index >= seed {
				expected = append(expected, orderItem{abbreviateKey(key), location})
			}
		}
		slices.SortFunc(expected, table.chunks.compareItems)
		if actual := table.chunks.sortEntries(0, table.lastAddress, seed); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: sortEntries returned %d items that differ from the %d expected", seed, len(actual), len(expected))
		}
	}
}
