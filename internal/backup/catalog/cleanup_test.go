package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestReclaimsRecurAfterAFailedExportOrATakeover(t *testing.T) {
	c := newTestCluster(t)
	c.takeSnapshot()
	c.runFor(2 * maxRepeatInterval)
	if reclaims := listActions[Reclaim](c); len(reclaims) != 0 {
		t.Fatalf("reclaims without a failure = %+v, expected none", reclaims)
	}
	failExport := func() {
		c.runFor(10 * time.Second)
		c.exportError = failExportOn(1)
		c.run(c.manager.Submit(c.now, "request", 1))
		c.exportError = nil
	}
	for _, trigger := range []func(){failExport, c.replaceManager} {
		trigger()
		var intervals []int
		previousTime := c.now.Monotonic
		c.intercept = func(action Action) bool {
			if interceptAll[Reclaim](action) {
				intervals, previousTime = append(intervals, int((c.now.Monotonic-previousTime)/time.Second)), c.now.Monotonic
			}
			return false
		}
		c.runFor(4 * time.Hour)
		if expected := []int{40, 80, 160, 320, 640, 1280, 2560, 3600, 3600}; len(intervals) < len(expected)+2 || intervals[0] > 10 || !slices.Equal(intervals[len(intervals)-len(expected):], expected) {
			t.Errorf("seconds between reclaims = %v, expected short ones and then %v", intervals, expected)
		}
	}
}

func TestNothingExpiresWithoutPermissionToDelete(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.intercept = func(action Action) bool {
		find, isFind := action.(FindExpired)
		if isFind {
			c.enqueue(c.manager.OnExpiredFound(c.now, find, 0, repository.ErrAccessDenied))
		}
		return isFind
	}
	c.updateSettings(func(settings *Settings) {
		settings.RecoveryWindow, settings.Interval, settings.Retention.KeepLast = Duration(time.Minute), Duration(time.Minute), 1
	})
	c.runFor(5*time.Minute + time.Second)
	if !c.stored.IsDeletionDenied || len(c.stored.Snapshots) != 5 || c.stored.Window.OldestNumber != 0 {
		t.Fatalf("header = %+v with %d snapshots, expected the denial and no expiry", c.stored.Header, len(c.stored.Snapshots))
	}
	c.intercept = nil
	c.runFor(5 * time.Second)
	if c.stored.IsDeletionDenied || len(c.stored.Snapshots) != 1 || c.stored.Head.OldestNumber == 0 {
		t.Errorf("header = %+v with %d snapshots, expected expiry to resume", c.stored.Header, len(c.stored.Snapshots))
	}
}

// The copy was made during an attempt that the original went on to publish, and during a deletion.
func TestForkedClusterDeletesNothingAndStartsANewSeries(t *testing.T) {
	for name, refuse := range map[string]func(*testCluster, Action) []Action{
		"at staging": func(c *testCluster, action Action) []Action {
			if stage, isStage := action.(Stage); isStage && stage.Series == "test" {
				return c.manager.OnStaged(c.now, stage.Ticket, StageResult{}, repository.ErrForked)
			}
			return nil
		},
		"at publication": func(c *testCluster, action Action) []Action {
			if publish, isPublish := action.(Publish); isPublish && publish.Series == "test" {
				return c.manager.OnPublished(c.now, publish, repository.ErrForked)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			id := c.takeSnapshot()
			c.intercept = func(action Action) bool {
				return interceptAll[Stage](action) || dropMessages(barrier.KindExport, 2)(action)
			}
			c.run(c.manager.Submit(c.now, "request", 0))
			c.run(c.manager.Delete(c.now, []string{id}, "", ""))
			c.replaceManagerWith(func(action Action) bool {
				actions := refuse(c, action)
				c.enqueue(actions)
				return actions != nil
			})
			c.runFor(30 * time.Second)
			if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateComplete || !strings.HasPrefix(outcome.ID, "fork-") || c.chains[0][0].Pack.SnapshotID != outcome.ID {
				t.Errorf("outcome = %+v, expected a snapshot with new bases in a new series", outcome)
			}
			if len(listActions[ReportFork](c)) != 1 || c.stored.ForkTime.IsZero() || len(listActions[Reclaim](c))+len(listActions[Collect](c)) != 0 {
				t.Errorf("actions = %+v, expected one report of the fork and no deletion", c.actions)
			}
		})
	}
}

func TestNewRepositoryEndsADecisionThatCannotBePublished(t *testing.T) {
	for hasSequence, expected := range map[bool]string{true: "1:COMPLETE", false: "1:UNCONFIRMED 2:COMPLETE"} {
		c := newTestCluster(t)
		c.intercept = interceptAll[Publish]
		c.run(c.manager.Submit(c.now, "request", 0))
		c.intercept = nil
		c.run(c.manager.SetRepository(c.now, "/other", hasSequence), nil)
		c.runFor(5 * time.Second)
		c.expectOutcome("request", StateComplete, expected)
	}
}

func TestPointsExpireByTheTimeThatAMajorityHasReached(t *testing.T) {
	c := newTestCluster(t)
	c.takeSnapshot()
	expected := c.manager.PlanExpiry(c.now).Before
	if actual := c.manager.PlanExpiry(Clock{Monotonic: c.now.Monotonic, Wall: c.now.Wall.Add(time.Hour), MaxWallLead: time.Hour}).Before; !actual.Equal(expected) {
		t.Errorf("Before = %v, expected %v", actual, expected)
	}
}
