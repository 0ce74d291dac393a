package recovery

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
)

// NeedsRepair reports whether r lists partial transactions, or a period that may have some.
func (r *Report) NeedsRepair() bool {
	return len(r.Transactions)+len(r.EarlierTransactions) > 0 || !r.UnlistedUntil.IsZero() || !r.EarlierUnlistedUntil.IsZero()
}

// addUnrepaired takes over the findings of previous, which r replaces, if their repair isUnconfirmed or
// may be lost. hasLossFrom reports whether a shard may lack writes from before a time.
func (r *Report) addUnrepaired(previous Report, isUnconfirmed bool, hasLossFrom func(time.Time) bool) {
	if r.RepairTime = previous.RepairTime; !isUnconfirmed && (r.RepairTime.IsZero() || !hasLossFrom(r.RepairTime)) {
		return
	}
	result := searchResult{Suspects: slices.Clone(previous.EarlierTransactions), UnlistedUntil: previous.EarlierUnlistedUntil}
	result.addResult(searchResult{Suspects: previous.Transactions, UnlistedUntil: previous.UnlistedUntil})
	r.EarlierTransactions, r.EarlierUnlistedUntil = result.Suspects, result.UnlistedUntil
	if !previous.NeedsRepair() {
		r.EarlierUnlistedUntil = fault.Now().UTC() // The list was in an older report, or in that of another cluster.
	}
	byteCount := 0
	for index, suspect := range r.EarlierTransactions {
		if byteCount += elementOverheadBytes + len(suspect.ID); byteCount > maxNameListBytes {
			r.EarlierTransactions, r.EarlierUnlistedUntil = r.EarlierTransactions[:index], fault.Now().UTC()
			break
		}
	}
}
