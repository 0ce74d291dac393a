package kv

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

// Few hashes near the end of the table make long runs that wrap around.
func TestLockTableMatchesAMapWhileItGrowsAndShrinks(t *testing.T) {
	var table lockTable
	expected, random := map[int]*lock{}, rand.New(rand.NewPCG(1, 1))
	for step := range 200_000 {
		number, isGrowing := random.IntN(500), step/10_000%2 == 0
		key, hash := []byte(strconv.Itoa(number)), ^uint64(number%37*3)
		found := table.findHashed(hash, key)
		if found != expected[number] || table.count != len(expected) {
			t.Fatalf("step %d: key %s has lock %v of %d, expected %v of %d", step, key, found, table.count, expected[number], len(expected))
		}
		if found == nil && isGrowing {
			expected[number] = &lock{key: key, hash: hash}
			*table.insert(hash) = expected[number]
		} else if found != nil {
			delete(expected, number)
			table.removeLock(found)
		}
	}
	if table.count > 0 || len(table.slots) > maxSlotsPerElement {
		t.Errorf("the table ends with %d locks in %d slots", table.count, len(table.slots))
	}
}
