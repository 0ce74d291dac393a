package snapshot

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

var orderedPhases = []barrier.Phase{barrier.PhasePrepare, barrier.PhaseAcquire, barrier.PhaseCut, barrier.PhaseValidate, barrier.PhaseExport, barrier.PhaseCommit}

// requestProgress is the furthest that any attempt of a request has got.
type requestProgress struct {
	// stepCount counts the phases that were reached, and the decision. On slow disks each takes seconds, and moves no bytes.
	stepCount                  int
	exportedBytes, mergedBytes int64
}

// advance reports whether outcome has got further than all earlier ones.
func (p *requestProgress) advance(outcome catalog.Outcome) bool {
	previous := *p
	for _, attempt := range outcome.Attempts {
		p.stepCount, p.exportedBytes = max(p.stepCount, slices.Index(orderedPhases, attempt.Phase)+1), max(p.exportedBytes, attempt.ProcessedBytes)
		if attempt.State == catalog.StateCommitting {
			p.stepCount = len(orderedPhases) + 1
		}
	}
	if outcome.CatchUp != nil {
		p.mergedBytes = max(p.mergedBytes, outcome.CatchUp.ProcessedBytes)
	}
	return *p != previous
}
