package record

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestGrantsOfOneAttemptShareTheirChecksumQueries(t *testing.T) {
	const participantCount = 100
	var states []*ShardState
	var slots []base.Slot
	var expectedSum Checksum
	for slot := range base.Slot(participantCount) {
		grant := countedGrant{id: []byte("id"), attempt: Attempt{Generation: 1, Term: 1, Sequence: 1}, slot: slot, isApplied: true}
		states, slots = append(states, &ShardState{countedGrants: []countedGrant{grant}}), append(slots, slot)
		expectedSum -= grant.computeTerm()
	}
	queryCount := 0
	sum, err := ComputeChecksum(states, func(queries []ChecksumQuery) ([]ChecksumAnswer, error) {
		queryCount += len(queries)
		return slices.Repeat([]ChecksumAnswer{{StagedSlots: slots, IsGranted: true}}, len(queries)), nil
	})
	if err != nil || sum != expectedSum || queryCount != participantCount+1 {
		t.Errorf("sum = %v, %v after %d queries, expected %v after %d", sum, err, queryCount, expectedSum, participantCount+1)
	}
}
