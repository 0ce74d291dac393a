package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Collector deletes the objects that published statements have discarded.
type Collector struct{ repository *Repository }

// NewCollector returns the Collector of source.
func NewCollector(source *Repository) Collector { return Collector{source} }

// Collection describes what Collect may delete.
type Collection struct {
	// Head is a statement for which PublishStatement has succeeded. Its recovery points stay, and so does
	// its newest cut, on which the next one builds.
	Head Statement
	// Retained has every snapshot of the cluster that has no EventDeletion up to Head, those that are
	// damaged or of format 1 included. It must not come from a listing, from which one can be absent.
	Retained []Link
	// Deleted has the snapshots with an EventDeletion for which Collect has not succeeded yet.
	Deleted []Link
	// Parents has the restored cuts on which a later cut may build. UnusedParents has former ones that no cut has named.
	Parents, UnusedParents []Manifest
	// IsDryRun only counts the bytes. Deleted then needs no published events.
	IsDryRun bool
	// Wait, if not nil, is called before each deletion with the size of the object.
	Wait Pacer
}

// Collect deletes the objects that only expired recovery points and deleted snapshots refer to, and then
// their statements and manifests. After an interruption, repeating it finishes the work. freedBytes
// leaves out what a versioned bucket keeps.
//
// The cuts that refer to an object are consecutive, since each cut builds on the one before and a
// dropped piece never returns. So an object of a discarded cut is garbage unless the nearest retained
// cut before or after it refers to it. Nothing is garbage merely because it is unreferenced.
func (c Collector) Collect(ctx context.Context, collection Collection) (freedBytes int64, err error) {
	pass := &collectionPass{Collection: collection, repository: c.repository}
	if err := pass.collect(ctx); err != nil {
		return pass.freedBytes.Load(), fmt.Errorf("collect the garbage of cluster %s: %w", collection.Head.ClusterID, err)
	}
	return pass.freedBytes.Load(), nil
}

// maxListedObjectCount is the number of listed objects from which a collection deletes packs before it lists more.
// A day of recovery points of 400 nodes has 7 million.
const maxListedObjectCount = 1 << 15

// collectionPass is one call of Collect.
type collectionPass struct {
	Collection
	repository *Repository
	freedBytes atomic.Int64
	// alwaysKept has the objects that cuts without an authentic manifest may need.
	alwaysKept keptObjects
}

// retainedCut is a cut whose objects stay. Of a run of recovery points, only the ends are listed.
type retainedCut struct {
	id   string
	load func(context.Context) (Manifest, error)
}

func newRetainedCut(manifest Manifest) retainedCut {
	return retainedCut{manifest.ID, func(context.Context) (Manifest, error) { return manifest, nil }}
}

// discardedCut is an expired or deleted cut. Its manifest is nil if it is lost.
type discardedCut struct {
	id       string
	manifest *Manifest
	// previousID is the cut before it in the sequence, if that is known.
	previousID string
	// isUnverified is set if no chain of hashes leads to its statement, because a later one is damaged, or this one is forged.
	isUnverified bool
}

func (c *collectionPass) collect(ctx context.Context) error {
	for _, link := range c.Deleted {
		if err := checkOwnID(c.Head.ClusterID, link.ID); err != nil {
			return err
		}
		if slices.ContainsFunc(c.Retained, func(retained Link) bool { return retained.ID == link.ID }) {
			return fmt.Errorf("snapshot %s is both retained and deleted", link.ID)
		}
	}
	// Without this check, an unmounted directory would look like finished work.
	if err := c.repository.checkHeadNumber(ctx, c.Head.ClusterID, c.Head.Number, maxSequenceNumber); err != nil {
		return err
	}
	expired, err := NewCollector(c.repository.withoutSignatureChecks()).readExpiredStatements(ctx, c.Head)
	if err != nil {
		return err
	}
	discarded, err := c.addDeletedSnapshots(ctx, expired.cuts)
	if err != nil {
		return err
	}
	remnants, err := c.surveyFormat1Attempts(ctx, discarded)
	if err != nil {
		return err
	}
	if err := c.retainParents(ctx); err != nil {
		return err
	}
	discarded = slices.SortedStableFunc(slices.Values(append(discarded, remnants...)), func(a, b discardedCut) int { return compareIDs(a.id, b.id) })
	if err := c.deleteGarbage(ctx, discarded); err != nil || c.IsDryRun {
		return err
	}
	err = runParallel(ctx, len(c.Deleted), func(ctx context.Context, index int) error {
		return newMarkerStore(c.repository).deleteManifest(ctx, c.Deleted[index].ID)
	})
	if err != nil {
		return err
	}
	if len(expired.names) > 0 {
		if err := c.repository.writeAnchor(ctx, c.Head); err != nil {
			return err
		}
	}
	err = runParallel(ctx, len(expired.names), func(ctx context.Context, index int) error {
		return c.repository.deleteObject(ctx, expired.names[index])
	})
	return cmp.Or(err, c.repository.checkHeadNumber(ctx, c.Head.ClusterID, c.Head.Number, maxSequenceNumber))
}

// addDeletedSnapshots returns the expired and the deleted cuts, ordered by attempt number.
func (c *collectionPass) addDeletedSnapshots(ctx context.Context, expired []discardedCut) ([]discardedCut, error) {
	deleted := make([]discardedCut, len(c.Deleted))
	err := runParallel(ctx, len(deleted), func(ctx context.Context, index int) error {
		deleted[index].id = c.Deleted[index].ID
		manifest, err := c.repository.loadLinkedManifest(ctx, c.Deleted[index])
		if IsDamage(err) || isUnverified(err) {
			return nil
		}
		deleted[index].manifest = &manifest
		return err
	})
	for _, parent := range c.UnusedParents {
		deleted = append(deleted, discardedCut{id: parent.ID, manifest: &parent})
	}
	// Of the cuts with one id the first stays, so the unverified ones go last.
	unverifiedCount := sort.Search(len(expired), func(index int) bool { return !expired[index].isUnverified })
	cuts := slices.Concat(addAncestors(slices.Concat(expired[unverifiedCount:], deleted)), addAncestors(expired[:unverifiedCount]))
	slices.SortStableFunc(cuts, func(a, b discardedCut) int { return compareIDs(a.id, b.id) })
	return slices.CompactFunc(cuts, func(a, b discardedCut) bool { return a.id == b.id }), err
}

// listRetainedCuts returns the retained cuts with authentic manifests, ordered by attempt number.
func (c *collectionPass) listRetainedCuts() []retainedCut {
	var cuts []retainedCut
	if newest := c.Head.Manifest; newest != nil {
		cuts = append(cuts, newRetainedCut(*newest))
	}
	for _, parent := range c.Parents {
		for _, ancestor := range append(parent.ListAncestors(), parent) {
			cuts = append(cuts, newRetainedCut(ancestor))
		}
	}
	for _, run := range c.Head.Runs {
		for _, end := range []RunEnd{run.First, run.Last} {
			cuts = append(cuts, retainedCut{end.ID, func(ctx context.Context) (Manifest, error) {
				return NewCollector(c.repository.withoutSignatureChecks()).readRunEnd(ctx, c.Head.ClusterID, end)
			}})
		}
	}
	for _, link := range c.Retained {
		if getClusterID(link.ID) == c.Head.ClusterID && !link.isUnauthenticated() {
			cuts = append(cuts, retainedCut{link.ID, func(ctx context.Context) (Manifest, error) { return c.repository.loadLinkedManifest(ctx, link) }})
		}
	}
	slices.SortStableFunc(cuts, func(a, b retainedCut) int { return compareIDs(a.id, b.id) })
	return slices.CompactFunc(cuts, func(a, b retainedCut) bool { return a.id == b.id })
}

// deleteGarbage handles each group of discarded cuts that lie between the same two retained ones.
func (c *collectionPass) deleteGarbage(ctx context.Context, discarded []discardedCut) error {
	retained := c.listRetainedCuts()
	groups := make(map[int][]discardedCut)
	for _, cut := range discarded {
		next := sort.Search(len(retained), func(index int) bool { return compareIDs(retained[index].id, cut.id) >= 0 })
		isPoint := slices.ContainsFunc(c.Head.Runs, func(run Run) bool {
			return compareIDs(run.First.ID, cut.id) <= 0 && compareIDs(cut.id, run.Last.ID) <= 0
		})
		if !isPoint && (next == len(retained) || retained[next].id != cut.id) {
			groups[next] = append(groups[next], cut)
		}
	}
	var firstErr error
	for _, next := range slices.Sorted(maps.Keys(groups)) {
		group := groups[next]
		kept := keptObjects{references: maps.Clone(c.alwaysKept.references), lastNumber: c.alwaysKept.lastNumber}
		var err error
		if next > 0 {
			err = c.keepEarlierReferences(ctx, &kept, retained[next-1])
		}
		if err == nil && next < len(retained) {
			err = c.keepLaterReferences(ctx, &kept, retained[next], group[len(group)-1])
		}
		if err == nil && slices.ContainsFunc(group, func(cut discardedCut) bool { return cut.isUnverified }) {
			err = c.keepObjectsOutsideGroup(ctx, &kept, retained[:next], retained[next:])
		}
		if err != nil {
			return err
		}
		firstErr = cmp.Or(firstErr, c.deleteGroup(ctx, group, kept))
	}
	return firstErr
}

// keptObjects has the objects that the two retained cuts around a group need.
type keptObjects struct {
	references objectSet
	// All objects of attempts up to lastNumber stay too.
	lastNumber uint64
	// So do those from firstLaterNumber on, unless that is 0.
	firstLaterNumber uint64
}

func (k keptObjects) hasObject(key objectKey, _ Object) bool {
	_, isReferenced := k.references[key]
	isEarlier := k.lastNumber > 0 && getAttemptNumber(key.snapshotID) <= k.lastNumber
	isLater := k.firstLaterNumber > 0 && getAttemptNumber(key.snapshotID) >= k.firstLaterNumber
	return isReferenced || isEarlier || isLater
}

// deleteGroup deletes the objects that the cuts of group refer to, as far as they can still be read, except
// kept. The tables stay until all packs are gone, since a repetition needs them.
func (c *collectionPass) deleteGroup(ctx context.Context, group []discardedCut, kept keptObjects) error {
	garbage := make(objectSet)
	var refusal error
	// deletePacks spares those in shared, which the next cut could list again.
	deletePacks := func(minCount int, shared objectSet) error {
		if len(garbage) < minCount {
			return nil
		}
		maps.DeleteFunc(garbage, kept.hasObject)
		var packs []Object
		for key, object := range garbage {
			if _, isShared := shared[key]; !isShared && !strings.HasPrefix(object.Name, ShardTableName) {
				packs = append(packs, object)
				delete(garbage, key)
			}
		}
		err := c.deleteObjects(ctx, packs)
		refusal = cmp.Or(refusal, err)
		return ignoreError(err, ErrAccessDenied)
	}
	// A cut adds only its own entries to the references of the cut before it.
	var completeID string
	var references objectSet
	for batch := range slices.Chunk(group, requestParallelism) {
		additions := make([]objectSet, len(batch))
		err := runParallel(ctx, len(batch), func(ctx context.Context, index int) (err error) {
			additions[index], err = c.listOwnObjects(ctx, batch[index])
			return err
		})
		if err != nil {
			return err
		}
		for index, cut := range batch {
			if cut.manifest != nil {
				var err error
				if completeID == "" || cut.previousID != completeID {
					references = make(objectSet)
					err = c.repository.addReferences(ctx, *cut.manifest, references)
					maps.Copy(garbage, references)
				}
				if err == nil {
					completeID = cut.id
				} else if !IsDamage(err) {
					return err
				}
				// A merged table is never adopted if the next cut starts every chain anew.
				if key := cut.manifest.getPendingMergeKey(); key != (objectKey{}) {
					garbage.add(Object{key.snapshotID, key.name, garbage[key].Size})
				}
			}
			maps.Copy(garbage, additions[index])
			// The shared packs, and about two tables for each cut, stay in garbage.
			if err := deletePacks(maxListedObjectCount+len(references)+2*len(group), references); err != nil {
				return err
			}
		}
	}
	err := deletePacks(0, nil)
	if err != nil || refusal != nil {
		return cmp.Or(err, refusal)
	}
	return c.deleteObjects(ctx, slices.Collect(maps.Values(garbage)))
}

// listOwnObjects returns the tables of cut and the packs that it adopted. If its own table is lost, the
// packs that its attempt wrote take their place.
func (c *collectionPass) listOwnObjects(ctx context.Context, cut discardedCut) (objectSet, error) {
	objects := make(objectSet)
	if cut.manifest != nil && !cut.manifest.isFormat1() {
		objects.addTables(cut.manifest.Tables)
		if err := c.repository.visitOwnEntries(ctx, *cut.manifest, objects.addPacks); !IsDamage(err) {
			return objects, err
		}
	}
	return objects, c.repository.ListObjects(ctx, cut.id+"/", func(object Object) error {
		// A merged table is stored with its newest input, and may still be waiting for its adoption.
		if !strings.HasPrefix(object.Name, ShardTableName+"-") {
			objects.add(object)
		}
		return nil
	})
}

// keepEarlierReferences keeps the objects of the retained cut before a group. If that cut is too damaged
// to name them, it keeps every object that was written before it.
func (c *collectionPass) keepEarlierReferences(ctx context.Context, kept *keptObjects, retained retainedCut) error {
	err := c.keepReferences(ctx, kept, retained, false)
	if IsDamage(err) {
		kept.lastNumber = getAttemptNumber(retained.id)
		return nil
	}
	return err
}

// keepLaterReferences does the same for the retained cut after a group. If that one is damaged, it keeps
// all objects of the group's last cut, which has every one that the two share.
func (c *collectionPass) keepLaterReferences(ctx context.Context, kept *keptObjects, retained retainedCut, last discardedCut) error {
	err := c.keepReferences(ctx, kept, retained, true)
	if IsDamage(err) && last.manifest != nil && !last.isUnverified {
		err = c.keepReferences(ctx, kept, newRetainedCut(*last.manifest), true)
	}
	if IsDamage(err) {
		kept.lastNumber = math.MaxUint64
		return nil
	}
	return err
}

// keepObjectsOutsideGroup restricts a group whose cuts may name any object to those that were written between
// its two retained cuts. A merge from that time may have been adopted only after the second one.
func (c *collectionPass) keepObjectsOutsideGroup(ctx context.Context, kept *keptObjects, earlier, later []retainedCut) error {
	if len(earlier) > 0 {
		kept.lastNumber = max(kept.lastNumber, getAttemptNumber(earlier[len(earlier)-1].id))
	}
	if len(later) == 0 {
		return nil
	}
	kept.firstLaterNumber = getAttemptNumber(later[0].id)
	return errors.Join(c.keepLaterReferences(ctx, kept, later[min(1, len(later)-1)], discardedCut{}), c.keepLaterReferences(ctx, kept, later[len(later)-1], discardedCut{}))
}

func (c *collectionPass) keepReferences(ctx context.Context, kept *keptObjects, retained retainedCut, isLater bool) error {
	manifest, err := retained.load(ctx)
	if err == nil {
		err = c.repository.addReferences(ctx, manifest, kept.references)
	}
	c.repository.reportDamage(err)
	if isLater {
		kept.references[manifest.getPendingMergeKey()] = Object{}
	}
	return err
}

// deleteObjects continues after a refusal, since an object lock may cover only some of objects.
func (c *collectionPass) deleteObjects(ctx context.Context, objects []Object) error {
	var refusals errgroup.Group
	err := runParallel(ctx, len(objects), func(ctx context.Context, index int) error {
		object := objects[index]
		if c.IsDryRun {
			c.freedBytes.Add(object.Size)
			return nil
		}
		if err := c.Wait.waitForBytes(ctx, int(object.Size)); err != nil {
			return err
		}
		isFreed, err := c.repository.driver.Delete(ctx, object.getPath())
		if isFreed {
			c.freedBytes.Add(object.Size)
		}
		if errors.Is(err, ErrAccessDenied) {
			refusals.Go(func() error { return err })
			return nil
		}
		return err
	})
	return cmp.Or(err, refusals.Wait())
}

// DeleteUploads deletes everything that the attempts or upload jobs ids wrote or began to write. Each id
// must be in the AbandonedUploads of a published statement: before that, a copy of the cluster could
// still adopt its objects.
func (c Collector) DeleteUploads(ctx context.Context, ids []string) error {
	return runParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		clusterID, _, err := ParseID(ids[index])
		if err == nil {
			err = c.repository.CheckCluster(ctx, clusterID)
		}
		if err == nil {
			err = c.repository.driver.AbortUploads(ctx, dataPrefix+ids[index]+"/", func(string) bool { return true })
		}
		if err != nil {
			return err
		}
		var objects []Object
		err = c.repository.ListObjects(ctx, ids[index]+"/", func(object Object) error {
			objects = append(objects, object)
			return nil
		})
		if err != nil {
			return err
		}
		return (&collectionPass{repository: c.repository}).deleteObjects(ctx, objects)
	})
}
