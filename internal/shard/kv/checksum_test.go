package kv

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// reformedSequence is that of an attempt after a recovery of its home.
const reformedSequence = 100

// newCountedAction returns an action of the counted attempt with sequence. All have the same id.
func newCountedAction(sequence uint64, kind ActionKind, text string) *Action {
	action := newTestAction(1, kind, text)
	action.Key.Sequence = record.CountedFlag | sequence
	if sequence == reformedSequence {
		action.Key.Term += ReformedTermGap
	}
	return action
}

func computeTestTerm(sequence uint64) record.Checksum {
	key := newCountedAction(sequence, ActionCommit, "").Key
	return record.ComputeTerm(key.Slot, key.GetAttempt(testGroup), 0)
}

func (p *replicaPair) expectSum(expected record.Checksum) {
	p.t.Helper()
	if header, err := record.ReadHeader(p.records, 0); err != nil || header.TransactionSum != expected {
		p.t.Fatalf("stored sum = %v with error %v, expected %v", header.TransactionSum, err, expected)
	}
}

func (p *replicaPair) redoCountedAttempt(kind RedoKind, sequence uint64, text string, replaced AttemptKey) {
	p.t.Helper()
	action := newCountedAction(sequence, ActionWrite, text)
	set := record.WriteSet{TimeMicros: p.timeMillis * 1000, Parts: []record.WriteSetPart{{Shard: 1, Writes: action.Operations}}}
	copy(set.Digest[:], text)
	command := EncodeRedoCommand([]RedoStep{{Kind: kind, Key: action.Key, ID: action.ID, WriteSet: record.AppendWriteSet(nil, &set), Replaced: replaced}})
	SetActionsTime(command, p.timeMillis)
	p.apply(command)
}

func TestUncountedAttemptLeavesTheSumAtZero(t *testing.T) {
	p := newReplicaPair(t)
	p.act("committed", 1, ActionWrite, "INCRBY a 1")
	p.expectSum(0)
	p.applyAction(newCountedAction(2, ActionWrite, "INCRBY a 1"))
	p.expectSum(computeTestTerm(2))
}

func TestRedoCountsOnlyTheWritesThatItAppliesOrReverts(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("text", "x", 0, 0))
	p.redoCountedAttempt(RedoWrite, 1, "INCRBY text 1", AttemptKey{})
	p.expectSum(0)
	for range 2 {
		p.redoCountedAttempt(RedoWrite, 2, "INCRBY a 1", AttemptKey{})
		p.expectSum(computeTestTerm(2))
	}
	p.redoCountedAttempt(RedoWrite, 3, "INCRBY a 1", newCountedAction(2, ActionWrite, "").Key)
	p.expectSum(computeTestTerm(3))
	for range 2 {
		p.redoCountedAttempt(RedoUndo, 3, "INCRBY a 1", AttemptKey{})
		p.expectSum(0)
	}
	p.redoCountedAttempt(RedoWrite, 4, "SET a 1", AttemptKey{})
	p.redoCountedAttempt(RedoUndo, 4, "SET a 1", AttemptKey{})
	p.expectSum(computeTestTerm(4))
}

func TestRedoneRecordReversesOnlyACommitThatARecoveryDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		sequence   uint64
		text       string
		isReversed bool
	}{
		"resent after a recovery":    {reformedSequence, "INCRBY a 1", true},
		"reused after the retention": {2, "INCRBY a 1", false},
		"other operations":           {reformedSequence, "INCRBY b 1", false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newReplicaPair(t)
			expected := -computeTestTerm(test.sequence)
			if !test.isReversed {
				expected -= computeTestTerm(1)
			}
			for range 2 {
				p.redoCountedAttempt(RedoRecord, 1, "INCRBY a 1", AttemptKey{})
				p.redoCountedAttempt(RedoRecord, test.sequence, test.text, AttemptKey{})
				p.expectSum(expected)
			}
		})
	}
}

func TestShareIsAddedOnce(t *testing.T) {
	p := newReplicaPair(t)
	p.apply(EncodeFenceCommand(1))
	for _, number := range []uint64{5, 5, 4} {
		if result := p.apply(EncodeShareCommand(number, 10)); result.Number != 5 {
			t.Errorf("result of number %d = %d, expected 5", number, result.Number)
		}
		p.expectSum(10)
	}
	p.apply(EncodeShareCommand(6, 1))
	p.expectSum(11)
}
