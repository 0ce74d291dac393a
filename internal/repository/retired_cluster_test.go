package repository

import (
	"errors"
	"testing"
)

func TestRetiredClusterFinishesAnInterruptedDeletionFirst(t *testing.T) {
	ctx, target := t.Context(), mustOpen(t, t.TempDir(), Options{})
	id := publishSeries(t, target, "cluster", 1, 2)[0].ID
	mustSucceed(t, appendEvent(t, target, EventDeletion, id, "expired"))
	openInterrupted := func() *RetiredCluster {
		deleteObject(t, target.driver, Deletion{ID: id}.getObjectName())
		head, err := target.ReadHead(ctx, "cluster")
		mustSucceed(t, err)
		deleteObject(t, target.driver, head.getHistoryRecord().getObjectName())
		cluster, err := target.OpenRetiredCluster(ctx, "cluster", "auditor")
		mustSucceed(t, err)
		return cluster
	}
	if err := openInterrupted().AddHold(ctx, id, "audit"); !errors.Is(err, errDeleted) {
		t.Fatalf("AddHold = %v, expected %v", err, errDeleted)
	}
	cluster := openInterrupted()
	_, err := cluster.DeleteCuts(ctx, []string{id}, false, "expired")
	if err != nil || len(cluster.Head.Events) > 0 {
		t.Errorf("the repeated deletion added the events %+v with error %v, expected none", cluster.Head.Events, err)
	}
}
