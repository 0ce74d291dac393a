package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestRequestWaitsForTheObservationAndFollowsItsResult(t *testing.T) {
	for lossCount, expectedSeries := range []string{"test", "fork"} {
		c := newTestCluster(t)
		id := c.takeSnapshot()
		c.actions = nil
		c.run(c.manager.SetOwnership(c.now, Ownership{IsObserving: true}), nil)
		c.run(c.manager.Submit(c.now, "request", 1))
		c.run(c.manager.Delete(c.now, []string{id}, "user", "test"))
		c.runFor(time.Minute)
		if len(c.actions) > 0 {
			t.Fatalf("actions during the observation = %+v, expected none", c.actions)
		}
		c.run(c.manager.SetOwnership(c.now, Ownership{LossCount: lossCount}), nil)
		c.runFor(time.Second)
		c.expectOutcome("request", StateComplete, "2:COMPLETE")
		c.replaceManager()
		c.run(c.manager.SetOwnership(c.now, Ownership{LossCount: lossCount}), nil)
		forkCount, collectionCount := len(listActions[ReportFork](c)), len(listActions[Collect](c))
		if c.stored.Series != expectedSeries || forkCount != lossCount || collectionCount != 1-lossCount {
			t.Errorf("loss count %d: series %s after %d forks and %d collections, expected series %s", lossCount, c.stored.Series, forkCount, collectionCount, expectedSeries)
		}
	}
}

func TestForkedClusterKeepsOnlyItsSettings(t *testing.T) {
	c := newTestCluster(t)
	c.updateSettings(func(settings *Settings) { settings.Interval = Duration(time.Hour) })
	c.takeSnapshot()
	config := c.manager.config
	config.Target, config.Term = Target{Series: "other"}, config.Term+1
	c.manager, c.actions = NewManager(config, c.stored, c.now), nil
	c.runFor(3 * time.Hour)
	if _, err := c.manager.Submit(c.now, "refused", 1); !errors.Is(err, ErrConflict) || len(c.actions) > 0 {
		t.Fatalf("without a repository, error = %v and actions = %+v, expected ErrConflict and none", err, c.actions)
	}
	c.run(c.manager.SetRepository(c.now, "/other", true), nil)
	if id := c.takeSnapshot(); id != "other-000001" || len(c.stored.Snapshots) != 1 {
		t.Errorf("snapshots = %+v, expected only other-000001", c.stored.Snapshots)
	}
	if c.stored.Settings.Interval == 0 || c.stored.Schedule.MissedCount > 0 {
		t.Errorf("header = %+v, expected the schedule without a miss", c.stored.Header)
	}
}

func TestDecidedAttemptOfALeftSeriesIsNotReportedAsFailed(t *testing.T) {
	for name, leaveSeries := range map[string]func(*testCluster) []Action{
		"other repository": func(c *testCluster) []Action { return c.manager.SetRepository(c.now, "/other", false) },
		"lost incarnation": func(c *testCluster) []Action { return c.manager.SetOwnership(c.now, Ownership{LossCount: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.takeSnapshot()
			c.intercept = interceptAll[Publish]
			c.run(c.manager.Submit(c.now, "request", 0))
			c.runFor(5 * time.Second)
			c.intercept = nil
			c.run(leaveSeries(c), nil)
			c.runFor(5 * time.Second)
			c.expectOutcome("request", StateComplete, "2:UNCONFIRMED 3:COMPLETE")
		})
	}
}

func TestLineageReachesBackToTheLastSeriesWithACut(t *testing.T) {
	c := newTestCluster(t)
	expectLineage := func(expected string) {
		t.Helper()
		if encoded, _ := json.Marshal(c.manager.GetHeader().Lineage); string(encoded) != expected {
			t.Errorf("lineage = %s, expected %s", encoded, expected)
		}
	}
	c.run(c.manager.SetOwnership(c.now, Ownership{Scope: new(int64(0))}), nil)
	formatLastSnapshot := func(id string) string { return fmt.Sprintf(`"last_snapshot":%q,"generation":1`, id) }
	firstID := c.takeSnapshot()
	first := fmt.Sprintf(`{"cluster_id":"test","repository":%q,"scope":0,"last_cut":%q}`, c.stored.Repository, firstID)
	c.run(c.manager.SetRepository(c.now, "/other", false), nil)
	expectLineage(`{"scope":0,"predecessors":[` + first + `],` + formatLastSnapshot(firstID) + `}`)
	c.replaceManager()
	c.run(c.manager.SetOwnership(c.now, Ownership{LossCount: 1, Scope: new(int64(7))}), nil)
	expectLineage(`{"scope":7,"predecessors":[` + first + `,{"cluster_id":"fork","repository":"/other","scope":0}],` + formatLastSnapshot(firstID) + `}`)
	id := c.takeSnapshot()
	c.run(c.manager.SetRepository(c.now, "/third", false), nil)
	expectLineage(`{"scope":7,"predecessors":[{"cluster_id":"fork","repository":"/other","scope":7,"last_cut":"` + id + `"}],` + formatLastSnapshot(id) + `}`)
}
