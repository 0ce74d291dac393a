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

// restoreWatcher maintains Header.ReplacedCuts.
type restoreWatcher struct {
	*termState
	restoreCheckTime time.Duration
}

func (w *restoreWatcher) addReplacedCut(attempt *Attempt, kind repository.Kind) {
	cuts := &w.catalog.ReplacedCuts
	if cuts.First == 0 || cuts.Generation != attempt.Generation {
		cuts.Generation, cuts.First = attempt.Generation, attempt.Number
	}
	cuts.Last = attempt.Number
	if kind == repository.KindSafety {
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

func (w *restoreWatcher) getRestoreCheckDeadline() time.Duration {
	if w.catalog.ReplacedCuts.First == 0 {
		return barrier.Never
	}
	return w.restoreCheckTime
}

// advanceReplacedCuts lets "latest" and times select those cuts again if the restore has ended without replacing their data.
func (w *restoreWatcher) advanceReplacedCuts() {
	if w.now.Monotonic < w.getRestoreCheckDeadline() {
		return
	}
	c, cluster := &w.catalog, w.config.GetCluster()
	w.restoreCheckTime = w.now.Monotonic + restoreCheckInterval
	if cluster.Generation == c.ReplacedCuts.Generation {
		if cluster.IsReplacing {
			return
		}
		c.ReinstatedCuts = append(slices.Clip(c.ReinstatedCuts), c.ReplacedCuts.listRanges()...)
	}
	c.ReplacedCuts = ReplacedCuts{}
	w.markChanged()
}
