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

	"golang.org/x/sync/errgroup"
)

// Listing is the result of ListSnapshots.
type Listing struct {
	// Manifests has the COMPLETE snapshots, oldest first.
	Manifests []Manifest
	// FailedIDs has the snapshots that are marked FAILED. ReadFailedManifest returns their manifests.
	FailedIDs []string
	// Unreadable has the snapshots whose manifests are damaged or cannot be read.
	Unreadable []UnreadableManifest
}

// UnreadableManifest names a manifest that ListSnapshots could not use.
type UnreadableManifest struct {
	ID  string
	Err error
}

// compareIDs orders the valid ids of one cluster by attempt number.
func compareIDs(first, second string) int {
	return cmp.Or(cmp.Compare(len(first), len(second)), cmp.Compare(first, second))
}

// listIDs returns the ids of the objects named directory+id+suffix, for each suffix. Only ids that
// start with idPrefix are listed. Objects with other names are ignored.
func (r *Repository) listIDs(ctx context.Context, directory, idPrefix string) (map[string][]string, error) {
	idsBySuffix := make(map[string][]string)
	err := r.driver.List(ctx, directory+idPrefix, func(name string, _ int64) error {
		id, extension, _ := strings.Cut(name[len(directory):], ".")
		if _, _, err := ParseID(id); err == nil {
			idsBySuffix["."+extension] = append(idsBySuffix["."+extension], id)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list snapshots: %w", err)
	}
	return idsBySuffix, nil
}

// listSeries returns, for each cluster, the ids that have a manifest and no failure record, in
// order of attempt number. It also returns the ids that have a failure record.
func (r *Repository) listSeries(ctx context.Context) (series [][]string, failedIDs []string, err error) {
	idsBySuffix, err := r.listIDs(ctx, snapshotPrefix, "")
	if err != nil {
		return nil, nil, err
	}
	failedIDs = slices.Sorted(slices.Values(idsBySuffix[failureSuffix]))
	idsByCluster := make(map[string][]string)
	for _, id := range idsBySuffix[manifestSuffix] {
		if _, isFailed := slices.BinarySearch(failedIDs, id); !isFailed {
			clusterID, _, _ := strings.Cut(id, "-")
			idsByCluster[clusterID] = append(idsByCluster[clusterID], id)
		}
	}
	for _, clusterID := range slices.Sorted(maps.Keys(idsByCluster)) {
		series = append(series, slices.SortedFunc(slices.Values(idsByCluster[clusterID]), compareIDs))
	}
	return series, failedIDs, nil
}

// CountClusters returns the number of clusters that have a snapshot in the repository.
func (r *Repository) CountClusters(ctx context.Context) (int, error) {
	series, _, err := r.listSeries(ctx)
	return len(series), err
}

// runParallel calls task for each index below count, requestParallelism at a time, until one fails.
func runParallel(ctx context.Context, count int, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(requestParallelism)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return task(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// ListSnapshots reads all manifests. The snapshots of one cluster are ordered by attempt number,
// whatever its clock did, and those of different clusters are interleaved by cut time.
func (r *Repository) ListSnapshots(ctx context.Context) (Listing, error) {
	series, failedIDs, err := r.listSeries(ctx)
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{FailedIDs: failedIDs}
	sortTimes := make(map[string]time.Time)
	for _, ids := range series {
		manifests, errs := make([]Manifest, len(ids)), make([]error, len(ids))
		if err := runParallel(ctx, len(ids), func(ctx context.Context, index int) error {
			manifests[index], errs[index] = r.loadLiveManifest(ctx, ids[index])
			return nil
		}); err != nil {
			return Listing{}, err
		}
		// A snapshot sorts at the earliest cut time of itself and its successors.
		var sortTime time.Time
		for index, manifest := range slices.Backward(manifests) {
			if errs[index] == nil && (sortTime.IsZero() || manifest.CutTime.Before(sortTime)) {
				sortTime = manifest.CutTime
			}
			sortTimes[ids[index]] = sortTime
		}
		for index, err := range errs {
			if err == nil {
				listing.Manifests = append(listing.Manifests, manifests[index])
			} else if !errors.Is(err, ErrNotFound) { // Otherwise it has been deleted.
				listing.Unreadable = append(listing.Unreadable, UnreadableManifest{ID: ids[index], Err: err})
			}
		}
	}
	slices.SortStableFunc(listing.Manifests, func(a, b Manifest) int { return sortTimes[a.ID].Compare(sortTimes[b.ID]) })
	return listing, nil
}

// FindMissingPredecessors returns the predecessors of manifests that are not in listedIDs and have
// no deletion record. Something other than their cluster has removed their manifests.
func (r *Repository) FindMissingPredecessors(ctx context.Context, manifests []Manifest, listedIDs []string) ([]string, error) {
	listedIDs = slices.Sorted(slices.Values(listedIDs))
	var ids []string
	for _, manifest := range manifests {
		if _, isListed := slices.BinarySearch(listedIDs, manifest.Predecessor.ID); !isListed && manifest.Predecessor.ID != "" {
			ids = append(ids, manifest.Predecessor.ID)
		}
	}
	err := runParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		isDeleted, err := r.hasObject(ctx, formatEnvelopeName(deletionKind, ids[index]))
		if isDeleted {
			ids[index] = ""
		}
		return err
	})
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" }), err
}

// findLatest returns the last snapshot of ListSnapshots, reading one manifest per cluster. If such
// a manifest is unreadable it fails, because silently restoring an older snapshot would lose data.
func (r *Repository) findLatest(ctx context.Context) (Manifest, error) {
	series, _, err := r.listSeries(ctx)
	if err != nil {
		return Manifest{}, err
	}
	var latest Manifest
	for _, ids := range series {
		for _, id := range slices.Backward(ids) {
			manifest, err := r.loadLiveManifest(ctx, id)
			if errors.Is(err, ErrNotFound) {
				continue
			}
			if err != nil {
				return Manifest{}, fmt.Errorf("the latest snapshot is unreadable; choose an id from `stillpoint snapshot list`: %w", err)
			}
			if latest.ID == "" || !manifest.CutTime.Before(latest.CutTime) {
				latest = manifest
			}
			break
		}
	}
	if latest.ID == "" {
		return Manifest{}, fmt.Errorf("repository has no COMPLETE snapshot: %w", ErrNotFound)
	}
	return latest, nil
}
