package catalog

import (
	"fmt"
	"slices"
	"time"
)

// Retention says which COMPLETE snapshots to keep. A snapshot is kept if any rule selects it. The
// zero value keeps all.
type Retention struct {
	KeepLast int `json:"keep_last"`
	// KeepHourly keeps the newest snapshot of each of the last so many UTC hours that have one.
	// KeepDaily and KeepMonthly do the same for days and months.
	KeepHourly  int `json:"keep_hourly"`
	KeepDaily   int `json:"keep_daily"`
	KeepMonthly int `json:"keep_monthly"`
}

// IsEnabled reports whether the policy can expire a snapshot.
func (r Retention) IsEnabled() bool { return r != Retention{} }

// Validate returns an error if a count is negative.
func (r Retention) Validate() error {
	if count := min(r.KeepLast, r.KeepHourly, r.KeepDaily, r.KeepMonthly); count < 0 {
		return fmt.Errorf("a retention count is %d, expected 0 or more", count)
	}
	return nil
}

// SelectExpired takes the cut times of snapshots in the order in which they were taken, and
// returns the indexes of those that no rule keeps, ascending. It does not read the current time,
// so a stopped schedule or a stepped clock never expires the newest snapshots.
func (r Retention) SelectExpired(cutTimes []time.Time) (expired []int) {
	if !r.IsEnabled() {
		return nil
	}
	rules := []struct {
		count   int
		layout  string
		periods map[string]bool
	}{
		{r.KeepHourly, "2006-01-02T15", map[string]bool{}},
		{r.KeepDaily, time.DateOnly, map[string]bool{}},
		{r.KeepMonthly, "2006-01", map[string]bool{}},
	}
	for index, cutTime := range slices.Backward(cutTimes) {
		isKept := len(cutTimes)-index <= r.KeepLast
		for _, rule := range rules {
			if period := cutTime.UTC().Format(rule.layout); len(rule.periods) < rule.count && !rule.periods[period] {
				rule.periods[period], isKept = true, true
			}
		}
		if !isKept {
			expired = append(expired, index)
		}
	}
	slices.Reverse(expired)
	return expired
}

// SelectExpired takes the COMPLETE snapshots in the order in which they were taken, and returns the
// ids of those that neither the retention policy nor a hold keeps.
func (h *Header) SelectExpired(snapshots []Published) []string {
	// A snapshot that is being deleted must not count as one of those that are kept.
	snapshots = slices.DeleteFunc(slices.Clone(snapshots), func(snapshot Published) bool { return h.IsBeingDeleted(snapshot.ID) })
	cutTimes := make([]time.Time, len(snapshots))
	for index, snapshot := range snapshots {
		cutTimes[index] = snapshot.CutTime
	}
	ids := []string{}
	for _, index := range h.Settings.Retention.SelectExpired(cutTimes) {
		if id := snapshots[index].ID; !h.IsHeld(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
