package repository

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestRestoreRefusesATimeAtWhichTheDataOfItsCutWasReplaced(t *testing.T) {
	c, _ := newMapCluster(t)
	expectError := func(selector string, expected error) {
		t.Helper()
		if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), selector, ""); !errors.Is(err, expected) {
			t.Errorf("error of %s = %v, expected %v", selector, err, expected)
		}
		selected, err := NewSelector(c.target).Resolve(t.Context(), selector, "")
		mustSucceed(t, err)
		if err := NewSelector(c.target).CheckTimeIsCovered(t.Context(), selector, selected); !errors.Is(err, expected) {
			t.Errorf("a reader's error of %s = %v, expected %v", selector, err, expected)
		}
	}
	source, replaced := c.publishCut(KindManual), c.publishCut(KindPoint)
	restoreTime := replaced.CutTime.Add(3 * time.Second)
	c.publish(Change{Events: []Event{{Kind: EventRestore, Time: restoreTime, Snapshot: source.GetLink(), Generation: replaced.Generation + 1}}})
	expectError("@now", ErrTimeInGap)
	expectError(formatTimeSelector(restoreTime), ErrTimeInGap)
	expectError(formatTimeSelector(replaced.CutTime), nil)
	expectError(replaced.ID, nil)

	c.publish(Change{Events: []Event{{Kind: EventRestore, Time: restoreTime.Add(time.Second), Snapshot: replaced.GetLink(), Generation: replaced.Generation + 2}}})
	expectError("@now", nil)
	expectError(formatTimeSelector(restoreTime), ErrTimeInGap)
}

func TestPointsOfTwoGenerationsHaveAGapBetweenThem(t *testing.T) {
	var statement Statement
	for index, generation := range []base.Generation{1, 1, 2, 2} {
		manifest := Manifest{ID: FormatID("c", uint64(index)), Generation: generation, CutTime: firstCutTime.Add(time.Duration(index) * time.Second)}
		statement.addPoint(manifest, false)
		statement.Manifest = &manifest
	}
	if gaps := statement.GetRecoveryWindow().Gaps; len(gaps) != 1 || !gaps[0].From.Equal(firstCutTime.Add(time.Second)) {
		t.Errorf("gaps = %v, expected one after the second point", gaps)
	}
}

func TestRestoreInALaterSeriesReplacesOnlyEarlierCuts(t *testing.T) {
	c, _ := newMapCluster(t)
	source, replaced := c.publishCut(KindManual), c.publishCut(KindManual)
	successor := newModelCluster(t, c.target, NewForkID("c", 1), 2)
	successor.publish(Change{Events: []Event{{Kind: EventRestore, Time: replaced.CutTime.Add(time.Second), Snapshot: source.GetLink(), Generation: replaced.Generation + 1}}})
	if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), "@now", ""); !errors.Is(err, ErrTimeInGap) {
		t.Errorf("error = %v, expected %v", err, ErrTimeInGap)
	}
	// The successor was a copy, because the original continues.
	c.publishCut(KindManual)
	_, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), "@now", "")
	mustSucceed(t, err)
}

func TestHoldOfARetiredClusterRefusesATimeAtWhichTheDataOfItsCutWasReplaced(t *testing.T) {
	c, _ := newMapCluster(t)
	source, replaced := c.publishCut(KindManual), c.publishCut(KindManual)
	restoreTime := replaced.CutTime.Add(3 * time.Second)
	c.publish(Change{Events: []Event{{Kind: EventRestore, Time: restoreTime, Snapshot: source.GetLink(), Generation: replaced.Generation + 1}}})
	retired, err := OpenRetiredCluster(t.Context(), c.target, replaced.GetSeries(), "operator")
	mustSucceed(t, err)
	for selector, expected := range map[string]error{
		"@now": ErrTimeInGap, formatTimeSelector(restoreTime): ErrTimeInGap, formatTimeSelector(replaced.CutTime): nil, source.ID: nil,
	} {
		if err := retired.AddHold(t.Context(), selector, "audit"); !errors.Is(err, expected) {
			t.Errorf("error of a hold on %s = %v, expected %v", selector, err, expected)
		}
	}
}

func TestRestoreOfACloneLeavesTheTimesOfItsOriginalReadable(t *testing.T) {
	for _, isClone := range []bool{true, false} {
		c, _ := newMapCluster(t)
		source, last := c.publishCut(KindManual), c.publishCut(KindManual)
		successor := newModelCluster(t, c.target, NewForkID("c", 1), 2)
		successor.publish(Change{Events: []Event{{Kind: EventHold, Time: last.CutTime.Add(time.Nanosecond), Snapshot: source.GetLink(), Reason: "start"}}})
		expected := ErrTimeInGap
		if isClone {
			last, expected = c.publishCut(KindManual), nil
		}
		restoreTime := last.CutTime.Add(time.Second)
		successor.publish(Change{Events: []Event{{Kind: EventRestore, Time: restoreTime, Snapshot: source.GetLink(), Generation: last.Generation + 1}}})
		for _, selector := range []string{"@now", formatTimeSelector(restoreTime)} {
			if err := NewSelector(c.target).CheckTimeIsCovered(t.Context(), selector, last); !errors.Is(err, expected) {
				t.Errorf("isClone = %v: a reader's error of %s = %v, expected %v", isClone, selector, err, expected)
			}
			if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), selector, "c"); !errors.Is(err, ErrTimeInGap) {
				t.Errorf("isClone = %v: a restore's error of %s = %v, expected %v", isClone, selector, err, ErrTimeInGap)
			}
		}
	}
}
