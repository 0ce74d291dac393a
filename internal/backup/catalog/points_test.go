package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestPointsFollowTheChanges(t *testing.T) {
	for name, test := range map[string]struct {
		workload   workloadModel
		pointCount int
	}{"busy": {overwrites, 120}, "idle": {workloadModel{initialBytes: 1000}, 10}, "never written": {workloadModel{}, 0}} {
		t.Run(name, func(t *testing.T) {
			c := newDefaultCluster(t, test.workload)
			c.runFor(10*time.Minute + time.Second)
			cuts := c.listCuts()
			if len(cuts) != test.pointCount || len(c.published) != 1+len(cuts) || len(c.stored.Attempts)+len(c.stored.Snapshots) != 0 {
				t.Errorf("%d cuts in %d statements, expected %d points, and neither history nor snapshots", len(cuts), len(c.published), test.pointCount)
			}
			for _, cut := range cuts {
				if !cut.IsRecoveryPoint || cut.FollowsGap || cut.Manifest.CutTime.Unix()%5 != 0 {
					t.Fatalf("cut = %+v, expected a point without a gap at a multiple of 5 s", cut)
				}
			}
			if age := c.now.Wall.Sub(c.stored.Window.CoveredTime); age > 5*time.Second {
				t.Errorf("uncovered time = %v, expected at most 5 s", age)
			}
		})
	}
}

func TestPointsResumeAfterAnOutageAndReportTheGap(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) { settings.RecoveryWindow = Duration(5 * time.Minute) })
	c.runFor(time.Minute + time.Second)
	c.intercept = func(action Action) bool {
		stage, isStage := action.(Stage)
		if isStage {
			c.enqueue(c.manager.OnStaged(c.now, stage.Ticket, StageResult{}, errRepositoryFull))
		}
		return isStage
	}
	c.runFor(10 * time.Minute)
	if c.stored.LastNumber != 13 || c.manager.GetPointFailure() == "" || c.stored.Window.OldestNumber != 0 {
		t.Fatalf("header = %+v and failure = %q, expected one failed attempt, its reason and no expiry", c.stored.Header, c.manager.GetPointFailure())
	}
	c.intercept = nil
	c.runFor(maxStatementRetryInterval + time.Second)
	if cuts := c.listCuts(); len(cuts) < 13 || !cuts[12].FollowsGap || c.manager.GetPointFailure() != "" {
		t.Errorf("%d cuts and failure = %q, expected a 13th after a gap", len(cuts), c.manager.GetPointFailure())
	}
}

func TestFailingPointsHoldWritesTwiceAPeriod(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.intercept = dropMessages(barrier.KindAcquire, 4)
	c.runFor(14 * time.Second)
	if marks := listActions[MarkBlamed](c); c.stored.LastNumber != 4 || len(marks) != 0 {
		t.Fatalf("%d attempts and marks %v in two periods, expected 4 and none", c.stored.LastNumber, marks)
	}
	c.runFor(5 * time.Second)
	if marks := listActions[MarkBlamed](c); len(marks) != 1 || marks[0].Node != 4 {
		t.Errorf("marks = %v after three periods, expected node 4", marks)
	}
}

func TestRequestReplacesASlowPoint(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.intercept = func(action Action) bool {
		send, isSend := action.(Send)
		return isSend && send.Message.Attempt.IsRecoveryPoint && dropMessages(barrier.KindExport, 2)(action)
	}
	c.runFor(6 * time.Second)
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(maxPointDelay)
	c.expectOutcome("request", StateComplete, "2:COMPLETE")
}

func TestScheduleWithoutPointsStillUploadsChanges(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval = 0 })
	c.runFor(2*time.Hour + time.Second)
	cuts := c.listCuts()
	for _, cut := range cuts {
		if cut.IsRecoveryPoint {
			t.Fatalf("cut %s is a recovery point, expected none", cut.Manifest.ID)
		}
	}
	if last := cuts[len(cuts)-1]; last.Manifest.Kind != repository.KindScheduled || last.Shards[0].AppliedIndex-last.Shards[0].AfterIndex > 61 {
		t.Errorf("last cut = %+v, expected a snapshot with at most a minute of changes", last)
	}
}

func TestHoldsKeepPointsFromExpiring(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) { settings.RecoveryWindow = Duration(time.Minute) })
	c.runFor(11 * time.Second)
	first, second := c.listCuts()[0].Manifest, c.listCuts()[1].Manifest
	first.SequenceNumber, second.SequenceNumber = 3, 4
	restoreHold := Hold{ID: first.ID, Reason: "restore"}
	c.run(c.manager.AddHold(c.now, restoreHold))
	c.runFor(5 * time.Minute)
	c.run(c.manager.KeepPoint(c.now, first, Hold{ID: first.ID, Reason: "audit"}, "alice"))
	c.run(c.manager.RemoveHold(c.now, restoreHold), nil)
	c.runFor(5 * time.Second)
	collects := listActions[Collect](c)
	if len(collects) == 0 || collects[0].Head.OldestNumber < 40 || collects[0].Retained[0].ID != first.ID {
		t.Fatalf("collections = %+v, expected old points to expire, and the held one to stay", collects)
	}
	if _, err := c.manager.KeepPoint(c.now, second, Hold{ID: second.ID}, "alice"); !errors.Is(err, ErrConflict) {
		t.Errorf("error of a hold on an expired point = %v, expected %v", err, ErrConflict)
	}
	if holds := c.listEvents(repository.EventHold); len(holds) != 1 || holds[0].User != "alice" {
		t.Errorf("hold events = %+v, expected that of alice", holds)
	}
}

func TestMemberThatCannotUploadLosesItsLeaderships(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.exportError = failExportOn(5)
	c.runFor(20 * time.Second)
	if marks := listActions[MarkBlamed](c); len(marks) != 1 || marks[0].Node != 5 {
		t.Errorf("marks = %v, expected node 5", marks)
	}
}

func TestRetryOfAPointDoesNotDelayTheHour(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.runFor(time.Hour - 6*time.Second)
	c.intercept = interceptAll[Stage]
	c.runFor(5500 * time.Millisecond)
	c.intercept = nil
	stages := listActions[Stage](c)
	c.run(c.manager.OnStaged(c.now, stages[len(stages)-1].Ticket, StageResult{}, errRepositoryFull), nil)
	c.runFor(5 * time.Second)
	if len(c.holdTimes) != 1 || c.holdTimes[0] != time.Hour {
		t.Errorf("snapshots at %v, expected one at 1h", c.holdTimes)
	}
}

func TestLatePointDoesNotDelayTheHour(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.runFor(time.Hour - 11*time.Second)
	c.intercept = interceptAll[Publish]
	c.runFor(10900 * time.Millisecond)
	c.intercept = nil
	publishes := listActions[Publish](c)
	c.run([]Action{publishes[len(publishes)-1]}, nil)
	c.runFor(5 * time.Second)
	if len(c.holdTimes) != 1 || c.holdTimes[0] != time.Hour {
		t.Errorf("snapshots at %v, expected one at 1h", c.holdTimes)
	}
}

// In each case the attempt uploads nothing, although the newest point is not the cluster's state.
func TestOutdatedPointIsReplacedAtOnce(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"restore of an empty snapshot": func(c *testCluster) { c.generation, c.workload = 2, workloadModel{} },
		"writes during a canceled restore": func(c *testCluster) {
			c.isReplacing = true
			c.runFor(5 * time.Second)
			c.isReplacing, c.workload.overwriteRate = false, 0
		},
	} {
		c := newDefaultCluster(t, overwrites)
		c.runFor(6 * time.Second)
		change(c)
		coveredTime, earlierCount := c.stored.Window.CoveredTime, len(c.listCuts())
		c.runFor(5 * time.Second)
		cuts := c.listCuts()
		if last := cuts[len(cuts)-1]; !coveredTime.Equal(cuts[earlierCount-1].Manifest.CutTime) || !last.IsRecoveryPoint || last.Manifest.IsReplaced ||
			c.now.Wall.Sub(last.Manifest.CutTime) > time.Second {
			t.Errorf("%s: covered time was %v and the last cut is %+v, expected the previous point's time and a new point", name, coveredTime, last.Manifest)
		}
	}
}

func TestKeptPointDisplacesNoSnapshotFromRetention(t *testing.T) {
	for _, retention := range []Retention{{KeepMonthly: 1}, {KeepLast: 2}} {
		c := newDefaultCluster(t, overwrites)
		c.updateSettings(func(settings *Settings) { settings.Interval = 0 })
		c.runFor(11 * time.Second)
		for range 2 {
			c.takeSnapshot()
			c.runFor(11 * time.Second)
		}
		cuts := c.listCuts()
		for _, point := range []repository.Manifest{cuts[0].Manifest, cuts[len(cuts)-1].Manifest} {
			c.run(c.manager.KeepPoint(c.now, point, Hold{ID: point.ID, Reason: "audit"}, "alice"))
		}
		if ids := c.stored.SelectExpired(retention); len(c.stored.Snapshots) != 4 || len(ids) > 0 {
			t.Errorf("%+v expires %v of %d snapshots, expected none of 4", retention, ids, len(c.stored.Snapshots))
		}
	}
}

func TestRetentionWaitsForTheKeptPointsOfRelease030(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) { settings.Interval = 0 })
	c.runFor(11 * time.Second)
	c.takeSnapshot()
	c.takeSnapshot()
	point := c.listCuts()[0].Manifest
	c.run(c.manager.KeepPoint(c.now, point, Hold{ID: point.ID, Reason: "audit"}, "alice"))
	c.stored.KeepsPointFlags, c.stored.Snapshots[0].IsKeptPoint = false, false
	c.replaceManager()
	retention := Retention{KeepMonthly: 1}
	if ids := new(c.manager.GetCatalog()).SelectExpired(retention); len(ids) > 0 {
		t.Errorf("expired snapshots = %v before the flags are known, expected none", ids)
	}
	c.run(c.manager.SetSnapshotFlags(c.now, SnapshotFlags{KeptPointIDs: []string{point.ID}}), nil)
	if ids := c.stored.SelectExpired(retention); len(ids) > 0 || c.stored.MayLackPartialFlags {
		t.Errorf("expired snapshots = %v and MayLackPartialFlags = %t, expected none and false", ids, c.stored.MayLackPartialFlags)
	}
}
