package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

// RetentionReason is recorded for the snapshots that a retention policy deletes.
const RetentionReason = "expired by the retention policy"

// Retention says which COMPLETE snapshots to keep. A snapshot is kept if any rule selects it. The
// zero value keeps all.
type Retention struct {
	KeepLast int `json:"keep_last"`
	// KeepHourly keeps the first snapshot of each of the last so many UTC hours that have one.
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

// SelectExpired returns the ids of the snapshots that retention deletes, oldest first. It spares the
// newest, and those that are held, damaged or safety snapshots. It does not read the current time,
// so a stopped schedule or a stepped clock never expires the newest snapshots.
func (c *Catalog) SelectExpired(retention Retention) []string {
	ids := []string{}
	if !retention.IsEnabled() || len(c.SuspectedPaths) > 0 || c.MayLackPartialFlags { // The snapshots that it would keep may be damaged, PARTIAL or kept points.
		return ids
	}
	candidates := slices.DeleteFunc(slices.Clone(c.Snapshots), func(snapshot Snapshot) bool { return snapshot.IsDamaged || snapshot.Kind == repository.KindSafety })
	isKept := map[string]bool{}
	for _, hold := range c.Holds {
		isKept[hold.ID] = true
	}
	for _, check := range c.PendingChecks {
		isKept[check.ID] = true
	}
	// A kept point may displace no snapshot. Neither may a PARTIAL cut, or one of data that a restore was
	// replacing, displace those that an operator would restore.
	selections := [][]Snapshot{candidates, slices.DeleteFunc(slices.Clone(candidates), func(snapshot Snapshot) bool { return snapshot.IsKeptPoint })}
	// Nor may a snapshot that its pending check can still fail.
	for _, selected := range selections {
		selections = append(selections, slices.DeleteFunc(slices.Clone(selected), func(snapshot Snapshot) bool { return c.IsCheckPending(snapshot.ID) }))
	}
	for _, selected := range selections {
		retention.markKept(selected, isKept)
		retention.markKept(slices.DeleteFunc(slices.Clone(selected), func(snapshot Snapshot) bool { return snapshot.IsPartial || c.hasReplacedData(snapshot) }), isKept)
	}
	for _, snapshot := range candidates {
		if !isKept[snapshot.ID] {
			ids = append(ids, snapshot.ID)
		}
	}
	return ids
}

func (r Retention) markKept(snapshots []Snapshot, isKept map[string]bool) {
	for _, snapshot := range snapshots[max(len(snapshots)-max(r.KeepLast, 1), 0):] {
		isKept[snapshot.ID] = true
	}
	for layout, count := range map[string]int{"2006-01-02T15": r.KeepHourly, time.DateOnly: r.KeepDaily, "2006-01": r.KeepMonthly} {
		firstIDs := map[string]string{}
		for _, snapshot := range slices.Backward(snapshots) {
			period := snapshot.CutTime.UTC().Format(layout)
			_, isKnown := firstIDs[period]
			if !isKnown && len(firstIDs) == count {
				continue
			}
			firstIDs[period] = snapshot.ID
			if !isKnown && snapshot.IsLegacy {
				isKept[snapshot.ID] = true // Version 0.1 kept the last snapshot of each period.
			}
		}
		for _, id := range firstIDs {
			isKept[id] = true
		}
	}
}
