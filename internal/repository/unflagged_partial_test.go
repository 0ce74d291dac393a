package repository

import "testing"

func TestWindowAndHistoryShowThePartialCutsOfRelease021(t *testing.T) {
	cluster := newModelCluster(t, New(newMapDriver(), Options{}), "c", 1)
	var cuts []Manifest
	for _, isPartial := range []bool{false, true, true, false, true} {
		cut := cluster.prepareCut(KindManual)
		cut.Manifest.MayHavePartialTransactions = isPartial
		cluster.publish(Change{Cut: cut})
		cuts = append(cuts, *cluster.head.Manifest)
	}
	// That release keeps all of these points in one run without a flag.
	runs := cluster.head.Runs
	cluster.head.Runs = []Run{{First: runs[0].First, Last: runs[len(runs)-1].Last}}
	cluster.publish(Change{})

	window, err := NewSelector(cluster.target).ReadRecoveryWindow(t.Context(), "")
	mustSucceed(t, err)
	if window.LatestID != cuts[3].ID || len(window.Partial) != 2 || window.Partial[0].LastID != cuts[2].ID {
		t.Errorf("window = %+v, expected it to end at %s, with two PARTIAL periods", window, cuts[3].ID)
	}
	splitRuns, err := NewSelector(cluster.target).SplitUnflaggedRuns(t.Context(), cluster.head)
	mustSucceed(t, err)
	later := cluster.head // Its first point has expired.
	later.Runs, _ = ApplySplitRuns([]Run{{First: splitRuns[1].First, Last: later.Runs[0].Last}}, splitRuns)
	if window := later.GetRecoveryWindow(); !window.EarliestTime.Equal(cuts[3].CutTime) || window.LatestID != cuts[3].ID {
		t.Errorf("later window = %+v, expected only %s", window, cuts[3].ID)
	}
	history, err := NewAuditor(cluster.target).ReadFullHistory(t.Context(), "c")
	mustSucceed(t, err)
	for index, cut := range cuts {
		if event := history.Events[index]; event.IsPartial != cut.IsPartial() {
			t.Errorf("event = %+v, expected IsPartial to be %t", event, cut.IsPartial())
		}
	}
}
