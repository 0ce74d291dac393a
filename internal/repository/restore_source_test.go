package repository

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRestoreRefusesATimeInAGap(t *testing.T) {
	c, _ := newMapCluster(t)
	first, before := c.publishCut(KindPoint), c.publishCut(KindPoint)
	c.now = c.now.Add(time.Minute)
	after := c.publishChangedCut(KindPoint, func(cut *Cut) { cut.FollowsGap = true })
	safety := c.publishCut(KindSafety)
	last := c.publishCut(KindPoint)
	for selector, namedIDs := range map[string][]string{
		"@now": nil,
		formatTimeSelector(first.CutTime.Add(3 * time.Second)):   nil,
		formatTimeSelector(before.CutTime):                       nil,
		formatTimeSelector(before.CutTime.Add(30 * time.Second)): {before.ID, after.ID},
		formatTimeSelector(after.CutTime.Add(3 * time.Second)):   nil,
		formatTimeSelector(safety.CutTime.Add(3 * time.Second)):  {after.ID, last.ID},
		formatTimeSelector(last.CutTime.Add(time.Minute)):        nil,
		formatTimeSelector(last.CutTime.Add(time.Hour)):          {last.ID},
	} {
		_, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), selector, "")
		if (err == nil) != (namedIDs == nil) || slices.ContainsFunc(namedIDs, func(id string) bool { return !strings.Contains(err.Error(), id) }) {
			t.Errorf("error of %s = %v, expected one that names %v", selector, err, namedIDs)
		}
	}
}

func TestLongGapStaysListedAmongManyShortOnes(t *testing.T) {
	var statement Statement
	for number := range uint64(2 * maxRunCount) {
		manifest := Manifest{ID: FormatID("c", number), CutTime: firstCutTime.Add(time.Duration(number)*time.Minute + time.Duration(min(number, 1))*time.Hour)}
		statement.addPoint(manifest, true)
		statement.Manifest = &manifest
	}
	if window := statement.GetRecoveryWindow(); len(window.Gaps) != maxRunCount-1 || !window.Gaps[0].From.Equal(firstCutTime) || len(window.Intermittent) == 0 {
		t.Errorf("the first of %d gaps is %v, and the intermittent periods are %v", len(window.Gaps), window.Gaps[0], window.Intermittent)
	}
}

func TestCutsOfAFailedRestoreAreSelectedAgain(t *testing.T) {
	c, _ := newMapCluster(t)
	markReplaced := func(cut *Cut) { cut.Manifest.IsReplaced = true }
	before := c.publishCut(KindManual)
	snapshot, point, safety := c.publishChangedCut(KindManual, markReplaced), c.publishChangedCut(KindPoint, markReplaced), c.publishChangedCut(KindSafety, markReplaced)
	c.expectResolved("@now", before)
	c.publish(Change{ReinstatedCuts: ReinstatedCuts{{getAttemptNumber(snapshot.ID), getAttemptNumber(safety.ID)}}})
	c.expectResolved("@now", point)
	c.expectResolved(Latest, snapshot)
	c.publishCut(KindPoint)
	c.publish(Change{OldestNumber: c.head.Number})
	c.expectResolved(formatTimeSelector(point.CutTime), snapshot)
	c.expectRefusal(formatTimeSelector(safety.CutTime), ErrTimeInGap, snapshot.ID)
}

func TestExpiryMayUseTheLastOfTheReserve(t *testing.T) {
	previous := Statement{OldestNumber: 3}
	if expiry, other := (Change{OldestNumber: 4}).countRequiredReserve(previous), (Change{OldestNumber: 3}).countRequiredReserve(previous); expiry != 0 || other == 0 {
		t.Errorf("an expiry needs %d objects of the reserve and another statement %d, expected 0 only for the expiry", expiry, other)
	}
}

func TestRestoreRefusesAGapWhoseStartHasExpired(t *testing.T) {
	c, _ := newMapCluster(t)
	snapshot, before := c.publishCut(KindManual), c.publishCut(KindPoint)
	c.now = c.now.Add(time.Hour)
	c.publishChangedCut(KindPoint, func(cut *Cut) { cut.FollowsGap = true })
	c.publish(Change{OldestNumber: c.head.Number})
	for startTime, expected := range map[time.Time]error{snapshot.CutTime: nil, before.CutTime: ErrTimeInGap} {
		if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), formatTimeSelector(startTime.Add(3*time.Second)), ""); !errors.Is(err, expected) {
			t.Errorf("error 3 s after %v = %v, expected %v", startTime, err, expected)
		}
	}
}

func TestRestoreAcceptsATimeBeforeTheNextPointIsDue(t *testing.T) {
	c, _ := newMapCluster(t)
	c.publish(Change{Events: []Event{{Kind: EventPolicy, Policy: []byte(`{"recovery_interval":"10m0s"}`)}}})
	point := c.publishCut(KindPoint)
	for delay, expected := range map[time.Duration]error{9 * time.Minute: nil, 11 * time.Minute: ErrTimeInGap} {
		if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), formatTimeSelector(point.CutTime.Add(delay)), ""); !errors.Is(err, expected) {
			t.Errorf("error %v after the last point = %v, expected %v", delay, err, expected)
		}
	}
}
