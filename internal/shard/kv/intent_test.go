package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestIntentsAreChargedUntilTheyEndOrTheirReplicaIsReplaced(t *testing.T) {
	h, account := newTestHost(t), memory.NewAccount(3<<20)
	h.config.IntentMemory = account
	expectCharge := func(expectedMebibytes int64, expectsMemory bool) {
		t.Helper()
		if usedBytes, hasMemory := account.GetUsedBytes(), h.HasIntentMemory(testGroup); usedBytes != expectedMebibytes<<20 || hasMemory != expectsMemory {
			t.Fatalf("charged bytes = %d and HasIntentMemory = %t, expected %d MiB and %t", usedBytes, hasMemory, expectedMebibytes, expectsMemory)
		}
	}
	for number := 1; number <= 3; number++ {
		h.mustExecute(encodeTestAction(number, ActionPrepare, fmt.Sprintf("SET %d %s", number, strings.Repeat("v", 1<<20))))
		expectCharge(int64(number), number < 3)
	}
	h.mustExecute(encodeTestAction(1, ActionCommit, ""))
	h.mustExecute(encodeTestAction(2, ActionAbort, ""))
	expectCharge(1, true)
	if _, err := h.OpenStateMachine(testGroup, testkit.MapStore{}); err != nil {
		t.Fatal(err)
	}
	expectCharge(0, true)
}
