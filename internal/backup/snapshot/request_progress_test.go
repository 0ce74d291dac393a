package snapshot

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

func TestRequestProgressesOnlyBeyondItsFurthestStepOrByte(t *testing.T) {
	var furthest requestProgress
	for index, step := range []struct {
		attempt    catalog.Attempt
		isProgress bool
	}{
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhasePrepare}, true},
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhasePrepare}, false},
		{catalog.Attempt{State: catalog.StateFailed, Phase: barrier.PhaseValidate}, true},
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhasePrepare}, false},
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhaseValidate}, false},
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhaseExport}, true},
		{catalog.Attempt{State: catalog.StateFailed, Phase: barrier.PhaseExport, ProcessedBytes: 2}, true},
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhaseExport, ProcessedBytes: 1}, false},
		{catalog.Attempt{State: catalog.StateRunning, Phase: barrier.PhaseCommit}, true},
		{catalog.Attempt{State: catalog.StateCommitting, Phase: barrier.PhaseCommit}, true},
		{catalog.Attempt{State: catalog.StateCommitting, Phase: barrier.PhaseCommit}, false},
	} {
		if isProgress := furthest.advance(catalog.Outcome{Attempts: []catalog.Attempt{step.attempt}}); isProgress != step.isProgress {
			t.Errorf("advance at index %d = %t, expected %t", index, isProgress, step.isProgress)
		}
	}
}
