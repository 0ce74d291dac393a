package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestRestoreThatStartsDuringTheExportDoesNotMarkTheCut(t *testing.T) {
	c := newTestCluster(t)
	c.exportError = func(base.NodeID) error {
		c.isReplacing = true
		return nil
	}
	if id := c.takeSnapshot(); c.listCuts()[0].Manifest.IsReplaced {
		t.Errorf("snapshot %s is marked as replaced, but was cut before the restore", id)
	}
}

func TestOnlyAFailedRestoreReinstatesItsCuts(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		c := newTestCluster(t)
		c.takeSnapshot()
		c.isReplacing = true
		id := c.takeSnapshot()
		if c.isReplacing = false; !hasFailed {
			c.generation++
		}
		c.replaceManager()
		c.runFor(time.Second)
		latest, _ := c.stored.FindLatest()
		if reinstated := c.published[len(c.published)-1].ReinstatedCuts; (latest.ID == id) != hasFailed || reinstated.HasNumber(2) != hasFailed {
			t.Errorf("latest = %s and reinstated cuts = %v with hasFailed = %v", latest.ID, reinstated, hasFailed)
		}
	}
}

func TestNewSeriesInheritsUnpublishedRestores(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Publish]
	for generation := range base.Generation(2) { // The first is decided, and the second waits for it.
		c.run(c.manager.AddEvent(c.now, repository.Event{Kind: repository.EventRestore, Generation: generation + 2}), nil)
	}
	c.intercept = nil
	c.run(c.manager.SetRepository(c.now, "/other", false), nil)
	if events := c.listEvents(repository.EventRestore); len(events) != 2 {
		t.Errorf("published restores = %+v, expected 2", events)
	}
}
