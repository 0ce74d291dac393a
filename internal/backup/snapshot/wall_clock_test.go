package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestWallClockSelectsTheCorrectTime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	// The first three fields are distances from the correct time.
	for name, test := range map[string]struct{ local, earliest, latest, lastCutAge time.Duration }{
		"fast local clock and a majority":         {year, 0, 0, 2 * year},
		"slow local clock and a majority":         {-year, 0, 0, 2 * year},
		"majority before the last cut":            {0, 0, 0, -time.Hour},
		"slow peer before the last cut":           {0, -year, 0, time.Second},
		"slow peer just after the last cut":       {0, -20 * time.Second, 0, 21 * time.Second},
		"slow peer long after the last cut":       {0, -time.Hour, 0, 24 * time.Hour},
		"fast peer":                               {0, 0, year, time.Second},
		"fast peer just before the last cut":      {0, 0, year, -time.Millisecond},
		"fast peer long after the last cut":       {0, 0, time.Hour, year},
		"slow local clock before the last cut":    {-20 * time.Second, -20 * time.Second, 0, time.Second},
		"fast local clock far after the last cut": {time.Hour, 0, time.Hour, time.Second},
		"delayed messages":                        {0, -3 * time.Second, 3 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			startTime := time.Unix(2e9, 0)
			var stored catalog.Catalog
			stored.Snapshots = []catalog.Snapshot{{CutTime: startTime.Add(-test.lastCutAge)}}
			clock := wallClock{recordedTime: findRecordedTime(&stored)}
			for _, elapsed := range []time.Duration{0, time.Second, time.Hour, 3 * year} {
				now := startTime.Add(elapsed)
				actual := clock.selectTime(catalog.Clock{Monotonic: elapsed, Wall: now.Add(test.local)}, timeBounds{earliest: now.Add(test.earliest), latest: now.Add(test.latest)})
				if !actual.Wall.Equal(now) || actual.MaxWallLead != -test.earliest {
					t.Fatalf("after %v, Wall is off by %v with MaxWallLead = %v, expected 0 and %v", elapsed, actual.Wall.Sub(now), actual.MaxWallLead, -test.earliest)
				}
			}
		})
	}
}

func TestSoleClockProvesOnlyTheMonotonicTimeSinceTheLastCut(t *testing.T) {
	const lead = 72 * time.Hour
	clock := wallClock{recordedTime: time.Unix(2e9, 0)}
	for _, elapsed := range []time.Duration{0, time.Hour} {
		now := clock.recordedTime.Add(lead + elapsed)
		actual := clock.selectTime(catalog.Clock{Monotonic: time.Minute + elapsed, Wall: now}, timeBounds{earliest: now, latest: now, isLocalOnly: true})
		if !actual.Wall.Equal(now) || actual.MaxWallLead != lead {
			t.Fatalf("after %v, Wall = %v and MaxWallLead = %v, expected %v and %v", elapsed, actual.Wall, actual.MaxWallLead, now, lead)
		}
	}
}

func TestOtherNodesDecideBetweenTheClocksOfTwoVoters(t *testing.T) {
	now := time.Unix(2e9, 0)
	for name, test := range map[string]struct{ local, earliest, latest time.Duration }{
		"fast local clock": {30 * time.Second, 0, 30 * time.Second},
		"slow local clock": {-30 * time.Second, -30 * time.Second, 0},
		"fast peer":        {0, 0, 30 * time.Second},
		"slow peer":        {0, -30 * time.Second, 0},
	} {
		clock := wallClock{recordedTime: now.Add(-time.Hour)}
		local, bounds := catalog.Clock{Wall: now.Add(test.local)}, timeBounds{earliest: now.Add(test.earliest), latest: now.Add(test.latest)}
		clock.selectTime(local, bounds) // No other node has been heard yet.
		bounds.neighborTime = now
		if selected := clock.selectTime(local, bounds); !selected.Wall.Equal(now) {
			t.Errorf("%s: Wall is off by %v, expected 0", name, selected.Wall.Sub(now))
		}
	}
}

// The coordinator hears no third node. A correct local clock beside a peer that is 30 s behind gives the same readings.
func TestKnownIssueCoordinatorFollowsItsFastClockBesideOneOtherVoter(t *testing.T) {
	now := time.Unix(2e9, 0)
	clock, localTime := wallClock{recordedTime: now.Add(-time.Second)}, now.Add(30*time.Second)
	var violation error
	if selected := clock.selectTime(catalog.Clock{Wall: localTime}, timeBounds{earliest: now, latest: localTime}); !selected.Wall.Equal(now) {
		violation = fmt.Errorf("the time of a cut is off by %v", selected.Wall.Sub(now))
	}
	testkit.ExpectFailure(t, violation, "^the time of a cut is off by 30s$")
}
