package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestNoCutBuildsOnAParentBeforeItsVerification(t *testing.T) {
	for _, isIntact := range []bool{true, false} {
		c := newDefaultCluster(t, workloadModel{initialBytes: 1e6, insertRate: 1000})
		c.runFor(10 * time.Second)
		c.restoreWithoutVerification(c.takeSnapshot())
		cutCount := len(c.listCuts())
		c.run(c.manager.Submit(c.now, "waiting", 0))
		c.runFor(time.Minute)
		c.replaceManager()
		c.runFor(time.Minute)
		if count := len(c.listCuts()) - cutCount; count != 0 || c.manager.GetPointFailure() != unverifiedParentReason {
			t.Fatalf("%d cuts before the verification, with the point failure %q, expected 0 and %q", count, c.manager.GetPointFailure(), unverifiedParentReason)
		}
		c.run(c.manager.RecordParentVerification(c.now, c.generation, isIntact), nil)
		c.runFor(2 * time.Second)
		if state := c.manager.GetOutcome(c.now, "waiting").State; state != StateComplete || (c.getNewestParent() != nil) != isIntact {
			t.Errorf("intact: %t, but the request has state %s and the parent %v", isIntact, state, c.getNewestParent())
		}
	}
}

func TestVerdictOnAStagedParentOutlastsTheSwitch(t *testing.T) {
	for _, isIntact := range []bool{true, false} {
		c := newTestCluster(t)
		c.runFor(10 * time.Second)
		parent := &repository.Manifest{ID: c.takeSnapshot(), ShardCount: testNodeCount, Tables: make([]repository.TableReference, 1)}
		c.run(c.manager.SetStagedGeneration(c.now, StagedGeneration{Generation: c.generation + 1, Parent: parent}), nil)
		c.run(c.manager.RecordParentVerification(c.now, c.generation+1, isIntact), nil)
		c.restoreWithoutVerification(parent.ID)
		if c.takeSnapshot(); (c.getNewestParent() != nil) != isIntact {
			t.Errorf("intact: %t, but the parent is %v", isIntact, c.getNewestParent())
		}
	}
}

func TestSafetySnapshotDoesNotWaitForTheVerificationOfAParent(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	c.restoreWithoutVerification(c.takeSnapshot())
	c.isReplacing = true
	c.run(c.manager.Submit(c.now, SafetyRequestPrefix+"undo", 0))
	c.runFor(2 * time.Second)
	if state := c.manager.GetOutcome(c.now, SafetyRequestPrefix+"undo").State; state != StateComplete {
		t.Errorf("state = %s, expected %s", state, StateComplete)
	}
}

func TestSafetySnapshotOnAnUnverifiedParentAnswersNoOtherRequest(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	c.restoreWithoutVerification(c.takeSnapshot())
	c.run(c.manager.Submit(c.now, "waiting", 1))
	c.isReplacing = true
	c.run(c.manager.Submit(c.now, SafetyRequestPrefix+"undo", 0))
	c.runFor(2 * time.Second)
	safety := c.manager.GetOutcome(c.now, SafetyRequestPrefix+"undo")
	if state := c.manager.GetOutcome(c.now, "waiting").State; state != StateRunning || safety.State != StateComplete {
		t.Fatalf("state = %s and safety state = %s, expected %s and %s", state, safety.State, StateRunning, StateComplete)
	}
	c.run(c.manager.RecordParentVerification(c.now, c.generation, false), nil)
	c.runFor(5 * time.Second)
	if outcome := c.manager.GetOutcome(c.now, "waiting"); outcome.State != StateComplete || outcome.ID == safety.ID || c.getNewestParent() != nil {
		t.Errorf("outcome = %+v with the parent %v, expected a later snapshot without a parent", outcome, c.getNewestParent())
	}
}

func TestSafetySnapshotEndsAtTheFirstFailureOfTheRepository(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	c.intercept = interceptAll[Stage]
	c.isReplacing = true
	c.run(c.manager.Submit(c.now, SafetyRequestPrefix+"1", 0))
	c.runFor(2 * time.Second)
	stages := listActions[Stage](c)
	c.run(c.manager.OnStaged(c.now, stages[len(stages)-1].Ticket, StageResult{}, errors.New("refused")), nil)
	if outcome := c.manager.GetOutcome(c.now, SafetyRequestPrefix+"1"); outcome.State != StateFailed || len(outcome.Attempts) != 1 {
		t.Errorf("outcome = %+v, expected %s after 1 attempt", outcome, StateFailed)
	}
}
