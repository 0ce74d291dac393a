package catalog

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// restoreCheckInterval is how often the manager looks for the end of a restore during which it has decided a cut.
const restoreCheckInterval = 100 * time.Millisecond

// ReplacedCuts is the cuts of Generation that were taken while a restore was replacing it.
type ReplacedCuts struct {
	Generation base.Generation `json:"generation"`
	repository.NumberRange
	// SafetyNumber is that of the safety snapshot among them, or 0.
	SafetyNumber uint64 `json:"safety_number,omitempty"`
}

func (m *Manager) addReplacedCut(attempt *Attempt) {
	cuts := &m.catalog.ReplacedCuts
	if cuts.First == 0 || cuts.Generation != attempt.Generation {
		cuts.Generation, cuts.First = attempt.Generation, attempt.Number
	}
	cuts.Last = attempt.Number
	if m.cut.Manifest.Kind == repository.KindSafety {
		cuts.SafetyNumber = attempt.Number
	}
}

// listRanges leaves out the safety snapshot, because release 0.2.0 drops the mark of its run.
func (c ReplacedCuts) listRanges() []repository.NumberRange {
	if c.SafetyNumber < c.First {
		return []repository.NumberRange{c.NumberRange}
	}
	ranges := []repository.NumberRange{{First: c.First, Last: c.SafetyNumber - 1}, {First: c.SafetyNumber + 1, Last: c.Last}}
	return slices.DeleteFunc(ranges, func(numbers repository.NumberRange) bool { return numbers.First > numbers.Last })
}

func (m *Manager) getRestoreCheckDeadline() time.Duration {
	if m.catalog.ReplacedCuts.First == 0 {
		return barrier.Never
	}
	return m.restoreCheckTime
}

// advanceReplacedCuts lets "latest" and times select those cuts again if the restore has ended without replacing their data.
func (m *Manager) advanceReplacedCuts() {
	if m.now.Monotonic < m.getRestoreCheckDeadline() {
		return
	}
	c, cluster := &m.catalog, m.config.GetCluster()
	m.restoreCheckTime = m.now.Monotonic + restoreCheckInterval
	if cluster.Generation == c.ReplacedCuts.Generation {
		if cluster.IsReplacing {
			return
		}
		c.ReinstatedCuts = append(slices.Clip(c.ReinstatedCuts), c.ReplacedCuts.listRanges()...)
	}
	c.ReplacedCuts = ReplacedCuts{}
	m.markChanged()
}
