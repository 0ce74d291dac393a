package repository

import (
	"errors"
	"testing"
	"time"
)

func TestLatestIsNoRestoreSourceAfterARestoreHasDiscardedIt(t *testing.T) {
	c, _ := newMapCluster(t)
	earlier, latest, later := c.publishCut(KindPoint), c.publishCut(KindManual), c.publishCut(KindPoint)
	for index, step := range []struct {
		restored Manifest
		expected error
	}{{later, nil}, {earlier, ErrDiscarded}, {latest, nil}} {
		event := Event{Kind: EventRestore, Time: later.CutTime.Add(time.Duration(index+1) * time.Second), Snapshot: step.restored.GetLink(), Generation: latest.Generation + 1}
		c.publish(Change{Events: []Event{event}})
		if _, err := NewSelector(c.target).ResolveRestoreSource(t.Context(), Latest, ""); !errors.Is(err, step.expected) {
			t.Errorf("error after restore %d = %v, expected %v", index+1, err, step.expected)
		}
	}
}
