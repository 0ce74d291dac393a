package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// RetiredCluster makes the decisions of a cluster that no longer exists, by appending to its sequence. If
// the cluster runs after all, it sees a fork and continues under a new id, so neither deletes what the
// other needs. It is not safe for concurrent use.
type RetiredCluster struct {
	ClusterState
	ID string
	// LastActivityTime is when the cluster itself last published. It is zero after a decision in its place.
	LastActivityTime time.Time

	repository *Repository
	user       string
}

// OpenRetiredCluster reads the history of a cluster. user is recorded with each decision.
func OpenRetiredCluster(ctx context.Context, r *Repository, clusterID, user string) (*RetiredCluster, error) {
	state, err := r.ReadClusterState(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	// A hidden record could be a hold, or a snapshot that needs what a deletion would free.
	if _, err := NewAuditor(r).CheckDeleteMarkers(ctx, clusterID); err != nil {
		return nil, err
	}
	cluster := &RetiredCluster{ClusterState: state, ID: clusterID, repository: r, user: user}
	switch {
	case state.Head.Number == 0:
		// An unreadable newest snapshot must not keep it from being deleted.
		newest, _ := NewSelector(r).ResolveInSeries(ctx, Latest, clusterID)
		cluster.LastActivityTime = newest.CutTime
	case !state.Head.IsRetired:
		cluster.LastActivityTime = state.Head.Time
	}
	return cluster, nil
}

// ResolveID returns the id that selector stands for. An id stands for itself, even that of a damaged snapshot.
func (c *RetiredCluster) ResolveID(ctx context.Context, selector string) (string, error) {
	if _, _, err := ParseID(selector); err == nil {
		return selector, nil
	}
	manifest, err := NewSelector(c.repository).Resolve(ctx, selector, c.ID)
	return manifest.ID, err
}

// finishHead stores the records of the newest statement, whose writer may have died. A decision that reads
// manifests or deletion records must call it first.
func (c *RetiredCluster) finishHead(ctx context.Context) error {
	if c.Head.Number == 0 {
		return nil
	}
	return c.repository.PublishStatement(ctx, c.Head)
}

func (c *RetiredCluster) publish(ctx context.Context, change Change) error {
	change.Time, change.isRetired = time.Now(), true
	for index := range change.Events {
		change.Events[index].User = c.user
	}
	head, err := c.repository.AppendChange(ctx, c.ID, c.Head, change)
	if err != nil {
		return err
	}
	c.Head = head
	c.applyEvents(head.Events)
	return nil
}

// AddHold exempts a cut from deletion. A recovery point becomes a snapshot.
func (c *RetiredCluster) AddHold(ctx context.Context, selector, reason string) error {
	if err := c.finishHead(ctx); err != nil {
		return err
	}
	manifest, err := NewSelector(c.repository).Resolve(ctx, selector, c.ID)
	if err == nil {
		err = checkOwnID(c.ID, manifest.ID)
	}
	// Here @now means the last cut of the series, wherever its cluster has continued.
	if limit, _ := ParseTime(strings.TrimPrefix(selector, "@")); err == nil && limit.Equal(maxTime) {
		err = NewSelector(c.repository).checkNotReplaced(ctx, selector, manifest, limit, skipClones)
	} else if err == nil {
		err = NewSelector(c.repository).CheckTimeIsCovered(ctx, selector, manifest)
	}
	if err != nil {
		return err
	}
	events := []Event{{Kind: EventHold, Snapshot: manifest.GetLink(), CutTime: manifest.CutTime, Reason: reason}}
	_, err = c.repository.ReadFailedManifest(ctx, manifest.ID)
	if errors.Is(err, ErrNotFound) && !errors.Is(err, errDeleted) {
		events = slices.Insert(events, 0, Event{Kind: EventSnapshot, Point: &manifest})
		err = cmp.Or(CheckPointIntact(manifest, c.Head.DamagedPoints), NewCutChecker(c.repository).CheckObjectsExist(ctx, manifest))
	}
	if err != nil {
		return err
	}
	return c.publish(ctx, Change{Events: events})
}

// RemoveHold releases the hold with reason.
func (c *RetiredCluster) RemoveHold(ctx context.Context, id, reason string) error {
	index := slices.IndexFunc(c.Holds, func(hold Event) bool { return hold.Snapshot.ID == id && hold.Reason == reason })
	if index < 0 {
		return fmt.Errorf("snapshot %s has no hold with the reason %q", id, reason)
	}
	return c.publish(ctx, Change{Events: []Event{{Kind: EventRelease, Snapshot: c.Holds[index].Snapshot, Reason: reason}}})
}

// DeleteCuts deletes the snapshots ids, and all recovery points if deletesPoints. It refuses a held
// snapshot. Repeating it finishes an interrupted deletion.
func (c *RetiredCluster) DeleteCuts(ctx context.Context, ids []string, deletesPoints bool, reason string) (freedBytes int64, err error) {
	if err := c.finishHead(ctx); err != nil {
		return 0, err
	}
	retained, err := c.listRetained(ctx)
	if err == nil {
		err = c.addUnrecordedSnapshots(ctx, retained, ids)
	}
	if err != nil {
		return 0, err
	}
	var change Change
	var deleted []Link
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if index := slices.IndexFunc(c.Holds, func(hold Event) bool { return hold.Snapshot.ID == id }); index >= 0 {
			return 0, fmt.Errorf("snapshot %s has a hold with the reason %q", id, c.Holds[index].Reason)
		}
		link, isRetained := retained[id]
		if isRetained {
			change.Events = append(change.Events, Event{Kind: EventDeletion, Snapshot: link, Reason: reason})
		} else if err := c.checkDeleted(ctx, id); err != nil {
			return 0, err
		}
		deleted = append(deleted, Link{id, link.Hash})
		delete(retained, id)
	}
	if deletesPoints && len(c.Head.Runs) > 0 {
		change.Events = append(change.Events, Event{Kind: EventExpiry, Reason: reason})
	}
	change.dropsCuts = deletesPoints || len(c.Head.Runs) == 0
	if err := c.publish(ctx, change); err != nil {
		return 0, err
	}
	for _, id := range c.deletedIDs { // Collect keeps the objects of one whose deletion record it cannot verify.
		if isFormat1ID(id) && !slices.Contains(ids, id) {
			deleted = append(deleted, Link{ID: id})
		}
	}
	return NewCollector(c.repository).Collect(ctx, Collection{Head: c.Head, Retained: slices.Collect(maps.Values(retained)), Deleted: deleted})
}

// addUnrecordedSnapshots adds to retained those of deletedIDs that have only a shard table of format 1, and fails
// if there is another. In that format no record names the newest snapshot, so if its manifest is absent, it
// looks like an attempt that was never published.
func (c *RetiredCluster) addUnrecordedSnapshots(ctx context.Context, retained map[string]Link, deletedIDs []string) error {
	if c.Head.Manifest != nil || c.Head.NewestSnapshot.ID != "" {
		return nil
	}
	return c.repository.ListObjects(driver.WithVersionListing(ctx), c.ID+"-", func(object Object) error {
		id := object.SnapshotID
		_, isRetained := retained[id]
		isFormat1Table := object.Name == ShardTableName && isFormat1ID(id)
		if isRetained || !isFormat1Table || slices.Contains(c.deletedIDs, id) {
			return nil
		}
		if isDeleted, err := c.repository.IsDeleted(ctx, id); isDeleted || err != nil {
			return err
		}
		if !slices.Contains(deletedIDs, id) {
			return fmt.Errorf("snapshot %s has data but no manifest, and may need the objects of earlier snapshots; restore its manifest, or add its id to this deletion", id)
		}
		retained[id] = Link{ID: id}
		return nil
	})
}

func (c *RetiredCluster) checkDeleted(ctx context.Context, id string) error {
	if slices.Contains(c.deletedIDs, id) {
		return nil
	}
	if checkOwnID(c.ID, id) == nil {
		if _, isDeleted, err := newMarkerStore(c.repository).readDeletion(ctx, id, false); isDeleted || err != nil {
			return err
		}
	}
	return fmt.Errorf("cluster %s has no snapshot %.100q: %w", c.ID, id, ErrNotFound)
}

// listRetained returns the snapshots that are not deleted, by id. Those of format 1 are not in the history,
// so it adds each snapshot that a manifest or a record names, even if its own manifest is absent.
func (c *RetiredCluster) listRetained(ctx context.Context) (map[string]Link, error) {
	entries, err := NewAuditor(c.repository).readAllSeriesEntries(ctx, c.ID)
	if err != nil {
		return nil, err
	}
	retained := make(map[string]Link)
	for _, entry := range entries {
		if _, isKnown := retained[entry.link.ID]; !isKnown {
			retained[entry.link.ID] = entry.link
		}
		retained[entry.predecessor.ID] = entry.predecessor
	}
	delete(retained, "")
	needsSignature := slices.ContainsFunc(entries, func(entry seriesEntry) bool { return entry.isSigned })
	for _, entry := range entries {
		if entry.kind == deletionKind && entry.err == nil && (entry.isSigned || !needsSignature) {
			delete(retained, entry.link.ID)
		}
	}
	for _, id := range c.deletedIDs { // Its deletion record may have the signature of a former key.
		delete(retained, id)
	}
	for _, event := range c.Snapshots {
		retained[event.Snapshot.ID] = event.Snapshot
	}
	return retained, nil
}
