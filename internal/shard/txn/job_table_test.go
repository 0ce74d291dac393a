package txn

import (
	"math/rand/v2"
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestJobTableMatchesAMapWhenSequencesCollide(t *testing.T) {
	var table jobTable
	expected, random := map[kv.AttemptKey]*Transaction{}, rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		key := kv.AttemptKey{Sequence: random.Uint64N(3)*jobRingLength + random.Uint64N(2), Term: random.Uint64N(2)}
		if actual := table.findJob(key); actual != expected[key] {
			t.Fatalf("findJob(%+v) = %p, expected %p", key, actual, expected[key])
		}
		if random.IntN(2) == 0 {
			expected[key] = &Transaction{attempt: attempt{key: key}}
			table.addJob(expected[key])
		} else {
			delete(expected, key)
			table.removeJob(key)
		}
	}
}
