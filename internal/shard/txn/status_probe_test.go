package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestStatusProbeAgreesWithReadsOfEveryShard(t *testing.T) {
	answerCounts := map[bool]int{}
	for seed := range uint64(200) {
		c := newTestCluster(t, seed, 3)
		c.prefersLinear = seed%2 == 0
		home, first, second := c.nodes[0], c.nodes[seed/2%2].findKey(), c.nodes[2].findKey()
		id := []byte(home.findKey())
		countVisibleKeys := func() int64 { return min(c.getBalance(first), 1) + min(c.getBalance(second), 1) }
		c.credit(string(id), first, second)
		for probeCount := 0; c.runRandomEvent(); {
			staged, err := home.machine.ReadTransaction(id)
			c.mustSucceed(err)
			if staged.Outcome != record.OutcomeStaged || probeCount == 20 {
				continue
			}
			probeCount++
			initialCount := countVisibleKeys()
			attempt := kv.Pending{Key: kv.NewAttemptKey(id, staged.Attempt, staged.Coordinator), ID: id, Sequence: kv.StatusProbeSequence}
			home.core.Probe(home.machine.GetGroup(), []kv.Pending{attempt}, func(hasCommit bool, err error) {
				answerCounts[hasCommit]++
				if err != nil || hasCommit && countVisibleKeys() < 2 || !hasCommit && initialCount > 0 {
					t.Fatalf("seed %d: probe = %t, %v with %d visible keys before it and %d after it", seed, hasCommit, err, initialCount, countVisibleKeys())
				}
			})
			home.core.Flush()
		}
	}
	if answerCounts[true] == 0 || answerCounts[false] == 0 {
		t.Errorf("answer counts = %v, expected both answers", answerCounts)
	}
}
