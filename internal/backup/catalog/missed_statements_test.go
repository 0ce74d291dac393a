package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestNothingIsDeletedWhileStatementsMayBeMissing(t *testing.T) {
	c := newTestCluster(t)
	id := c.takeSnapshot()
	c.takeSnapshot()
	c.mayLackStatements = true
	if _, err := c.manager.Delete(c.now, []string{id}, "user", "test"); !errors.Is(err, ErrConflict) {
		t.Fatalf("Delete returned %v, expected ErrConflict", err)
	}
	c.updateSettings(func(settings *Settings) {
		settings.Retention.KeepLast, settings.RecoveryWindow = 1, Duration(time.Second)
	})
	c.runFor(time.Minute)
	if len(c.stored.Snapshots) != 2 || c.stored.Window.OldestNumber != 0 {
		t.Fatalf("%d snapshots and oldest number %d, expected 2 and 0", len(c.stored.Snapshots), c.stored.Window.OldestNumber)
	}
	c.mayLackStatements = false
	c.runFor(time.Minute)
	if len(c.stored.Snapshots) != 1 || c.stored.Window.OldestNumber == 0 {
		t.Errorf("%d snapshots and oldest number %d, expected 1 and expired points", len(c.stored.Snapshots), c.stored.Window.OldestNumber)
	}
}

func TestStatementsAreAdoptedOnlyIfTheyHaveEachPendingDeletion(t *testing.T) {
	for kind, isAdoptionExpected := range map[repository.EventKind]bool{repository.EventHold: false, repository.EventDeletion: true} {
		c := newTestCluster(t)
		id := c.takeSnapshot()
		c.takeSnapshot()
		c.intercept = interceptAll[Stage]
		c.run(c.manager.Delete(c.now, []string{id}, "user", "test"))
		history := repository.History{Events: []repository.Event{{Kind: kind, Snapshot: repository.Link{ID: id}}}}
		history.Head.ClusterID, history.Head.Number = c.stored.Series, c.stored.Head.Number+1
		c.run(c.manager.AdoptStatements(c.now, history), nil)
		if isAdopted := c.stored.Head.Number == history.Head.Number; isAdopted != isAdoptionExpected {
			t.Errorf("missed event %s: is adopted = %t, expected %t", kind, isAdopted, isAdoptionExpected)
		}
	}
}
