package frontend

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func newOrderedCall(code kv.Code, key string) *call {
	created := &call{kind: callOperation, slot: base.ComputeSlot([]byte(key)), isWrite: code.IsWrite()}
	created.request.Operations = []kv.Operation{{Code: code, Key: []byte(key)}}
	return created
}

func newOrderedTransaction(id, key string) *call {
	created := &call{kind: callTransaction, slot: base.ComputeSlot([]byte(id)), isWrite: true}
	created.transaction.ID, created.transaction.Steps = []byte(id), []kv.Operation{{Code: kv.CodeSet, Key: []byte(key)}}
	return created
}

func TestSuccessorsOfARead(t *testing.T) {
	for name, test := range map[string]struct {
		later                                 *call
		hasRead, hasWriteOfKey, hasSlotWriter bool
	}{
		"read":                 {newOrderedCall(kv.CodeGet, "{t}a"), true, false, false},
		"write":                {newOrderedCall(kv.CodeSet, "{t}a"), false, true, true},
		"write of another key": {newOrderedCall(kv.CodeSet, "{t}b"), false, false, true},
		"read of another slot": {newOrderedCall(kv.CodeGet, "a"), false, false, false},
		"refused write":        {&call{kind: callLocal, slot: base.ComputeSlot([]byte("t")), isWrite: true}, false, false, false},
		"key of a TXN":         {newOrderedTransaction("id", "{t}a"), false, true, true},
		"id of a TXN":          {newOrderedTransaction("{t}a", "a"), false, false, true},
		"TXN of other slots":   {newOrderedTransaction("id", "a"), false, false, false},
	} {
		c, read := &connection{server: &Server{}}, newOrderedCall(kv.CodeGet, "{t}a")
		c.pipeline.initialize(c)
		for _, added := range []*call{read, test.later} {
			c.order.orderCall(added, &c.pipeline)
			c.pipeline.add(added)
		}
		test.later.isFinished = true
		hasRead, hasWriteOfKey := read.FindSuccessors(read.request.Operations)
		_, hasSlotWriter := read.FindSuccessors(nil)
		if hasRead != test.hasRead || hasWriteOfKey != test.hasWriteOfKey || hasSlotWriter != test.hasSlotWriter {
			t.Errorf("%s: successors = %t, %t, %t, expected %t, %t, %t", name, hasRead, hasWriteOfKey, hasSlotWriter, test.hasRead, test.hasWriteOfKey, test.hasSlotWriter)
		}
	}
}
