//go:build faults

package fault

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func setTestPlan(t *testing.T, plan Plan) {
	if err := SetPlan(plan); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = SetPlan(Plan{}) })
}

func TestPointTriggersAfterSkipCountUpToTriggerLimit(t *testing.T) {
	setTestPlan(t, Plan{Points: []Point{{Name: "point", Action: ActionFail, SkipCount: 1, TriggerLimit: 2}}})
	var failures []bool
	for _, name := range []string{"point", "other", "point", "point", "point"} {
		failures = append(failures, errors.Is(Inject(name), ErrInjected))
	}
	if expected := []bool{false, false, true, true, false}; !slices.Equal(failures, expected) || GetReport().TriggerCounts["point"] != 2 {
		t.Fatalf("failures = %v with report %v, expected %v", failures, GetReport(), expected)
	}
}

func TestFreezeEndsAfterItsDuration(t *testing.T) {
	const duration = 200 * time.Millisecond
	setTestPlan(t, Plan{Points: []Point{{Name: "point", Action: ActionFreeze, Duration: duration}}})
	startTime := time.Now()
	if err := Inject("point"); err != nil || time.Since(startTime) < duration*9/10 {
		t.Fatalf("Inject = %v after %v, expected nil after %v", err, time.Since(startTime), duration)
	}
}

func TestClockOffsetStepsTheWallClock(t *testing.T) {
	setTestPlan(t, Plan{ClockOffset: -3 * time.Hour})
	if offset := time.Until(Now()).Round(time.Hour); offset != -3*time.Hour {
		t.Fatalf("offset = %v, expected -3h", offset)
	}
}
