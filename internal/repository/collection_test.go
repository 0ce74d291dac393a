package repository

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

var seedCount = flag.Int("seeds", 8, "number of seeds of the randomized collection test")

// lifecycle drives a modelCluster through random cuts, holds, expiry, deletions and interrupted collections.
type lifecycle struct {
	*modelCluster
	store             *mapDriver
	points, snapshots []Manifest
	deleted           []Link
	wasSnapshot       map[string]bool
}

func (l *lifecycle) takeCut() {
	cut := l.prepareCut([]Kind{KindScheduled, KindSafety, KindPoint}[min(2, l.random.IntN(12))])
	cut.FollowsGap = l.random.IntN(20) == 0
	l.publish(Change{Cut: cut})
	manifest := *l.head.Manifest
	if manifest.Kind != KindSafety {
		l.points = append(l.points, manifest)
	}
	if manifest.Kind != KindPoint {
		l.snapshots, l.wasSnapshot[manifest.ID] = append(l.snapshots, manifest), true
	}
}

func (l *lifecycle) runStep() {
	ctx := l.t.Context()
	switch draw := l.random.IntN(100); {
	case draw < 5 && len(l.points) > 0:
		l.points = l.points[l.random.IntN(len(l.points)):]
		number, err := NewCollector(l.target).FindOldestNumber(ctx, l.head, l.points[0].CutTime.Add(-time.Nanosecond))
		mustSucceed(l.t, err)
		l.publish(Change{OldestNumber: number})
	case draw < 14 && len(l.snapshots) > 0:
		index := l.random.IntN(len(l.snapshots))
		link := l.snapshots[index].GetLink()
		l.publish(Change{Events: []Event{{Kind: EventDeletion, Snapshot: link}}})
		l.deleted, l.snapshots = append(l.deleted, link), slices.Delete(l.snapshots, index, index+1)
	case draw < 17 && len(l.points) > 0:
		if point := l.points[l.random.IntN(len(l.points))]; !l.wasSnapshot[point.ID] {
			l.publish(Change{Events: []Event{{Kind: EventSnapshot, Point: &point}}})
			l.snapshots, l.wasSnapshot[point.ID] = append(l.snapshots, point), true
		}
	case draw < 21:
		cut := l.prepareCut(KindManual)
		_, err := l.writer.Stage(ctx, l.head, Change{Cut: cut})
		mustSucceed(l.t, err)
		ids := []string{cut.Manifest.ID}
		for _, pack := range ListPacks(cut.Shards) {
			ids = append(ids, pack.SnapshotID)
		}
		l.publish(Change{AbandonedUploads: ids})
		mustSucceed(l.t, NewCollector(l.target).DeleteUploads(ctx, ids))
	case draw < 25:
		l.changeCoordinator()
	case draw < 35:
		l.collect(l.random.IntN(2)*1000 + l.random.IntN(20))
	default:
		l.takeCut()
	}
}

// collect runs a collection that is interrupted after maxDeletionCount deletions, and checks all retained cuts.
func (l *lifecycle) collect(maxDeletionCount int) {
	errCrash := errors.New("the coordinator crashed")
	l.store.beforeDelete = func(string) error {
		maxDeletionCount--
		if maxDeletionCount < 0 {
			return errCrash
		}
		return nil
	}
	collection := Collection{Head: l.head, Deleted: l.deleted}
	for _, manifest := range l.snapshots {
		collection.Retained = append(collection.Retained, manifest.GetLink())
	}
	_, err := NewCollector(l.target).Collect(l.t.Context(), collection)
	l.store.beforeDelete = nil
	if err == nil {
		l.deleted = nil
	}
	mustSucceed(l.t, ignoreError(err, errCrash))
	for _, manifest := range l.snapshots {
		l.expectResolved(manifest.ID, manifest)
	}
	for _, manifest := range l.points {
		l.expectResolved(formatTimeSelector(manifest.CutTime.Add(time.Second)), manifest)
	}
}

func (l *lifecycle) expectNoGarbage() {
	garbage := l.store.cloneObjects()
	maps.DeleteFunc(garbage, func(name string, _ []byte) bool {
		number := parseStatementName(l.id, name)
		return !strings.HasPrefix(name, dataPrefix) && (number == 0 || number >= l.head.OldestNumber)
	})
	keep := func(manifest Manifest) error {
		// A cut also keeps a pack that it adopted although other pieces already covered it.
		references := objectSet{}
		err := errors.Join(l.target.addReferences(l.t.Context(), manifest, references), l.target.visitOwnEntries(l.t.Context(), manifest, references.addPacks))
		for _, object := range references {
			delete(garbage, object.getPath())
		}
		return err
	}
	mustSucceed(l.t, l.target.VisitPoints(l.t.Context(), l.id, time.Time{}, time.Time{}, keep))
	for _, manifest := range append(l.snapshots, *l.head.Manifest) {
		mustSucceed(l.t, keep(manifest))
	}
	if merge := l.writer.merge; merge != nil {
		delete(garbage, merge.output.getPiece().Pack.GetPath())
	}
	if len(garbage) > 0 {
		l.t.Fatalf("unreferenced objects = %v, expected none", slices.Sorted(maps.Keys(garbage)))
	}
}

func TestCollectionKeepsEveryRetainedCutAndLeavesNoGarbage(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			store := newMapDriver()
			l := &lifecycle{modelCluster: newModelCluster(t, New(store, Options{}), "c", seed), store: store, wasSnapshot: map[string]bool{}}
			l.takeCut()
			for range 300 {
				l.runStep()
			}
			l.points = []Manifest{l.publishCut(KindPoint)}
			l.publish(Change{OldestNumber: l.head.Number})
			l.collect(1 << 30)
			l.expectNoGarbage()
		})
	}
}

func TestCollectionKeepsASnapshotWhoseMetadataIsBrieflyAbsent(t *testing.T) {
	for _, isTable := range []bool{false, true} {
		store := newMapDriver()
		cluster := newModelCluster(t, New(store, Options{}), "c", 1)
		cluster.publishCut(KindPoint)
		held := cluster.publishCut(KindManual)
		for range 60 {
			cluster.publishCut(KindPoint)
		}
		cluster.publish(Change{OldestNumber: cluster.head.Number})
		name := held.getObjectName()
		if isTable {
			name = dataPrefix + held.ID + "/" + ShardTableName
		}
		data := store.objects[name]
		delete(store.objects, name)
		if freedBytes, err := NewCollector(cluster.target).Collect(t.Context(), Collection{Head: cluster.head, Retained: []Link{held.GetLink()}}); err != nil || freedBytes == 0 {
			t.Fatalf("without %s, the collection freed %d bytes with error %v, expected those of the expired points", name, freedBytes, err)
		}
		store.objects[name] = data
		cluster.expectResolved(held.ID, held)
	}
}

func TestStatementAtAFreedNumberPermitsNoDeletion(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c", 1)
	old := cluster.publishCut(KindManual)
	clear(cluster.decidedIndexes)
	collection := Collection{Retained: []Link{old.GetLink(), cluster.publishCut(KindManual).GetLink()}}
	cluster.publishCut(KindPoint)
	forged := cluster.head
	cluster.publishCut(KindPoint)
	cluster.publish(Change{OldestNumber: cluster.head.Number})
	// The forged cut names the objects of a snapshot that is not its neighbor.
	forged.Manifest.Tables, forged.Manifest.stored = old.Tables, envelope{}
	forged, err := forged.encode()
	mustSucceed(t, err)
	store.objects[forged.getObjectName()] = forged.getEnvelope().encode(nil)
	collection.Head = cluster.head
	_, err = NewCollector(cluster.target).Collect(t.Context(), collection)
	mustSucceed(t, err)
	cluster.expectResolved(old.ID, old)
}

func TestSnapshotCanBeDeletedFromAFullDirectory(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c", 1)
	cluster.target.hasReserve = true
	cluster.changeCoordinator()
	old := cluster.publishCut(KindManual).GetLink()
	clear(cluster.decidedIndexes)
	newest := cluster.publishCut(KindManual).GetLink()
	// Another user of the file system takes all space that becomes free.
	var err error
	for err == nil {
		store.capacityBytes = store.countBytes()
		err = cluster.tryPublish(Change{AbandonedUploads: []string{cluster.newID()}})
	}
	if !base.IsDiskFull(err) || !strings.HasPrefix(err.Error(), "stage") {
		t.Fatalf("error = %v, expected a full disk before the decision", err)
	}
	cluster.publish(Change{Events: []Event{{Kind: EventDeletion, Snapshot: old}}, OldestNumber: cluster.head.Number})
	if freedBytes, err := NewCollector(cluster.target).Collect(t.Context(), Collection{Head: cluster.head, Retained: []Link{newest}, Deleted: []Link{old}}); err != nil || freedBytes == 0 {
		t.Fatalf("freed %d bytes with error %v, expected those of %s", freedBytes, err, old.ID)
	}
}

func TestSnapshotsOfFormat1CanBeDeletedInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}} {
		directory := t.TempDir()
		mustSucceed(t, os.CopyFS(directory, os.DirFS("../../test/formats/testdata/0.1.0/repository")))
		source := mustOpen(t, directory, Options{SigningKey: generateSigningOptions(t).SigningKey})
		listing, err := source.ListSnapshots(t.Context())
		mustSucceed(t, err)
		cluster := newModelCluster(t, source, getClusterID(listing.Manifests[0].ID), 1)
		for step, index := range order {
			collection := Collection{Deleted: []Link{listing.Manifests[index].GetLink()}}
			cluster.publish(Change{Events: []Event{{Kind: EventDeletion, Snapshot: collection.Deleted[0]}}})
			collection.Head = cluster.head
			expected := objectSet{}
			for _, index := range order[step+1:] {
				collection.Retained = append(collection.Retained, listing.Manifests[index].GetLink())
				mustSucceed(t, source.addReferences(t.Context(), listing.Manifests[index], expected))
			}
			_, err := NewCollector(source).Collect(t.Context(), collection)
			mustSucceed(t, err)
			actual := objectSet{}
			mustSucceed(t, source.ListObjects(t.Context(), cluster.id+"-", func(object Object) error {
				actual.add(object)
				return nil
			}))
			if !maps.Equal(actual, expected) {
				t.Fatalf("order %v, step %d: objects = %v, expected %v", order, step, actual, expected)
			}
		}
		expectListed(t, source)
	}
}
