package catalog

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestScheduleIsHourlyByDefault(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(90 * time.Minute)
	c.replaceManager()
	c.runFor(2 * time.Hour)
	if expected := []time.Duration{time.Hour, 2 * time.Hour, 3 * time.Hour}; !slices.Equal(c.holdTimes, expected) || c.stored.Schedule.MissedCount != 0 {
		t.Errorf("snapshots at %v with %d missed, expected %v with none", c.holdTimes, c.stored.Schedule.MissedCount, expected)
	}
	if len(c.stored.Snapshots) != 3 {
		t.Error("retention ran without a policy")
	}
}

func TestMissedSnapshotsAreCounted(t *testing.T) {
	c := newTestCluster(t)
	c.exportError = failExportOn(2)
	c.runFor(61 * time.Minute)
	if schedule := c.stored.Schedule; schedule.MissedCount != 1 || !schedule.IsMissed {
		t.Fatalf("schedule after a failure = %+v, expected one miss", schedule)
	}
	c.exportError, c.now.Wall = nil, c.now.Wall.Add(3*time.Hour)
	c.runFor(2 * time.Minute)
	if schedule := c.stored.Schedule; schedule.MissedCount != 3 || schedule.IsMissed || len(c.stored.Attempts) != 4 {
		t.Errorf("schedule = %+v after %d attempts, expected two more misses and one more snapshot", schedule, len(c.stored.Attempts))
	}
}

func TestScheduleSurvivesAClockSteppedBack(t *testing.T) {
	c := newTestCluster(t)
	c.now.Wall = c.now.Wall.Add(-24 * time.Hour)
	c.runFor(62 * time.Minute)
	if len(c.stored.Snapshots) != 1 {
		t.Errorf("snapshots = %+v, expected one within one interval", c.stored.Snapshots)
	}
}

func TestHeldSnapshotCannotBeDeleted(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	c.run(c.manager.AddHold(c.now, Hold{ID: id, Reason: "audit"}))
	c.run(c.manager.AddHold(c.now, Hold{ID: id, Reason: "restore"}))
	c.replaceManager()
	c.run(c.manager.RemoveHold(c.now, Hold{ID: id, Reason: "restore"}), nil)
	if _, err := c.manager.Delete(c.now, []string{id}, "", ""); !errors.Is(err, ErrConflict) {
		t.Fatalf("delete error = %v, expected %v", err, ErrConflict)
	}
	c.run(c.manager.RemoveHold(c.now, Hold{ID: id, Reason: "audit"}), nil)
	c.intercept = interceptAll[Collect]
	c.run(c.manager.Delete(c.now, []string{id}, "", ""))
	if _, err := c.manager.AddHold(c.now, Hold{ID: id}); !errors.Is(err, ErrConflict) {
		t.Errorf("hold error during the deletion = %v, expected %v", err, ErrConflict)
	}
}

func TestScheduleThatIsSetBetweenHoursCutsOnTheHour(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) { settings.Interval = 0 })
	c.runFor(17*time.Minute + 3*time.Second)
	c.updateSettings(func(settings *Settings) { settings.Interval = Duration(time.Hour) })
	c.runFor(time.Hour)
	if !slices.Equal(c.holdTimes, []time.Duration{time.Hour}) || c.stored.Snapshots[0].Kind != repository.KindScheduled {
		t.Errorf("snapshots %+v at %v, expected a scheduled one at 1h", c.stored.Snapshots, c.holdTimes)
	}
}

func TestDeletionStartsWhenPublishedAndSurvivesAFailover(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	for _, intercept := range []func(Action) bool{interceptAll[Store], interceptAll[Stage], interceptAll[Publish]} {
		c.replaceManagerWith(intercept)
		c.run(c.manager.Delete(c.now, []string{id}, "", ""))
		c.run(c.manager.Delete(c.now, nil, "", ""))
		for _, collect := range listActions[Collect](c) {
			if len(collect.Deleted) != 0 || len(collect.Retained) != 1 {
				t.Fatalf("collection = %+v before the deletion is published, expected it to retain %s", collect, id)
			}
		}
	}
	c.replaceManagerWith(interceptAll[Collect])
	c.actions = nil
	c.replaceManager()
	if collects := listActions[Collect](c); len(collects) != 1 || collects[0].Deleted[0].ID != id || len(c.stored.Deletions) != 0 || c.stored.NeedsCollection {
		t.Errorf("collections = %+v, header = %+v, expected the successor to finish the deletion", collects, c.stored.Header)
	}
	if events := c.listEvents(repository.EventDeletion); len(events) != 1 {
		t.Errorf("deletion events = %+v, expected one", events)
	}
}

func TestResentCommandActsOnceAcrossAFailover(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.takeSnapshot(), c.takeSnapshot()
	for range 2 {
		command, actions, err := c.manager.RunOnce("request", func(result *Command) error {
			latest, _ := c.stored.FindLatest()
			result.IDs = []string{latest.ID}
			_, err := c.manager.Delete(c.now, result.IDs, "", "")
			return err
		})
		c.run(actions, err)
		if latest, _ := c.stored.FindLatest(); latest.ID != first || command.IDs[0] != second {
			t.Fatalf("latest = %q and result = %+v, expected %s to remain and %s to be reported", latest.ID, command, first, second)
		}
		c.replaceManager()
	}
}

func TestNoCutBuildsOnADamagedChain(t *testing.T) {
	for name, intercept := range map[string]func(Action) bool{"exporting": dropMessages(barrier.KindExport, 2), "decided": interceptAll[Publish]} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			id := c.takeSnapshot()
			c.intercept = intercept
			c.run(c.manager.Submit(c.now, "request", 1))
			c.run(c.manager.ResetDamagedChains(c.now, func(shard base.ShardID) bool { return shard == 2 }), nil)
			c.intercept = nil
			c.runFor(time.Minute)
			c.takeSnapshot()
			if c.chains[0][0].Pack.SnapshotID != id || c.chains[1][0].Pack.SnapshotID == id {
				t.Errorf("chains = %+v, expected a new base for shard 2 alone", c.chains[:2])
			}
		})
	}
}

func TestDamagedSnapshotIsNotLatestUntilItIsRepaired(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.takeSnapshot(), c.takeSnapshot()
	for _, test := range []struct {
		reason, latestID string
		state            State
	}{{"lost pack", first, StateFailed}, {"", second, StateComplete}} {
		c.run(c.manager.SetDamage(c.now, second, test.reason), nil)
		if latest, _ := c.stored.FindLatest(); latest.ID != test.latestID || c.stored.Attempts[1].State != test.state {
			t.Errorf("latest = %s and state = %s, expected %+v", latest.ID, c.stored.Attempts[1].State, test)
		}
	}
}

func TestRetentionSelectsExpired(t *testing.T) {
	var snapshots []Snapshot
	for index, text := range []string{"01-15 10:00", "01-31 23:30", "02-01 08:00", "02-02 09:00", "02-02 09:50", "02-02 10:00", "02-02 10:20"} {
		cutTime, err := time.Parse("01-02 15:04", text)
		if err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, Snapshot{Link: repository.Link{ID: strconv.Itoa(index)}, CutTime: cutTime.In(time.FixedZone("", 5*3600))})
	}
	for _, test := range []struct {
		retention Retention
		change    func(*Catalog)
		expected  string
	}{
		{Retention{}, nil, ""},
		{Retention{KeepLast: 2}, nil, "01234"},
		{Retention{KeepLast: 100}, nil, ""},
		{Retention{KeepHourly: 3}, nil, "014"},
		{Retention{KeepDaily: 3}, nil, "045"},
		{Retention{KeepMonthly: 12}, nil, "1345"},
		{Retention{KeepLast: 2, KeepMonthly: 1}, nil, "0134"},
		{Retention{KeepLast: 1}, func(c *Catalog) { c.Holds = []Hold{{ID: "2"}} }, "01345"},
		{Retention{KeepLast: 1}, func(c *Catalog) {
			c.Snapshots[1].Kind, c.Snapshots[6].Kind = repository.KindSafety, repository.KindSafety
		}, "0234"},
		{Retention{KeepLast: 1}, func(c *Catalog) { c.Snapshots[5].IsReplaced, c.Snapshots[6].IsReplaced = true, true }, "01235"},
		{Retention{KeepLast: 1}, func(c *Catalog) { c.Snapshots[6].IsDamaged = true }, "01234"},
		{Retention{KeepHourly: 3}, func(c *Catalog) { c.Snapshots[1].IsLegacy, c.Snapshots[4].IsLegacy = true, true }, "01"},
	} {
		stored := Catalog{Snapshots: slices.Clone(snapshots)}
		if test.change != nil {
			test.change(&stored)
		}
		if expired := strings.Join(stored.SelectExpired(test.retention), ""); expired != test.expected {
			t.Errorf("%+v expires %q, expected %q", test.retention, expired, test.expected)
		}
	}
}
