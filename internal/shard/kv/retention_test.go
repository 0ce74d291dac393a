package kv

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestIDsAreFoundInEveryLiveBucketAndRetiredWithTheirs(t *testing.T) {
	p := newReplicaPair(t)
	p.act("committed", 1, ActionExecute, "INCRBY a 1")
	p.act("", 2, ActionStage, "")
	p.apply(Advance{EndMillis: 0, NextIntervalMillis: 100, NextBucket: 7}.Encode())
	p.apply(Advance{EndMillis: 0, NextIntervalMillis: 100, NextBucket: 8}.Encode()) // A repeated command changes nothing.
	finalization := newTestAction(2, ActionFinalize, "")
	finalization.Outcome = record.OutcomeCommitted
	p.expectResult("", p.applyAction(finalization))
	p.apply(Advance{EndMillis: 100, NextIntervalMillis: 100, NextBucket: 9}.Encode())
	p.apply(Retirement{ClosedByMillis: -1}.Encode())
	p.act("committed 1", 1, ActionExecute, "INCRBY a 1")

	p.apply(Retirement{ClosedByMillis: 99}.Encode())
	if _, isStored := p.records[string(record.AppendTransactionKey(nil, formatTestID(1)))]; isStored {
		t.Error("the record of a retired bucket is still stored")
	}
	p.act("committed", 1, ActionExecute, "INCRBY a 1")
	p.act("committed 2", 2, ActionExecute, "INCRBY a 1") // Its retention counts from its outcome.
	p.apply(Retirement{ClosedByMillis: 100}.Encode())
	p.act("committed", 2, ActionExecute, "INCRBY a 1")
}
