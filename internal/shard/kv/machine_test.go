package kv

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestCommandsReplyAsValkeyDoes(t *testing.T) {
	p := newReplicaPair(t)
	compare := func(operation Operation, flags Flags, comparison string) Operation {
		operation.Flags, operation.Comparison = flags, []byte(comparison)
		return operation
	}
	getRange := func(start, end int64) Operation {
		return Operation{Code: CodeGetRange, Key: []byte("a"), Integer: start, End: end}
	}
	p.expect("nil none 0 -2", newGet("a"), newOperation(CodeType, "a"), newOperation(CodeLength, "a"), newOperation(CodeTTL, "a"))
	p.expect("nil OK nil", newSet("a", "x", FlagIfPresent, 0), newSet("a", "1", FlagIfAbsent, 0), newSet("a", "x", FlagIfAbsent, 0))
	p.expect("nil 1 2", compare(newSet("a", "x", 0, 0), FlagIfEqual, "2"), compare(newSet("a", "2", 0, 0), FlagIfEqual|FlagGet, "1"), newGet("a"))
	p.expect("5 2abcd", Operation{Code: CodeAppend, Key: []byte("a"), Value: []byte("abcd")}, newGet("a"))
	p.expect("2abcd bc  2 ", getRange(0, -1), getRange(-3, 3), getRange(3, 1), getRange(-100, -50), getRange(-1, -2))
	p.expect("ERR value is not an integer or out of range 2abcd", newIncrement("a", 1), newOperation(CodeGetDelete, "a"))
	p.expect("9223372036854775807 ERR increment or decrement would overflow 9223372036854775807", newIncrement("a", math.MaxInt64), newIncrement("a", 1), newGet("a"))
	p.expect("0 OK [nil 2 3]", newMultiKey(CodeMultiSetIfAbsent, "z 1 a 1"), newMultiKey(CodeMultiSet, "b 1 c 3 b 2"), newMultiKey(CodeMultiGet, "z b c"))
	p.expect("0 1", compare(newOperation(CodeDeleteIf, "b"), FlagIfEqual, "1"), compare(newOperation(CodeDeleteIf, "b"), FlagIfNotEqual, "1"))
	p.expect("3 2 0", newMultiKey(CodeExists, "a a b c"), newMultiKey(CodeDelete, "a a b c"), newMultiKey(CodeExists, "a c"))
	p.expect("OK  string", newSet("", "", 0, 0), newGet(""), newOperation(CodeType, ""))
}

func TestLimitsApplyNothing(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", strings.Repeat("v", MaxValueBytes), 0, 0))
	p.expect(string(replyValueTooLarge.Bytes)+" 4194304", Operation{Code: CodeAppend, Key: []byte("a"), Value: []byte("v")}, newOperation(CodeLength, "a"))
	p.expect(string(replyTooLarge.Bytes), newMultiKey(CodeMultiGet, strings.Repeat("a ", MaxReplyBytes/MaxValueBytes+1)))
}

func TestRequestThatWouldWriteTooMuchAppliesNothing(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", strings.Repeat("v", 3<<20), 0, 0))
	appends := slices.Repeat([]Operation{{Code: CodeAppend, Key: []byte("a"), Value: []byte("v")}}, 1000)
	p.expect("too large", appends...)
	p.apply(AppendOperationsCommand(nil, 0, appends[:10], nil))
	p.expect(strconv.Itoa(3<<20+10), newOperation(CodeLength, "a"))
}

func TestRequestsPastTheOutputLimitOfAnEntryRunInLaterEntries(t *testing.T) {
	const requestCount, valueBytes = 10, 3 << 20
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", strings.Repeat("v", valueBytes), 0, 0))
	var results []Result
	applyEntry := func(commands ...[]byte) {
		p.index, p.events = p.index+1, Events{}
		for _, command := range commands {
			reply, _ := p.leader.Apply(p.records, multiraft.Command{Data: command, Index: p.index, NeedsReply: true})
			if result, _ := DecodeResult(reply); len(result.Payload) > 0 {
				results = append(results, result)
			}
		}
		p.leader.Publish()
		for _, resumed := range p.events.Resumed {
			results = append(results, resumed.Result)
		}
		if p.leader.exec.entryOutputBytes > maxEntryOutputBytes+MaxValueBytes {
			t.Fatalf("entry %d wrote %d bytes", p.index, p.leader.exec.entryOutputBytes)
		}
	}
	applyEntry(slices.Repeat([][]byte{AppendOperationsCommand(nil, 0, []Operation{{Code: CodeAppend, Key: []byte("a"), Value: []byte("v")}}, nil)}, requestCount)...)
	for p.events.NeedsResume {
		applyEntry(EncodeResumeCommand())
	}
	if len(results) != requestCount {
		t.Fatalf("results = %d, expected %d", len(results), requestCount)
	}
	for index, result := range results {
		p.expectResult(strconv.Itoa(valueBytes+index+1), result)
	}
}

func TestExpiryOptions(t *testing.T) {
	p := newReplicaPair(t)
	expire := func(flags Flags, millis int64) Operation {
		return Operation{Code: CodeExpire, Key: []byte("a"), Flags: flags | FlagExpireAfter, Integer: millis}
	}
	getTTL := newOperation(CodeTTLMillis, "a")
	p.expect("OK 1500 2", newSet("a", "1", FlagExpireAfter, 1500), getTTL, newOperation(CodeTTL, "a"))
	p.expect("2 OK 1500 OK -1", newIncrement("a", 1), newSet("a", "1", FlagKeepExpiry, 0), getTTL, newSet("a", "1", 0, 0), getTTL)
	p.expect("0 0 1 0 0 1 20", expire(FlagIfPresent, 5), expire(FlagIfLater, 5), expire(FlagIfEarlier, 10), expire(FlagIfAbsent, 5), expire(FlagIfEarlier, 10), expire(FlagIfLater, 20), getTTL)
	p.expect("1 0 1 -2", newOperation(CodePersist, "a"), newOperation(CodePersist, "a"), expire(0, -1), getTTL)
	p.expect("OK nil", newSet("a", "1", FlagExpireAt, 1), newGet("a"))
	p.expect("OK 1", newSet("a", "1", FlagExpireAfter, math.MaxInt64), newGet("a"))
}

func TestExpiredKeyStaysExpiredWhenTimeGoesBack(t *testing.T) {
	p := newReplicaPair(t)
	p.expect("OK", newSet("a", "1", FlagExpireAfter, 100))
	p.timeMillis += 100
	p.expect("nil", newGet("a"))
	p.timeMillis -= 3_600_000
	p.expect("nil 1", newGet("a"), newIncrement("a", 1))
}

func TestPlainSetAllocatesAndReadsNothing(t *testing.T) {
	machine := newReplicaPair(t).leader
	input := multiraft.Command{Data: AppendOperationsCommand(nil, 0, []Operation{newSet("key", "value", 0, 0)}, nil), NeedsReply: true}
	writer := &writeOnlyRecords{t: t}
	if count := testing.AllocsPerRun(100, func() { _, _ = machine.Apply(writer, input) }); count != 0 || writer.setCount != 101 {
		t.Errorf("allocations = %v and writes = %d, expected 0 and 101", count, writer.setCount)
	}
}

type writeOnlyRecords struct {
	testkit.MapStore
	t        *testing.T
	setCount int
}

func (r *writeOnlyRecords) Set(_, _ []byte) { r.setCount++ }

func (r *writeOnlyRecords) Get(key []byte) ([]byte, bool, error) {
	r.t.Errorf("unexpected read of %q", key)
	return nil, false, nil
}

func TestWaitingWriteIsNotOvertaken(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, "SET a 10")
	p.expectRead("nil", "a")
	p.expect("waiting", newIncrement("a", 1), newSet("b", "first", 0, 0))
	p.expect("waiting", newSet("b", "second", 0, 0))
	p.expect("waiting", newGet("b"))
	p.expect("OK", newSet("c", "free", 0, 0))
	p.act("waiting", 3, ActionExecute, "SET b third")
	p.commit(1)
	p.expectResumed("11 OK", "OK", "second", "committed")
	p.expectNothingPending()
}

func TestCancelledWriteIsNeverApplied(t *testing.T) {
	p := newReplicaPair(t)
	p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
	waiting := p.apply(AppendOperationsCommand(nil, 0, []Operation{newMultiKey(CodeMultiSet, "a 5 b 5")}, nil))
	p.expect("waiting", newIncrement("b", 1))
	p.apply(encodeNumberCommand(commandCancel, waiting.Number))
	p.expectResumed("conflict", "1")
	p.abort(1)
	p.expect("nil", newGet("a"))
	p.expectNothingPending()
}

func TestWatchSeesEveryChange(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*replicaPair)
		expected string
	}{
		"other key":       {func(p *replicaPair) { p.expect("OK 1", newSet("b", "1", 0, 0), newMultiKey(CodeDelete, "b")) }, "OK"},
		"false condition": {func(p *replicaPair) { p.expect("nil", newSet("a", "1", FlagIfAbsent, 0)) }, "OK"},
		"same value":      {func(p *replicaPair) { p.expect("OK", newSet("a", "1", 0, 0)) }, "watch failed"},
		"set and deleted": {func(p *replicaPair) { p.expect("OK 1", newSet("z", "1", 0, 0), newMultiKey(CodeDelete, "z")) }, "watch failed"},
		"expired":         {func(p *replicaPair) { p.timeMillis += 100 }, "watch failed"},
		"transaction":     {func(p *replicaPair) { p.act("prepared", 1, ActionPrepare, "INCRBY a 1"); p.commit(1) }, "watch failed"},
		"new leader": {func(p *replicaPair) {
			p.apply(encodeNumberCommand(commandUnwatch, p.apply(encodeWatchCommand(p.timeMillis, 2, nil, watchOrigin{})).Number))
		}, "watch failed"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newReplicaPair(t)
			p.expect("OK", newSet("a", "1", FlagExpireAfter, 100))
			keys := [][]byte{[]byte("a"), []byte("z")}
			watched := Watch{sequence: p.apply(encodeWatchCommand(p.timeMillis, 1, keys, watchOrigin{})).Number, keys: keys}
			test.change(p)
			p.expectResult(test.expected, p.apply(AppendOperationsCommand(nil, p.timeMillis, []Operation{newSet("c", "1", 0, 0)}, []Watch{watched})))
			p.expectNothingPending()
		})
	}
}

func TestExecWaitsForAnIntentOnAWatchedKey(t *testing.T) {
	p := newReplicaPair(t)
	keys := [][]byte{[]byte("a")}
	watched := Watch{sequence: p.apply(encodeWatchCommand(0, 1, keys, watchOrigin{})).Number, keys: keys}
	p.act("prepared", 1, ActionPrepare, "SET a 1")
	p.expectResult("waiting", p.apply(AppendOperationsCommand(nil, 0, []Operation{newSet("b", "1", 0, 0)}, []Watch{watched})))
	p.commit(1)
	p.expectResumed("watch failed")
}

func TestFenceRefusesClientsAndIgnoresOldEpochs(t *testing.T) {
	p := newReplicaPair(t)
	fence := func(epoch uint64) Result { return p.apply(encodeNumberCommand(commandFence, epoch)) }
	if fence(1).Number != 0 {
		t.Error("an empty shard reports keys")
	}
	p.expect("fenced", newSet("a", "1", 0, 0))
	p.apply(encodeNumberCommand(commandUnfence, 1))
	p.expectResult("conflict", fence(1))
	p.act("prepared", 1, ActionPrepare, "SET a 1")
	p.expect("waiting", newSet("a", "2", 0, 0))
	if fence(2).Number != 1 {
		t.Error("a shard with an intent reports no keys")
	}
	p.expectResumed("fenced")
	p.commit(1)
	p.apply(encodeNumberCommand(commandUnfence, 1))
	p.act("fenced", 2, ActionPrepare, "SET b 1")
	if fence(2).Number != 1 {
		t.Error("a shard with a key reports no keys")
	}
	p.apply(encodeNumberCommand(commandUnfence, 2))
	p.expect("1", newGet("a"))
}

func FuzzApply(f *testing.F) {
	f.Add(AppendOperationsCommand(nil, 0, []Operation{newSet("a", "1", 0, 0)}, nil))
	f.Add(AppendOperationsCommand(nil, 5, []Operation{newSet("b", "1", FlagExpireAfter, 5), newMultiKey(CodeMultiSet, "a 1"), newGet("b")}, []Watch{{sequence: 1}}))
	for kind := ActionExecute; kind <= ActionRelease; kind++ {
		action := newTestAction(1+int(kind)%2, kind, "IFGE a 1 INCRBY a -1 SET b 1 PEXPIRE b 5")
		action.Outcome = record.OutcomeCommitted
		f.Add(AppendAction(nil, action))
	}
	for kind := RedoCommit; kind <= RedoSeal; kind++ {
		action := newTestAction(1+int(kind)%2, ActionWrite, "INCRBY a -1 SET b 1 PEXPIRE b 5")
		writeSet := record.AppendWriteSet(nil, &record.WriteSet{Parts: []record.WriteSetPart{{Shard: 1, Writes: action.Operations}}})
		f.Add(EncodeRedoCommand([]RedoStep{{Kind: kind, Key: action.Key, ID: action.ID, WriteSet: writeSet}}))
	}
	f.Add(Advance{NextBucket: 1}.Encode())
	f.Add(Retirement{EvidenceStartSequence: 1}.Encode())
	f.Add(encodeWatchCommand(1, 1, [][]byte{[]byte("a")}, watchOrigin{}))
	f.Add(encodeReclaimCommand(math.MaxInt64, [][]byte{[]byte("a")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := DecodeResult(data); err == nil {
			_, _ = DecodeReplies(nil, result.Payload)
		}
		if _, err := newReplicaPair(t).leader.Apply(testkit.MapStore{}, multiraft.Command{Data: data}); err != nil || data[0] != commandVersion {
			return
		}
		p := newReplicaPair(t)
		p.expect("OK", newSet("a", "1", FlagExpireAfter, 100))
		p.act("prepared", 1, ActionPrepare, "INCRBY a 1")
		p.apply(data)
		p.commit(1)
		p.apply(data)
	})
}
