package txn

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The protocol itself is tested by the ledger of internal/tooling/simulator and by test/transactions.

func visitMessages(packet []byte, visit func(*message)) error {
	return new(messageWindow).decodePacket(packet, func(*message) {}, visit)
}

func FuzzPacket(f *testing.F) {
	operations := kv.AppendTransactionOperation(nil, &kv.Operation{Code: kv.CodeIncrement, Key: []byte("a"), Integer: 1}, 0)
	for kind := messagePrepare; kind < messageKindLimit; kind++ {
		sent := message{kind: kind, group: base.NewGroupID(1, 2), key: kv.NewAttemptKey([]byte("id"), record.Attempt{Term: 3, Sequence: 4}, 5), id: []byte("id"), operations: operations}
		f.Add(appendMessage([]byte{packetVersion}, &sent))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		_ = visitMessages(packet, func(first *message) {
			encoded, count := appendMessage([]byte{packetVersion}, first), 0
			err := visitMessages(encoded, func(second *message) {
				if bytes.Equal(appendMessage([]byte{packetVersion}, second), encoded) {
					count++
				}
			})
			if err != nil || count != 1 {
				t.Errorf("message %+v decodes to %d equal ones with the error %v, expected 1", first, count, err)
			}
		})
	})
}

// Release 0.1 stored this digest for the same operations, and a resend after the upgrade must match it.
func TestDigestIsStable(t *testing.T) {
	operations := []kv.Operation{
		{Code: kv.CodeSet, Key: []byte("a"), Value: []byte("v")}, {Code: kv.CodeDeleteIf, Key: []byte("b")}, {Code: kv.CodeIncrement, Key: []byte("c"), Integer: -1},
		{Code: kv.CodeIfEqual, Key: []byte("d"), Value: []byte("w")}, {Code: kv.CodeIfAbsent, Key: []byte("e")}, {Code: kv.CodeIfAtLeast, Key: []byte("f"), Integer: 1},
	}
	hash := sha256.Sum256([]byte("\x01\x00\x01a\x01v\x00\x02\x01\x01b\x00\x00\x03\x02\x01c\x00\x01\x04\x03\x01d\x01w\x00\x05\x04\x01e\x00\x00\x06\x05\x01f\x00\x02"))
	if digest := NewTransaction(base.NewGroupID(1, 1), 3, []byte("id"), operations).digest; digest != record.Digest(hash[:16]) {
		t.Errorf("digest = %x, expected %x", digest, hash[:16])
	}
}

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
