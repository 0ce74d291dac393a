package kv

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestRecordAgesOnlyByIntervalsThatBeginAfterIt(t *testing.T) {
	p := newReplicaPair(t)
	p.apply(encodeAdvanceCommand(0, 100))
	recorded, err := record.DecodeTransaction(p.apply(encodeTestPrepare(1, PrepareAndCommit, 0, "SET a 1")).Payload)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ endMillis, expectedAgeMillis int64 }{{100, 0}, {100, 0}, {0, 0}, {130, 30}, {160, 60}} {
		p.apply(encodeAdvanceCommand(test.endMillis, 30))
		if age := p.leader.header.Retention.GetAgeMillis(&recorded, testGroup.Generation()); age != test.expectedAgeMillis {
			t.Fatalf("age after the interval that ends at %d = %d, expected %d", test.endMillis, age, test.expectedAgeMillis)
		}
	}
	restored := record.RetentionClock{NowMillis: 7, NextMillis: 14}
	if age := restored.GetAgeMillis(&recorded, testGroup.Generation()+1); age != restored.NowMillis {
		t.Errorf("age in a restored shard = %d, expected %d", age, restored.NowMillis)
	}
}

func TestRetentionClockAdvancesOnlyWithRecordsAndAfterItsInterval(t *testing.T) {
	h := newTestHost(t)
	advance := func(expectedProposalCount int64) {
		t.Helper()
		before := h.proposalCount.Load()
		if err := h.AdvanceRetentionClock(testGroup, time.Hour); err != nil || h.proposalCount.Load()-before != expectedProposalCount {
			t.Fatalf("error = %v after %d proposals, expected %d proposals", err, h.proposalCount.Load()-before, expectedProposalCount)
		}
	}
	advance(0)
	if _, err := h.Execute(testGroup, encodeTestPrepare(1, PrepareAndCommit, 0, "SET a 1")); err != nil {
		t.Fatal(err)
	}
	advance(1)
	advance(0)
}
