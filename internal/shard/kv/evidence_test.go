package kv

import (
	"math"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestEvidenceOverItsLimitIsRetiredOldestFirst(t *testing.T) {
	p, writer := newReplicaPair(t), discardingRecords{}
	apply := func(data []byte) {
		p.index++
		if _, err := p.leader.Apply(writer, multiraft.Command{Data: data, Index: p.index, Term: 1}); err != nil {
			t.Fatal(err)
		}
		p.leader.Publish()
	}
	action, writtenBytes := newTestAction(1, ActionWrite, "SET k v"), 0
	action.ID = []byte("{t1}" + strings.Repeat("i", MaxKeyBytes-4))
	for ; p.replica.GetRetentionState().Excess == nil && writtenBytes < 1<<30; writtenBytes += MaxKeyBytes {
		action.Key.Sequence++
		command := AppendAction(nil, action)
		SetActionsTime(command, int64(p.index+1))
		apply(command)
	}
	if writtenBytes < 512<<20 || writtenBytes > 576<<20 {
		t.Fatalf("evidence was over its limit at %d MiB, expected 512 to 576", writtenBytes>>20)
	}
	apply(p.replica.GetRetentionState().Excess.Encode())
	state := p.replica.GetRetentionState()
	retiredCount := int64(state.Header.EvidenceStartSequence >> record.SequenceShift)
	if state.Excess != nil || math.Round(float64(p.index)/float64(retiredCount)) != evidenceSlackDivisor+1 || state.Header.EvidenceStartMillis != retiredCount+1 {
		t.Errorf("state after %d entries = %+v, expected the first ninth to be retired, with its end time", p.index, state)
	}
}
