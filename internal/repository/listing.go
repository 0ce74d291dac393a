package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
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

// SelectCluster returns the part of l that belongs to a cluster and to the ids under which it continued.
// It returns all of l for an empty clusterID.
func (l Listing) SelectCluster(clusterID string) Listing {
	isOther := func(id string) bool { return clusterID != "" && !isOfCluster(getClusterID(id), clusterID) }
	return Listing{
		Manifests:  slices.DeleteFunc(slices.Clone(l.Manifests), func(manifest Manifest) bool { return isOther(manifest.ID) }),
		FailedIDs:  slices.DeleteFunc(slices.Clone(l.FailedIDs), isOther),
		Unreadable: slices.DeleteFunc(slices.Clone(l.Unreadable), func(manifest UnreadableManifest) bool { return isOther(manifest.ID) }),
	}
}

// UnreadableManifest names a manifest that ListSnapshots could not use.
type UnreadableManifest struct {
	ID  string
	Err error
}

// listIDs returns the ids of the objects named directory+id+suffix, for each suffix. Only ids that
// start with idPrefix are listed. Objects with other names are ignored.
func (r *Repository) listIDs(ctx context.Context, directory, idPrefix string) (map[string][]string, error) {
	idsBySuffix := make(map[string][]string)
	err := r.driver.List(driver.WithVersionListing(ctx), directory+idPrefix, func(name string, _ int64) error {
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

// listSeries returns, for each cluster, the ids that have a manifest, in order of attempt number. It also
// returns the ids that may have a failure record.
func (r *Repository) listSeries(ctx context.Context) (series map[string][]string, mayHaveFailed map[string]bool, err error) {
	idsBySuffix, err := r.listIDs(ctx, snapshotPrefix, "")
	if err != nil {
		return nil, nil, err
	}
	series, mayHaveFailed = make(map[string][]string), make(map[string]bool)
	for _, id := range slices.SortedFunc(slices.Values(idsBySuffix[manifestSuffix]), compareIDs) {
		series[getClusterID(id)] = append(series[getClusterID(id)], id)
	}
	for _, id := range idsBySuffix[failureSuffix] {
		mayHaveFailed[id] = true
	}
	return series, mayHaveFailed, r.driver.List(driver.WithVersionListing(ctx), failurePrefix, func(name string, _ int64) error {
		id, _, _ := strings.Cut(name[len(failurePrefix):], "/")
		mayHaveFailed[id] = true
		return nil
	})
}

// readListedManifests returns a manifest or an error for each of ids. The error is ErrFailed for a FAILED
// snapshot, even if its manifest is the damaged part, and ErrNotFound for a deleted one.
func (r *Repository) readListedManifests(ctx context.Context, ids []string, mayHaveFailed map[string]bool) ([]Manifest, []error, error) {
	manifests, errs := make([]Manifest, len(ids)), make([]error, len(ids))
	return manifests, errs, runParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		manifest, err := r.ReadFailedManifest(ctx, ids[index])
		if mayHaveFailed[ids[index]] && !errors.Is(err, ErrNotFound) {
			err = cmp.Or(newMarkerStore(r).checkNotFailed(ctx, ids[index], manifest.stored.isSigned), err)
		}
		manifests[index], errs[index] = manifest, err
		return nil
	})
}

// isListingLinked reports whether the sorted ids include the newest snapshot of the cluster, and each predecessor of
// their manifests that exists. An unreadable head proves nothing, and must not keep the manifests from being listed.
func (r *Repository) isListingLinked(ctx context.Context, clusterID string, ids []string, manifests []Manifest) bool {
	isListed := func(id string) bool {
		_, isFound := slices.BinarySearchFunc(ids, id, compareIDs)
		return isFound || id == ""
	}
	head, _ := r.withoutSignatureChecks().ReadHead(ctx, clusterID)
	return isListed(head.NewestSnapshot.ID) && runParallel(ctx, len(manifests), func(ctx context.Context, index int) error {
		if id := manifests[index].Predecessor.ID; !isListed(id) {
			if isPresent, _ := r.hasObject(ctx, formatManifestName(id)); isPresent {
				return driver.ErrExists
			}
		}
		return nil
	}) == nil
}

// addRecordedIDs returns the sorted union of ids and the snapshots that the cluster's history has not deleted, and
// adds those that it has found damaged to mayHaveFailed.
func (r *Repository) addRecordedIDs(ctx context.Context, clusterID string, ids []string, mayHaveFailed map[string]bool) ([]string, error) {
	history, err := r.withoutSignatureChecks().ReadHistory(ctx, clusterID)
	for _, record := range history.failureRecords {
		mayHaveFailed[record.ID] = true
	}
	var state ClusterState
	state.applyEvents(history.Events)
	for _, event := range state.Snapshots {
		ids = append(ids, event.Snapshot.ID)
	}
	return slices.Compact(slices.SortedFunc(slices.Values(ids), compareIDs)), err
}

// ListSnapshots reads all manifests. The snapshots of one cluster are ordered by attempt number,
// whatever its clock did, and those of different clusters are interleaved by cut time.
func (r *Repository) ListSnapshots(ctx context.Context) (Listing, error) {
	series, mayHaveFailed, err := r.listSeries(ctx)
	if err != nil {
		return Listing{}, err
	}
	clusterIDs, err := r.listClusters(ctx, series, "")
	if err != nil {
		return Listing{}, err
	}
	var listing Listing
	sortTimes := make(map[string]time.Time)
	for _, clusterID := range clusterIDs {
		ids := series[clusterID]
		manifests, errs, err := r.readListedManifests(ctx, ids, mayHaveFailed)
		if err == nil && !r.isListingLinked(ctx, clusterID, ids, manifests) {
			if ids, err = r.addRecordedIDs(ctx, clusterID, ids, mayHaveFailed); err == nil && len(ids) > len(manifests) {
				manifests, errs, err = r.readListedManifests(ctx, ids, mayHaveFailed)
			}
		}
		if err != nil {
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
			switch {
			case err == nil:
				listing.Manifests = append(listing.Manifests, manifests[index])
			case errors.Is(err, ErrFailed):
				listing.FailedIDs = append(listing.FailedIDs, ids[index])
			case !errors.Is(err, ErrNotFound): // Otherwise it has been deleted.
				listing.Unreadable = append(listing.Unreadable, UnreadableManifest{ID: ids[index], Err: err})
			}
		}
	}
	slices.SortStableFunc(listing.Manifests, func(a, b Manifest) int { return sortTimes[a.ID].Compare(sortTimes[b.ID]) })
	return listing, nil
}

// FindMissingPredecessors returns those of ids, and of the predecessors of a cluster's snapshots of format 1,
// that have neither a manifest nor a deletion record. Something other than the cluster has removed their manifests.
// Where no readable record names a predecessor, each earlier attempt with a shard table may be it.
func (r *Repository) FindMissingPredecessors(ctx context.Context, clusterID string, ids []string) ([]string, error) {
	entries, err := NewAuditor(r).readAllSeriesEntries(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	ids, hasRecord, hasUnverifiedDeletion := slices.Clone(ids), map[string]bool{}, map[string]bool{}
	var unlinkedIDs []string
	for _, entry := range entries {
		switch {
		case entry.kind == failureKind:
			continue
		case entry.err != nil && !IsDamage(entry.err) && !isUnverified(entry.err):
			return nil, entry.err
		case entry.err != nil || entry.link.Hash == (Hash{}):
			unlinkedIDs = append(unlinkedIDs, entry.link.ID)
			hasUnverifiedDeletion[entry.link.ID] = entry.err != nil && entry.kind == deletionKind
		case entry.kind == deletionKind && hasUnverifiedDeletion[entry.predecessor.ID]: // Its signing key may be a former one.
		default:
			ids = append(ids, entry.predecessor.ID)
		}
		hasRecord[entry.link.ID] = true
	}
	ids = slices.DeleteFunc(ids, func(id string) bool {
		return hasRecord[id] && !hasUnverifiedDeletion[id] || getClusterID(id) != clusterID
	})
	for _, id := range slices.Concat(ids, unlinkedIDs) {
		for number := getAttemptNumber(id); number > 1; number-- {
			earlierID := FormatID(clusterID, number-1)
			if hasRecord[earlierID] || slices.Contains(ids, earlierID) {
				break
			}
			hasTable, err := r.hasObject(ctx, Object{SnapshotID: earlierID, Name: ShardTableName}.getPath())
			if err != nil {
				return nil, err
			}
			if hasTable {
				ids = append(ids, earlierID)
			}
		}
	}
	return ids, nil
}
