package transfer

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/network/transport"
)

func TestReceiverThatHasNotCheckedItsHistoryGetsTheCompleteState(t *testing.T) {
	services := startServices(t, 10_000_000)
	changeKeys(t, services[0], 1, 0, 1)
	changeKeys(t, services[0], 2, 0, 1)
	requested, legacyMethod := selection{testGroup, 1}, transport.Method[selection, estimate]{Name: estimateMethod.Name}
	legacy, err := legacyMethod.Call(t.Context(), services[1].Transport, 1, requested)
	requireNoError(t, err)
	checked, err := estimateMethod.Call(t.Context(), services[1].Transport, 1, estimateRequest{requested, true})
	requireNoError(t, err)
	if legacy.Selection.AfterIndex != 0 || checked.Selection != requested {
		t.Errorf("AfterIndex = %d for release 0.3.0 and %d after a check, expected 0 and 1", legacy.Selection.AfterIndex, checked.Selection.AfterIndex)
	}
}
