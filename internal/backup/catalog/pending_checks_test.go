package catalog

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestSnapshotWithAPendingCheckDisplacesNoOther(t *testing.T) {
	c := newTestCluster(t)
	c.updateSettings(func(settings *Settings) { settings.Retention.KeepLast = 1 })
	first := c.takeSnapshot()
	c.isCheckPending = true
	second, third := c.takeSnapshot(), c.takeSnapshot()
	c.replaceManager()
	c.runFor(2 * maxExpiryInterval)
	for _, id := range []string{first, second, third} {
		if _, isListed := c.stored.FindSnapshot(id); !isListed {
			t.Fatalf("snapshot %s is deleted while the checks %v are pending", id, c.stored.PendingChecks)
		}
	}
	c.run(c.manager.FinishChecks(c.now, c.stored.PendingChecks[:2]), nil)
	c.runFor(time.Second)
	if _, isListed := c.stored.FindSnapshot(first); isListed || slices.ContainsFunc(c.stored.Attempts[:3], func(attempt Attempt) bool { return attempt.IsCheckPending }) {
		t.Errorf("snapshots = %+v and attempts = %+v, expected no %s and no pending check", c.stored.Snapshots, c.stored.Attempts, first)
	}
}

func TestDamagedSnapshotIsReplacedOnlyWhileItsCheckIsPending(t *testing.T) {
	c := newTestCluster(t)
	c.version, c.isCheckPending = base.ClusterVersion(base.FeatureCutTimes), true
	checked := c.takeSnapshot()
	c.run(c.manager.FinishChecks(c.now, c.stored.PendingChecks), nil)
	c.run(c.manager.SetDamage(c.now, checked, "lost"), nil)
	c.runFor(time.Hour)
	if len(c.stored.Snapshots) != 2 {
		t.Fatalf("snapshots = %+v, expected the damaged and a scheduled one", c.stored.Snapshots)
	}
	for range MaxReplacementCount + 1 {
		c.run(c.manager.SetDamage(c.now, c.stored.PendingChecks[0].ID, "lost"), nil)
		c.runFor(10 * time.Second)
	}
	cuts := slices.DeleteFunc(c.listCuts(), func(cut *repository.Cut) bool { return cut.Manifest.Kind != repository.KindScheduled })
	if len(cuts) != 1+MaxReplacementCount || !c.stored.Schedule.IsMissed || len(c.stored.PendingChecks) != 0 {
		t.Fatalf("%d scheduled cuts and header = %+v, expected %d and a miss", len(cuts), c.stored.Header, 1+MaxReplacementCount)
	}
	if expected, actual := cuts[0].Manifest.ScheduledTime, cuts[MaxReplacementCount].Manifest.ScheduledTime; actual.IsZero() || actual != expected {
		t.Errorf("scheduled time of the replacement = %v, expected %v", actual, expected)
	}
}

func TestCheckFailureIsRecentWhileItIsAwaitedOrItsReplacementRuns(t *testing.T) {
	c := newTestCluster(t)
	c.isCheckPending = true
	id := c.takeSnapshot()
	expectFailures := func(state string, awaitedChecks []PendingCheck, expected ...string) {
		t.Helper()
		if ids := c.manager.catalog.ListRecentCheckFailures(awaitedChecks); !slices.Equal(ids, expected) {
			t.Errorf("failures %s = %v, expected %v", state, ids, expected)
		}
	}
	checks, paths := c.stored.PendingChecks, []string{"pack"}
	expectFailures("during the check", checks)
	c.run(c.manager.AddSuspectedPaths(c.now, paths), nil)
	expectFailures("during the scrub", nil, id)
	c.run(c.manager.RemoveSuspectedPaths(c.now, paths), nil)
	actions := c.manager.SetDamage(c.now, id, "lost")
	expectFailures("during the replacement", nil, id)
	c.run(actions, nil)
	c.runFor(10 * time.Second)
	expectFailures("after the replacement", nil)
	expectFailures("for a caller that has waited", checks, id)
}

func TestNewSeriesEndsThePendingChecks(t *testing.T) {
	c := newTestCluster(t)
	c.isCheckPending = true
	c.takeSnapshot()
	c.manager.SetRepository(c.now, "/other", false)
	if attempts := c.manager.catalog.Attempts; slices.ContainsFunc(attempts, func(attempt Attempt) bool { return attempt.IsCheckPending }) {
		t.Errorf("attempts = %+v, expected no pending check", attempts)
	}
}

func TestHistoryHasTheTimeOfEachStepOfCommit(t *testing.T) {
	c := newTestCluster(t)
	var held Action
	c.intercept = func(action Action) bool {
		store, isStore := action.(Store)
		isHeld := isStore && store.Catalog.Decision != nil || interceptAll[Stage](action) || interceptAll[Publish](action)
		if isHeld {
			held = action
		}
		return isHeld
	}
	c.run(c.manager.Submit(c.now, "a", 1))
	c.runFor(100 * time.Millisecond)
	c.checkDuration = 30 * time.Millisecond
	c.run(c.answerStage(held.(Stage)), nil)
	c.runFor(20 * time.Millisecond)
	c.run(c.manager.OnStored(c.now), nil)
	c.runFor(40 * time.Millisecond)
	c.run(c.manager.OnPublished(c.now, held.(Publish), nil), nil)
	phases := c.expectOutcome("a", StateComplete, "1:COMPLETE").Attempts[0].Phases
	commit := phases[len(phases)-1]
	expected := []StepTiming{{StepQueue, 0}, {StepStage, 70 - commit.StartMillis}, {StepCheck, 30}, {StepDecide, 20}, {StepPublish, 40}}
	if commit.Phase != barrier.PhaseCommit || !slices.EqualFunc(commit.Steps, expected, func(a, b StepTiming) bool {
		return a.Step == b.Step && math.Abs(a.DurationMillis-b.DurationMillis) < 0.01
	}) {
		t.Errorf("last phase = %+v, expected COMMIT with the steps %v", commit, expected)
	}
}
