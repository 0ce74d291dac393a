package testkit

import (
	"errors"
	"testing"
)

type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatal(...any)          { r.outcome = "failed" }
func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed" }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = "skipped" }

func TestExpectFailureAcceptsOnlyTheKnownViolation(t *testing.T) {
	for violation, expectedOutcome := range map[error]string{nil: "failed", errors.New("lost write"): "failed", errors.New("late reply"): "skipped"} {
		recorder := &outcomeRecorder{TB: t}
		if ExpectFailure(recorder, violation, "^late"); recorder.outcome != expectedOutcome {
			t.Errorf("violation %v: the test %s, expected that it %s", violation, recorder.outcome, expectedOutcome)
		}
	}
}
