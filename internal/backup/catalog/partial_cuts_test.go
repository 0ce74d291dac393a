package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestCompleteCutsDoNotExpireWhileCutsArePartial(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.updateSettings(func(settings *Settings) {
		settings.RecoveryWindow, settings.Retention.KeepLast = Duration(time.Minute), 1
	})
	isPartial, getCluster := false, c.manager.config.GetCluster
	c.manager.config.GetCluster = func() Cluster {
		cluster := getCluster()
		cluster.MayHavePartialTransactions = isPartial
		return cluster
	}
	takeSnapshot := func(requestID string, expected State) string {
		c.run(c.manager.Submit(c.now, requestID, 0))
		c.runFor(3 * time.Minute)
		outcome := c.manager.GetOutcome(c.now, requestID)
		if outcome.State != expected || len(outcome.Attempts) != 1 {
			t.Fatalf("outcome = %+v, expected %s after one attempt", outcome, expected)
		}
		return outcome.ID
	}
	completeID := takeSnapshot("complete", StateComplete)
	lastCompleteNumber := c.stored.Head.Number
	expectKept := func(isExpected bool) {
		t.Helper()
		_, hasSnapshot := c.stored.FindSnapshot(completeID)
		if hasPoint := c.stored.Window.OldestNumber < lastCompleteNumber; hasSnapshot != isExpected || hasPoint != isExpected {
			t.Errorf("the last COMPLETE snapshot is kept: %t, and the last point: %t, expected %t", hasSnapshot, hasPoint, isExpected)
		}
	}
	isPartial = true
	takeSnapshot("first", StatePartial)
	takeSnapshot("second", StatePartial)
	if expectKept(true); len(c.stored.Snapshots) != 2 {
		t.Errorf("snapshots = %+v, expected the last COMPLETE and the last PARTIAL one", c.stored.Snapshots)
	}
	isPartial = false
	takeSnapshot("repaired", StateComplete)
	expectKept(false)
}

func TestPointRequestAddsNoSnapshot(t *testing.T) {
	c := newTestCluster(t)
	c.run(c.manager.Submit(c.now, PointRequestPrefix+"base", 0))
	c.runFor(5 * time.Second)
	outcome, cuts := c.manager.GetOutcome(c.now, PointRequestPrefix+"base"), c.listCuts()
	if outcome.State != StateComplete || len(cuts) != 1 || cuts[0].Manifest.Kind != repository.KindPoint {
		t.Fatalf("outcome = %+v after %d cuts, expected one COMPLETE cut of kind point", outcome, len(cuts))
	}
	if len(c.stored.Snapshots) > 0 || !outcome.Attempts[0].IsRecoveryPoint {
		t.Errorf("snapshots = %+v and attempts = %+v, expected only a recovery point", c.stored.Snapshots, outcome.Attempts)
	}
}

func TestRetentionWaitsForThePartialFlagsOfRelease021(t *testing.T) {
	c := newTestCluster(t)
	c.takeSnapshot()
	c.takeSnapshot()
	c.stored.KeepsPartialFlags = false
	c.replaceManager()
	c.updateSettings(func(settings *Settings) { settings.Retention.KeepLast = 1 })
	c.runFor(time.Minute)
	c.run(c.manager.SetSnapshotFlags(c.now, SnapshotFlags{PartialIDs: []string{c.stored.Head.Cut.ID}}), nil)
	c.runFor(time.Minute)
	if ids := c.stored.SelectExpired(c.stored.Settings.Retention); len(ids) > 0 {
		t.Errorf("expired snapshots = %v, expected none", ids)
	}
	if latest, _ := c.stored.FindLatest(); len(c.stored.Snapshots) != 2 || latest != c.stored.Snapshots[0] {
		t.Fatalf("snapshots = %+v, expected the COMPLETE one as the latest, and the PARTIAL one", c.stored.Snapshots)
	}
	c.takeSnapshot()
	if c.runFor(time.Minute); len(c.stored.Snapshots) != 1 {
		t.Errorf("snapshots = %+v, expected only the new one", c.stored.Snapshots)
	}
}
