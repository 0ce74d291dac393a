package catalog

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/repository"
)

// CutGate says whether the shards are in a state that a cut may capture.
type CutGate struct {
	// IsClosed is set while the shards of a standby may hold different cuts of its primary.
	IsClosed bool
	// SourceCut is that of repository.Manifest.
	SourceCut repository.Link
}

// CauseApplying means that the CutGate stayed closed for applyTimeout.
const CauseApplying barrier.Cause = "applying"

const applyTimeout = 10 * time.Second

// startBarrierBetweenCuts waits while a standby applies a cut of its primary.
func (r *attemptRunner) startBarrierBetweenCuts() {
	var gate CutGate
	if r.config.ReadCutGate != nil {
		gate = r.config.ReadCutGate()
	}
	switch {
	case !gate.IsClosed:
		r.sourceCut = gate.SourceCut
		r.startBarrier()
	case r.gateDeadline == 0:
		r.gateDeadline = r.now.Monotonic + applyTimeout
	case r.now.Monotonic >= r.gateDeadline:
		r.failAttempt(barrier.Failure{Cause: CauseApplying, Detail: "the shards of the standby do not all hold the same cut of the primary"})
	}
}

// IsCutting reports whether an attempt has passed the CutGate, and may still mark a shard.
func (m *Manager) IsCutting() bool {
	return m.attempts.step == stepBarrier && m.attempts.getAttempt().Phase != barrier.PhaseExport
}
