package kv

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestStandbyAppliesOnlyWholeStepsInOrder(t *testing.T) {
	p := newReplicaPair(t)
	first, abandoned, next := StandbyStep{1, 1}, StandbyStep{1, 2}, StandbyStep{2, 1}
	encodeSet := func(value string) ChangeChunk {
		return ChangeChunk{}.AppendRecord(record.AppendValueKey(nil, []byte("a")), record.AppendValue(nil, record.Value{Data: []byte(value)}))
	}
	for index, test := range []struct {
		command        StandbyCommand
		expectedStatus Status
	}{
		{StandbyCommand{Action: StandbyFence, Step: first}, StatusDone},
		{StandbyCommand{Action: StandbyBegin, Step: abandoned, BaseStep: first, WriterID: 1}, StatusDone},
		{StandbyCommand{Action: StandbyStore, Step: abandoned, WriterID: 1, Pass: 3, Chunk: encodeSet("abandoned")}, StatusDone},
		{StandbyCommand{Action: StandbyApply, Step: abandoned}, StatusOutOfOrder},
		// The next coordinator confirms the committed step.
		{StandbyCommand{Action: StandbyApply, Step: first}, StatusDone},
		{StandbyCommand{Action: StandbyBegin, Step: next, BaseStep: abandoned, WriterID: 2}, StatusOutOfOrder},
		{StandbyCommand{Action: StandbyBegin, Step: next, BaseStep: first, WriterID: 2}, StatusDone},
		{StandbyCommand{Action: StandbyEnd, Step: abandoned, WriterID: 1}, StatusConflict},
		{StandbyCommand{Action: StandbyEnd, Step: next, WriterID: 1}, StatusConflict},
		{StandbyCommand{Action: StandbyStore, Step: next, WriterID: 2, Pass: 1, Chunk: encodeSet("next")}, StatusDone},
		{StandbyCommand{Action: StandbyEnd, Step: next, WriterID: 2}, StatusDone},
		{StandbyCommand{Action: StandbyApply, Step: next}, StatusDone},
		{StandbyCommand{Action: StandbyUnfence, Step: abandoned}, StatusConflict},
	} {
		if status := p.apply(test.command.Encode()).Status; status != test.expectedStatus {
			t.Fatalf("status of command %d = %v, expected %v", index, status, test.expectedStatus)
		}
	}
	p.apply(EncodeUnfenceCommand(1)) // A restore that rolls back does not end the fence.
	p.expect("fenced", newSet("a", "client", 0, 0))
	p.apply(StandbyCommand{Action: StandbyUnfence, Step: StandbyStep{2, 2}}.Encode())
	p.expect("next", newGet("a"))
}

func TestCopyOfStandbyExpiresNothingBeforeItsFence(t *testing.T) {
	p := newReplicaPair(t)
	for _, records := range []testkit.MapStore{p.records, p.followerRecords} {
		records[string(record.AppendKey(nil, 0, record.KindHeader, nil))] = record.AppendHeader(nil, record.Header{IsFenced: true})
	}
	p.leader = p.openMachine(p.records)
	if status := p.apply(encodeReclaimCommand(p.timeMillis, nil)).Status; status != StatusFenced {
		t.Fatalf("status = %v, expected StatusFenced", status)
	}
}
