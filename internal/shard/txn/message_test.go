package txn

import (
	"bytes"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The protocol itself is tested by the ledger of internal/tooling/simulator and by test/transactions.

func FuzzPacket(f *testing.F) {
	group, key := base.NewGroupID(1, 2), kv.AttemptKey{Slot: 3, Attempt: record.Attempt{Generation: 1, Term: 4, Sequence: 5}}
	steps := kv.AppendTransactionOperation(nil, &kv.Operation{Code: kv.CodeSet, Key: []byte("a")}, 0)
	for _, seed := range []message{
		{kind: messagePrepare, group: group, job: key, mode: kv.PrepareWait, id: []byte("id"), steps: steps, isBroadcast: true},
		{kind: messageResolve, group: group, target: key, committedSequence: 6},
		{kind: messageRecover, group: group, target: key, id: []byte("id"), participant: group},
		{kind: messagePrepared, group: group, job: key, result: kv.Result{Status: kv.StatusFailed, Payload: []byte("ERR")}},
	} {
		packet := appendMessage([]byte{packetVersion}, &seed)
		if encoded, err := recodePacket(packet); err != nil || !bytes.Equal(encoded, packet) {
			f.Errorf("message of kind %d = %x, %v after decoding, expected %x", seed.kind, encoded, err, packet)
		}
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		first, _ := recodePacket(packet)
		if second, err := recodePacket(first); err != nil || !bytes.Equal(first, second) {
			t.Errorf("second encoding = %x, %v, expected %x", second, err, first)
		}
	})
}

func recodePacket(packet []byte) (encoded []byte, err error) {
	encoded = []byte{packetVersion}
	err = decodePacket(packet, func(received *message) { encoded = appendMessage(encoded, received) })
	return encoded, err
}

// A restore changes the shard count, and a resend after it must still match its record.
func TestDigestDependsOnTheOperationsOnly(t *testing.T) {
	steps := []kv.Operation{{Code: kv.CodeIncrement, Key: []byte("a"), Integer: -1}, {Code: kv.CodeIncrement, Key: []byte("b"), Integer: 1}}
	expected := NewTransaction(base.NewGroupID(1, 1), 1, []byte("id"), steps).digest
	if actual := NewTransaction(base.NewGroupID(2, 9), 360, []byte("id"), steps).digest; actual != expected {
		t.Errorf("digest with 360 shards = %x, expected %x", actual, expected)
	}
	steps[1].Integer++
	if actual := NewTransaction(base.NewGroupID(1, 1), 1, []byte("id"), steps).digest; actual == expected {
		t.Errorf("digest of another delta = %x, expected a different one", actual)
	}
}
