package repository

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"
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
		cluster, err := OpenRetiredCluster(ctx, target, "cluster", "auditor")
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

func TestRetiredClusterKeepsTheNewestSnapshotOfFormat1WithoutItsManifest(t *testing.T) {
	const clusterID = "jrl3cisb2qun"
	const earlierID, absentID = clusterID + "-000003", clusterID + "-000004"
	ctx, directory := t.Context(), t.TempDir()
	mustSucceed(t, os.CopyFS(directory, os.DirFS("../../test/formats/testdata/0.1.0/repository")))
	options := generateSigningOptions(t)
	options.PublicKeys = nil
	target := mustOpen(t, directory, options)
	deleteObject(t, target.driver, snapshotPrefix+absentID+manifestSuffix)
	cluster, err := OpenRetiredCluster(ctx, target, clusterID, "auditor")
	mustSucceed(t, err)
	if _, err := cluster.DeleteCuts(ctx, []string{earlierID}, false, "expired"); err == nil || !strings.Contains(err.Error(), absentID+" has data but no manifest") {
		t.Fatalf("DeleteCuts = %v, expected a refusal that names %s", err, absentID)
	}
	for range 2 {
		_, err = cluster.DeleteCuts(ctx, []string{earlierID, absentID}, false, "expired")
		mustSucceed(t, err)
	}
	mustSucceed(t, target.ListObjects(ctx, absentID+"/", func(object Object) error { return errors.New(object.getPath() + " was not deleted") }))
}

func TestRetiredClusterRefusesATimeThatALaterSeriesCovers(t *testing.T) {
	c, _ := newMapCluster(t)
	c.publishCut(KindManual)
	successor := newModelCluster(t, c.target, NewForkID("c", 1), 2)
	successor.now = c.now.Add(time.Minute)
	successor.publishCut(KindManual)
	cluster, err := OpenRetiredCluster(t.Context(), c.target, "c", "auditor")
	mustSucceed(t, err)
	if err := cluster.AddHold(t.Context(), "@now", "audit"); !errors.Is(err, ErrAmbiguous) {
		t.Errorf("AddHold = %v, expected %v", err, ErrAmbiguous)
	}
}
