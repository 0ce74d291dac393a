package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

func TestScheduleIsHourlyByDefault(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(90 * time.Minute)
	c.replaceManager()
	c.runFor(2 * time.Hour)
	if expected := []time.Duration{time.Hour, 2 * time.Hour, 3 * time.Hour}; !slices.Equal(c.holdTimes, expected) || c.stored.Schedule.MissedCount != 0 {
		t.Errorf("snapshots at %v with %d missed, expected %v with none", c.holdTimes, c.stored.Schedule.MissedCount, expected)
	}
	if len(listActions[ApplyRetention](c)) != 0 {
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
	if schedule := c.stored.Schedule; schedule.MissedCount != 3 || schedule.IsMissed || c.stored.LastNumber != 4 {
		t.Errorf("schedule = %+v after %d attempts, expected two more misses and one more snapshot", schedule, c.stored.LastNumber)
	}
}

func TestScheduleSurvivesAClockSteppedBack(t *testing.T) {
	c := newTestCluster(t)
	c.now.Wall = c.now.Wall.Add(-24 * time.Hour)
	if c.runFor(62 * time.Minute); c.stored.Latest.ID != "1" {
		t.Errorf("latest = %q, expected a snapshot within one interval", c.stored.Latest.ID)
	}
}

func TestHeldSnapshotCannotBeDeleted(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	c.run(c.manager.AddHold(c.now, Hold{ID: id, Reason: "audit"}))
	c.run(c.manager.AddHold(c.now, Hold{ID: id, Reason: "restore"}))
	c.replaceManager()
	c.run(c.manager.RemoveHold(c.now, Hold{ID: id, Reason: "restore"}), nil)
	if _, err := c.manager.Delete(c.now, []string{id}, ""); !errors.Is(err, ErrConflict) {
		t.Fatalf("delete error = %v, expected %v", err, ErrConflict)
	}
	c.run(c.manager.RemoveHold(c.now, Hold{ID: id, Reason: "audit"}), nil)
	c.intercept = interceptAll[Sweep]
	c.run(c.manager.Delete(c.now, []string{id}, ""))
	if _, err := c.manager.AddHold(c.now, Hold{ID: id}); !errors.Is(err, ErrConflict) {
		t.Errorf("hold error during the deletion = %v, expected %v", err, ErrConflict)
	}
}

func TestDeletionStartsWhenStoredAndSurvivesAFailover(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	c.intercept = interceptAll[Store]
	c.run(c.manager.Delete(c.now, []string{id}, ""))
	if sweeps := listActions[Sweep](c); len(sweeps) != 0 {
		t.Fatalf("sweeps = %v before the deletion is stored, expected none", sweeps)
	}
	c.replaceManager()
	c.intercept = interceptAll[Sweep]
	c.run(c.manager.Delete(c.now, []string{id}, ""))
	c.replaceManager()
	if sweeps := listActions[Sweep](c); len(sweeps) != 2 || sweeps[1].Deletions[0].ID != id || len(c.stored.Deletions) != 0 || c.stored.NeedsSweep {
		t.Errorf("sweeps = %+v, header = %+v, expected the successor to finish the deletion", sweeps, c.stored.Header)
	}
}

func TestBaseOfADecidedAttemptIsDeletedAfterIt(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	c.intercept = interceptAll[Publish]
	c.run(c.manager.Submit(c.now, "request", 0))
	c.run(c.manager.Delete(c.now, []string{id}, ""))
	if sweeps := listActions[Sweep](c); len(sweeps) != 0 {
		t.Fatalf("sweeps = %v while a snapshot that builds on the deleted one is unpublished, expected none", sweeps)
	}
	c.run(c.manager.OnPublished(c.now, "2", nil), nil)
	if sweeps := listActions[Sweep](c); len(sweeps) != 1 || sweeps[0].BaseID != "2" {
		t.Errorf("sweeps = %+v, expected one that keeps snapshot 2", sweeps)
	}
}

func TestNoSnapshotBuildsOnADamagedOne(t *testing.T) {
	for name, intercept := range map[string]func(Action) bool{"exporting": dropMessages(barrier.KindExport, 2), "decided": interceptAll[Publish]} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			id := c.takeSnapshot()
			c.intercept = intercept
			c.run(c.manager.Submit(c.now, "request", 1))
			c.run(c.manager.MarkDamaged(c.now, id, "lost pack"), nil)
			c.intercept = nil
			c.runFor(time.Minute)
			c.takeSnapshot()
			if attempts := c.stored.Attempts; attempts[0].State != StateFailed || attempts[0].Cause != CauseDamaged || attempts[2].BaseID != "" {
				t.Errorf("attempts = %+v, expected the first to be damaged and the third to be full", attempts)
			}
		})
	}
}

func TestRetentionSelectsExpired(t *testing.T) {
	var cutTimes []time.Time
	for _, text := range []string{"01-15 10:00", "01-31 23:30", "02-01 08:00", "02-02 09:10", "02-02 09:50", "02-02 10:05", "02-02 10:20"} {
		cutTime, err := time.Parse("01-02 15:04", text)
		if err != nil {
			t.Fatal(err)
		}
		cutTimes = append(cutTimes, cutTime.In(time.FixedZone("", 5*3600)))
	}
	for retention, expected := range map[Retention][]int{
		{}:                            nil,
		{KeepLast: 2}:                 {0, 1, 2, 3, 4},
		{KeepLast: 100}:               nil,
		{KeepHourly: 3}:               {0, 1, 3, 5},
		{KeepDaily: 3}:                {0, 3, 4, 5},
		{KeepMonthly: 12}:             {0, 2, 3, 4, 5},
		{KeepLast: 2, KeepMonthly: 2}: {0, 2, 3, 4},
	} {
		if expired := retention.SelectExpired(cutTimes); !slices.Equal(expired, expected) {
			t.Errorf("%+v expires %v, expected %v", retention, expired, expected)
		}
	}
}

func TestFindGarbage(t *testing.T) {
	objects := []Object{{1, "shared"}, {1, "dropped"}, {2, "own"}, {3, "unknown"}, {4, "own"}, {5, "failed"}, {6, "running"}}
	garbage, err := FindGarbage(objects, []uint64{2, 4}, 6, func(number uint64) ([]Object, error) {
		return []Object{{1, "shared"}}, map[uint64]error{4: ErrUnknownReferences}[number]
	})
	if expected := []Object{{5, "failed"}, {1, "dropped"}}; err != nil || !slices.Equal(garbage, expected) {
		t.Errorf("garbage = %v, %v, expected %v", garbage, err, expected)
	}
	if garbage, err := FindGarbage(objects, []uint64{2}, 6, func(uint64) ([]Object, error) { return nil, errRepositoryFull }); err == nil {
		t.Errorf("garbage = %v although the repository is unreachable, expected an error", garbage)
	}
}
