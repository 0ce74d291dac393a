package frontend

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestSuccessorsOfAReadAreTheLaterCallsInItsSlot(t *testing.T) {
	const slot, otherSlot = base.Slot(1), base.Slot(2)
	for name, test := range map[string]struct {
		later             *call
		hasRead, hasWrite bool
	}{
		"read":                {&call{kind: callOperation, slot: slot}, true, false},
		"write":               {&call{kind: callOperation, slot: slot, isWrite: true}, false, true},
		"EXEC":                {&call{kind: callExec, slot: slot, isWrite: true}, false, true},
		"write of other slot": {&call{kind: callOperation, slot: otherSlot, isWrite: true}, false, false},
		"refused write":       {&call{kind: callLocal, slot: slot, isWrite: true}, false, false},
		"key of a TXN":        {&call{kind: callTransaction, slot: otherSlot, isWrite: true, keyUses: []keyUse{{hasSlot: true, slot: slot}}}, false, true},
		"id of a TXN":         {&call{kind: callTransaction, slot: slot, isWrite: true}, false, true},
	} {
		var p pipeline
		p.initialize(&connection{server: &Server{}})
		read := &call{kind: callOperation, slot: slot}
		p.add(&call{kind: callOperation, slot: slot, isWrite: true})
		p.add(read)
		p.add(test.later)
		test.later.isFinished = true
		if hasRead, hasWrite := read.FindSuccessors(); hasRead != test.hasRead || hasWrite != test.hasWrite {
			t.Errorf("%s: successors = %t, %t, expected %t, %t", name, hasRead, hasWrite, test.hasRead, test.hasWrite)
		}
	}
}
