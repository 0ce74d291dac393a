package simulator

import (
	"strings"
	"testing"
)

// Only runs that have had no fault count, so the cut between the two writes is the only cause.
func TestLedgerCheckFailsForTwoPlainWrites(t *testing.T) {
	const seedCount = 100
	violationCount := 0
	for seed := range uint64(seedCount) {
		statistics, err := runWorkload(seed, nil, func(s *simulation) workload {
			ledger := newLedgerWorkload(s)
			ledger.isSplit = true
			return ledger
		})
		if err != nil && statistics.FaultCount == 0 && strings.Contains(err.Error(), "P7: the total of a snapshot") {
			violationCount++
		}
	}
	if t.Logf("%d of %d seeds have half a transfer in a snapshot before any fault", violationCount, seedCount); violationCount == 0 {
		t.Error("violation count = 0, expected a snapshot with half a transfer")
	}
}
