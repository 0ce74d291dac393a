package record

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"testing"
)

var (
	exampleAttempt = Attempt{Generation: 1, Term: 2, Sequence: 3}
	exampleHeader  = Header{ClockMillis: 1000, HasExpiries: true, FenceEpoch: 7, ReclaimedAttempt: exampleAttempt, Retention: RetentionClock{4, 5}}
	exampleIntent  = Intent{ClockMillis: math.MaxInt64, ID: []byte("t"), Attempt: exampleAttempt, Participant: Participant{Slot: 4, Sequence: 5}, Effects: []Effect{
		{Kind: EffectSet, Key: []byte("a"), Value: Value{Data: []byte("v"), ExpiresAtMillis: 9}},
		{Kind: EffectIncrement, Key: []byte("b"), Credit: 1, Debit: -2, Minimum: 3, Maximum: math.MaxInt64},
		{Kind: EffectDelete, Key: []byte("c")},
	}}
	exampleTransaction = Transaction{
		IsLegacy: true, Outcome: OutcomeCommitted, Attempt: exampleAttempt, RetentionStartMillis: 6, Digest: Digest{0xff},
		Participants: []Participant{{Slot: 0, Sequence: 9}, {Slot: 4, Sequence: 5}}, Failure: []byte{},
	}
)

func checkEncoding[T any](t *testing.T, value T, encoded []byte, expectedHex string, decode func([]byte) (T, error)) {
	t.Helper()
	if actual := hex.EncodeToString(encoded); actual != expectedHex {
		t.Errorf("encoding of %T = %s, expected %s", value, actual, expectedHex)
	}
	if decoded, err := decode(encoded); err != nil || !reflect.DeepEqual(decoded, value) {
		t.Errorf("decoded = %+v, %v, expected %+v", decoded, err, value)
	}
}

// Existing snapshots hold these bytes, so a change needs a new version.
func TestEncodingsAreStable(t *testing.T) {
	value := Value{Data: []byte("v"), ExpiresAtMillis: 258}
	checkEncoding(t, value, AppendValue(nil, value), "01000000000000010276", DecodeValue)
	checkEncoding(t, exampleHeader, AppendHeader(nil, exampleHeader), "0101d00f07010203080a", DecodeHeader)
	checkEncoding(t, exampleIntent, AppendIntent(nil, &exampleIntent), "010174010203040503020161120176040162020306030163", DecodeIntent)
	checkEncoding(t, exampleTransaction, AppendTransaction(nil, &exampleTransaction),
		"01020102030c10ff000000000000000000000000000000020009040500", DecodeTransaction)
}

func TestRecoveryRuleCommitsOnlyTheRecordedIntent(t *testing.T) {
	if !IsCommitted(&exampleIntent, &exampleTransaction) {
		t.Error("the recorded intent is not committed")
	}
	if IsCommitted(&exampleIntent, nil) {
		t.Error("an intent without a record is committed")
	}
	for name, change := range map[string]func(*Intent, *Transaction){
		"aborted":           func(_ *Intent, transaction *Transaction) { transaction.Outcome = OutcomeAborted },
		"failed":            func(_ *Intent, transaction *Transaction) { transaction.Outcome = OutcomeFailed },
		"other attempt":     func(intent *Intent, _ *Transaction) { intent.Attempt.Sequence++ },
		"other generation":  func(intent *Intent, _ *Transaction) { intent.Attempt.Generation++ },
		"duplicate prepare": func(intent *Intent, _ *Transaction) { intent.Participant.Sequence = 9 },
	} {
		intent, transaction := exampleIntent, exampleTransaction
		if change(&intent, &transaction); IsCommitted(&intent, &transaction) {
			t.Errorf("%s: the intent is committed", name)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(AppendValueKey(nil, []byte("key")))
	f.Add(AppendHeader(nil, exampleHeader))
	f.Add(AppendIntent(nil, &exampleIntent))
	f.Add(AppendTransaction(nil, &exampleTransaction))
	f.Add(AppendWriteSet(nil, &WriteSet{TimeMicros: 1, Parts: []WriteSetPart{{Shard: 1, RecoveryTerm: 2, Writes: []byte("writes")}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if slot, kind, name, err := ParseKey(data); err == nil && !bytes.Equal(AppendKey(nil, slot, kind, name), data) {
			t.Errorf("key %x changes when it is encoded again", data)
		}
		checkRoundTrip(t, data, DecodeWriteSet, func(set WriteSet) []byte { return AppendWriteSet(nil, &set) })
		checkRoundTrip(t, data, DecodeValue, func(value Value) []byte { return AppendValue(nil, value) })
		checkRoundTrip(t, data, DecodeHeader, func(header Header) []byte { return AppendHeader(nil, header) })
		checkRoundTrip(t, data, DecodeIntent, func(intent Intent) []byte { return AppendIntent(nil, &intent) })
		checkRoundTrip(t, data, DecodeTransaction, func(transaction Transaction) []byte { return AppendTransaction(nil, &transaction) })
	})
}

func checkRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if first, err := decode(data); err == nil {
		if second, err := decode(encode(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("second decoding = %+v, %v, expected %+v", second, err, first)
		}
	}
}
