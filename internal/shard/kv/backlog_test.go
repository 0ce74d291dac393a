package kv

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

const backlogValueBytes, backlogAppendCount = 1 << 20, 12

// startBacklog returns APPENDs of one byte, of which the last ones wait only because of maxEntryOutputBytes. An
// aborted intent makes them run in one entry, as the commands of a pipeline do. Nothing proposes EncodeResumeCommand.
func (h *testHost) startBacklog() (waits []func() string) {
	h.expect("OK", newSet("a", strings.Repeat("x", backlogValueBytes), 0, 0))
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
	for range backlogAppendCount {
		waits = append(waits, h.start(Operation{Code: CodeAppend, Key: []byte("a"), Value: []byte("y")}))
	}
	h.mustExecute(encodeTestAction(1, ActionAbort, ""))
	return waits
}

func TestAppendsThatWaitOnlyForALaterEntryAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		waits := h.startBacklog()
		time.Sleep(backlogTimeout / 2)
		h.mustExecute(EncodeResumeCommand())
		for index, wait := range waits {
			if actual, expected := wait(), strconv.Itoa(backlogValueBytes+index+1); actual != expected {
				t.Errorf("result of APPEND %d = %q, expected %s", index, actual, expected)
			}
		}
	})
}

func TestLastingBacklogIsRefusedAsAnOverloadAndNeverApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		appliedCount := 0
		for index, wait := range h.startBacklog() {
			if actual := wait(); actual == strconv.Itoa(backlogValueBytes+appliedCount+1) {
				appliedCount++
			} else if actual != pace.ErrOverloaded.Error() {
				t.Errorf("result of APPEND %d = %q, expected the next length or %q", index, actual, pace.ErrOverloaded)
			}
		}
		if appliedCount == backlogAppendCount {
			t.Error("all APPENDs were applied, expected a refusal")
		}
		h.mustExecute(EncodeResumeCommand())
		h.expect(strconv.Itoa(backlogValueBytes+appliedCount), Operation{Code: CodeAppend, Key: []byte("a")})
	})
}

func TestWriteBehindAWaitingTransactionIsRefusedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
		h.mustExecute(encodeTestAction(2, ActionPrepare, "SET a 2 SET b 2"))
		startTime := time.Now()
		if h.expect(ErrConflict.Error(), newIncrement("b", 1)); time.Since(startTime) > 100*time.Millisecond {
			t.Errorf("the write was refused after %v, expected at most 100 ms", time.Since(startTime))
		}
	})
}
