package kv

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestLargestIntentFitsInARecord(t *testing.T) {
	const valueCount = maxRequestOutputBytes / MaxValueBytes
	const keyBytes = (maxEffectBytes - maxRequestOutputBytes) / MaxStepCount
	value := make([]byte, MaxValueBytes)
	for length, expected := range map[int]string{keyBytes: "prepared", keyBytes + 1: string(replyOutputTooLarge.Bytes)} {
		p, id := newReplicaPair(t), make([]byte, MaxKeyBytes)
		action := &Action{Kind: ActionPrepare, ID: id, Key: NewAttemptKey(id, record.Attempt{}, 1)}
		for position := range MaxStepCount {
			operation := Operation{Code: CodeIncrement, Key: fmt.Appendf(nil, "%0*d", length, position), Integer: 1 << 62}
			if position < valueCount {
				operation = Operation{Code: CodeSet, Key: operation.Key, Value: value}
			}
			action.Operations = AppendTransactionOperation(action.Operations, &operation, position)
		}
		p.expectResult(expected, p.applyAction(action))
		for _, data := range p.records {
			if len(data) > base.MaxRecordValueBytes {
				t.Errorf("a record has %d bytes, expected at most %d", len(data), base.MaxRecordValueBytes)
			}
		}
	}
}

func TestLongDueKeysAreDeletedInSmallCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 64
		h := newTestHost(t)
		for number := range keyCount {
			h.expect("OK", newSet(fmt.Sprint(number, strings.Repeat("k", 16000)), "v", FlagExpireAfter, 1000))
		}
		time.Sleep(1200 * time.Millisecond)
		dueKeys, _, err := h.stored.ListDueKeys(time.Now().UnixMilli(), keyCount)
		if commandCount := h.proposalCount.Load() - keyCount; err != nil || len(dueKeys) > 0 || commandCount < keyCount/4 {
			t.Errorf("%d keys remain after %d commands (error %v), expected none after at least %d", len(dueKeys), commandCount, err, keyCount/4)
		}
	})
}

func TestExpiryInThePastNeedsNoDiskSpace(t *testing.T) {
	for _, test := range []struct {
		operation Operation
		expected  bool
	}{
		{Operation{Code: CodeExpire, Flags: FlagExpireAfter}, false},
		{Operation{Code: CodeExpire, Flags: FlagExpireAfter, Integer: 1}, true},
		{Operation{Code: CodeGetExpire, Flags: FlagExpireAt, Integer: 1000}, false},
		{Operation{Code: CodeExpire, Flags: FlagExpireAt, Integer: 1001}, true},
		{Operation{Code: CodeGetExpire, Flags: FlagPersist}, true},
	} {
		if actual := needsDiskSpace(test.operation, 1000); actual != test.expected {
			t.Errorf("needsDiskSpace(%+v) = %t, expected %t", test.operation, actual, test.expected)
		}
	}
}
