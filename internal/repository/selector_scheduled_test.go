package repository

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func (c *modelCluster) publishCutAt(kind Kind, cutTime time.Time, change func(*Cut)) Manifest {
	c.now = cutTime
	return c.publishChangedCut(kind, func(cut *Cut) {
		cut.Manifest.CutTime, cut.IsRecoveryPoint = cutTime, kind == KindPoint
		change(cut)
	})
}

func (c *modelCluster) expectRefusal(selector string, expected error, namedIDs ...string) {
	c.t.Helper()
	_, err := NewSelector(c.target).Resolve(c.t.Context(), selector, "")
	if !errors.Is(err, expected) || slices.ContainsFunc(namedIDs, func(id string) bool { return !strings.Contains(err.Error(), id) }) {
		c.t.Errorf("error of %s = %v, expected %v with the ids %v", selector, err, expected, namedIDs)
	}
}

func TestScheduledTimeSelectsExactlyItsSnapshot(t *testing.T) {
	c, _ := newMapCluster(t)
	midnight := roundUp(c.now.Add(time.Hour), 24*time.Hour)
	formatSelector := func(offset time.Duration) string { return "scheduled" + formatTimeSelector(midnight.Add(offset)) }
	setInterval := func(offset time.Duration, interval string) {
		c.publish(Change{Events: []Event{{Kind: EventPolicy, Time: midnight.Add(offset), Policy: fmt.Appendf(nil, `{"interval":%q}`, interval)}}})
	}
	publishUnrecorded := func(kind Kind, offset time.Duration) Manifest {
		return c.publishCutAt(kind, midnight.Add(offset), func(*Cut) {})
	}
	publishRecorded := func(scheduled, offset time.Duration) Manifest {
		return c.publishCutAt(KindScheduled, midnight.Add(offset), func(cut *Cut) { cut.Manifest.ScheduledTime = midnight.Add(scheduled) })
	}
	setInterval(-time.Minute, "1h0m0s")
	publishUnrecorded(KindManual, time.Millisecond)
	first := publishUnrecorded(KindScheduled, 40*time.Minute)
	setInterval(61*time.Minute, "10m0s")
	afterChange := publishUnrecorded(KindScheduled, 62*time.Minute)
	deleted := publishUnrecorded(KindScheduled, 70*time.Minute+time.Millisecond)
	late := publishRecorded(80*time.Minute, 95*time.Minute)
	early := publishRecorded(100*time.Minute, 100*time.Minute-time.Second)
	replaced := c.publishCutAt(KindScheduled, midnight.Add(110*time.Minute), func(cut *Cut) { cut.Manifest.IsReplaced = true })
	c.publish(Change{Events: []Event{{Kind: EventDeletion, Snapshot: deleted.GetLink()}}})

	for offset, expected := range map[time.Duration]Manifest{0: first, time.Hour: afterChange, 80 * time.Minute: late, 100 * time.Minute: early} {
		c.expectResolved(formatSelector(offset), expected)
	}
	for _, offset := range []time.Duration{-time.Hour, time.Millisecond, 40 * time.Minute, 90 * time.Minute, 2 * time.Hour} {
		c.expectRefusal(formatSelector(offset), ErrNoCandidate)
	}
	c.expectRefusal(formatSelector(70*time.Minute), errDeleted, deleted.ID)
	c.expectRefusal(formatSelector(110*time.Minute), ErrNoCandidate, replaced.ID)
}

func TestScheduledTimeSelectsTheReplacementOfAFailedSnapshot(t *testing.T) {
	c, _ := newMapCluster(t)
	dueTime := roundUp(c.now.Add(time.Hour), time.Hour)
	publish := func(scheduled, offset time.Duration) Manifest {
		return c.publishCutAt(KindScheduled, dueTime.Add(offset), func(cut *Cut) { cut.Manifest.ScheduledTime = dueTime.Add(scheduled) })
	}
	failed, selector := publish(0, time.Millisecond), "scheduled"+formatTimeSelector(dueTime)
	c.publish(Change{Events: []Event{{Kind: EventDamage, Snapshot: failed.GetLink(), Reason: "lost"}}})
	publish(time.Second, time.Second)
	c.expectRefusal(selector, ErrFailed, failed.ID)
	c.expectResolved(selector, publish(0, 2*time.Second))
}

func TestTimeOutsideRecoveryPointsIsRefusedIfTheNextCutIsNearer(t *testing.T) {
	c, _ := newMapCluster(t)
	startTime := c.now.Add(time.Hour)
	formatSelector := func(minutes time.Duration) string { return formatTimeSelector(startTime.Add(minutes * time.Minute)) }
	publish := func(kind Kind, minutes time.Duration) Manifest {
		return c.publishCutAt(kind, startTime.Add(minutes*time.Minute), func(*Cut) {})
	}
	first, _, second := publish(KindScheduled, 0), publish(KindSafety, 31), publish(KindScheduled, 60)
	point, last := publish(KindPoint, 100), publish(KindPoint, 110)
	for minutes, expected := range map[time.Duration]Manifest{30: first, 60: second, 80: second, 109: point, 500: last} {
		c.expectResolved(formatSelector(minutes), expected)
	}
	c.expectRefusal(formatSelector(59), ErrTimeInGap, first.ID, second.ID)
	c.expectRefusal(formatSelector(81), ErrTimeInGap, second.ID, point.ID)
}

func TestTimeIsRefusedWhileTheClusterWroteToAnotherRepository(t *testing.T) {
	c, _ := newMapCluster(t)
	startTime := c.now.Add(time.Hour)
	formatSelector := func(minutes time.Duration) string { return formatTimeSelector(startTime.Add(minutes * time.Minute)) }
	first := c.publishCutAt(KindScheduled, startTime, func(*Cut) {})
	c.publishCutAt(KindScheduled, startTime.Add(10*time.Minute), func(*Cut) {})
	absentID, returned := NewForkID(c.id, 1), newModelCluster(t, c.target, NewForkID(c.id, 2), 2)
	left := Predecessor{Series: absentID, Repository: "/standby", LastCut: FormatID(absentID, 9)}
	if err := c.target.WriteSeriesStart(t.Context(), SeriesStart{Series: returned.id, Time: startTime.Add(time.Hour), Predecessors: []Predecessor{left}}); err != nil {
		t.Fatal(err)
	}
	returned.publishCutAt(KindScheduled, startTime.Add(time.Hour), func(*Cut) {})
	c.expectResolved(formatSelector(1), first)
	c.expectRefusal(formatSelector(20), ErrTimeInGap, left.Repository)
}

func TestTimeIsRefusedIfAnOutdatedCopyLacksTheLastCuts(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		c, _ := newMapCluster(t)
		startTime := c.now.Add(time.Hour)
		copied := c.publishCutAt(KindScheduled, startTime, func(*Cut) {})
		left := Predecessor{Series: c.id, Repository: "/original", LastCut: copied.ID}
		if isOutdated {
			left.LastCut = FormatID(c.id, getAttemptNumber(copied.ID)+1)
		}
		moved := newModelCluster(t, c.target, NewForkID(c.id, 1), 2)
		if err := c.target.WriteSeriesStart(t.Context(), SeriesStart{Series: moved.id, Time: startTime.Add(time.Hour), Predecessors: []Predecessor{left}}); err != nil {
			t.Fatal(err)
		}
		if err := c.target.MarkCluster(t.Context(), moved.id); err != nil {
			t.Fatal(err)
		}
		if isOutdated {
			c.expectRefusal(Latest, ErrNewerSnapshotElsewhere, left.Repository)
			c.expectRefusal("@now", ErrTimeInGap, left.Repository, copied.ID)
		} else {
			c.expectResolved("@now", copied)
			c.expectResolved(Latest, copied)
		}
		moved.publishCutAt(KindScheduled, startTime.Add(time.Hour), func(*Cut) {})
		if selector := formatTimeSelector(startTime.Add(20 * time.Minute)); isOutdated {
			c.expectRefusal(selector, ErrTimeInGap, left.Repository)
		} else {
			c.expectResolved(selector, copied)
		}
	}
}

func TestLatestIsAcceptedIfAnOutdatedCopyLacksOnlyRecoveryPoints(t *testing.T) {
	for _, absent := range []string{"point", "snapshot", "restore"} {
		c, _ := newMapCluster(t)
		copied := c.publishCutAt(KindScheduled, c.now.Add(time.Hour), func(*Cut) {})
		left := Predecessor{Series: c.id, Repository: "/original", LastCut: FormatID(c.id, getAttemptNumber(copied.ID)+1)}
		start := SeriesStart{Series: NewForkID(c.id, 1), Time: c.now.Add(time.Hour), Predecessors: []Predecessor{left}, LastSnapshot: copied.ID, Generation: copied.Generation}
		switch absent {
		case "snapshot":
			start.LastSnapshot = left.LastCut
		case "restore":
			start.Generation++
		}
		if err := errors.Join(c.target.WriteSeriesStart(t.Context(), start), c.target.MarkCluster(t.Context(), start.Series)); err != nil {
			t.Fatal(err)
		}
		c.expectRefusal("@now", ErrTimeInGap, left.Repository)
		if absent == "point" {
			c.expectResolved(Latest, copied)
		} else {
			c.expectRefusal(Latest, ErrNewerSnapshotElsewhere, left.Repository)
		}
	}
}
