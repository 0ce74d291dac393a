package repository

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

// No history lists the snapshots of format 1, and a manifest can be absent for a time or lack a trusted signature.
// So every attempt of that format with a shard table and without a deletion record counts as a snapshot, and what its
// table names stays. That only prevents deletions, and so needs no signature.

// isFormat1ID reports whether a valid id lacks the random part, as those of release 0.1 do.
func isFormat1ID(id string) bool { return strings.Count(id, "-") == 1 }

// isUnauthenticated reports whether link is that of a snapshot of format 1 without a known hash.
func (l Link) isUnauthenticated() bool { return l.Hash == (Hash{}) && isFormat1ID(l.ID) }

// ListFormat1Manifests returns the ids of the manifests that a cluster stored under release 0.1.
func (r *Repository) ListFormat1Manifests(ctx context.Context, clusterID string) ([]string, error) {
	idsBySuffix, err := r.listIDs(ctx, snapshotPrefix, clusterID+"-")
	return slices.DeleteFunc(idsBySuffix[manifestSuffix], func(id string) bool { return !isFormat1ID(id) }), err
}

// surveyFormat1Attempts sets c.alwaysKept. It returns the attempts that were deleted earlier and still have
// objects, which a snapshot that is now deleted may have needed. No cut of format 2 refers to an object of format 1.
func (c *collectionPass) surveyFormat1Attempts(ctx context.Context, discarded []discardedCut) (remnants []discardedCut, err error) {
	c.alwaysKept.references = make(objectSet)
	if !slices.ContainsFunc(c.Deleted, func(link Link) bool { return isFormat1ID(link.ID) }) {
		for _, link := range c.Retained {
			if link.isUnauthenticated() {
				c.alwaysKept.lastNumber = max(c.alwaysKept.lastNumber, getAttemptNumber(link.ID))
			}
		}
		return nil, nil
	}
	tableSizes, err := c.listUnaccountedAttempts(ctx, discarded)
	if err != nil {
		return nil, err
	}
	for id, tableSize := range tableSizes {
		isRetained := slices.Contains(c.Retained, Link{ID: id})
		_, err := c.repository.ReadFailedManifest(ctx, id)
		switch {
		case err != nil && !IsDamage(err) && !isUnverified(err):
			return nil, err
		case !isRetained && errors.Is(err, errDeleted):
			remnants = append(remnants, discardedCut{id: id})
		case !isRetained && errors.Is(err, ErrNotFound) && tableSize == 0: // The attempt failed before it stored a table.
		default:
			if err := c.keepTableReferences(ctx, id, tableSize); IsDamage(err) {
				c.alwaysKept.lastNumber = max(c.alwaysKept.lastNumber, getAttemptNumber(id))
			} else if err != nil {
				return nil, err
			}
		}
	}
	return remnants, nil
}

// listUnaccountedAttempts returns the size of the shard table, or 0, of each attempt of format 1 that is neither
// discarded nor retained with an authentic manifest.
func (c *collectionPass) listUnaccountedAttempts(ctx context.Context, discarded []discardedCut) (map[string]int64, error) {
	ids, err := c.repository.ListFormat1Manifests(ctx, c.Head.ClusterID)
	if err != nil {
		return nil, err
	}
	tableSizes := make(map[string]int64)
	for _, id := range ids {
		tableSizes[id] = 0
	}
	for _, link := range c.Retained {
		if link.isUnauthenticated() {
			tableSizes[link.ID] = 0
		}
	}
	err = c.repository.ListObjects(ctx, c.Head.ClusterID+"-", func(object Object) error {
		if object.Name != ShardTableName {
			object.Size = 0
		}
		if isFormat1ID(object.SnapshotID) {
			tableSizes[object.SnapshotID] += object.Size
		}
		return nil
	})
	for _, cut := range c.listRetainedCuts() {
		delete(tableSizes, cut.id)
	}
	for _, cut := range discarded {
		delete(tableSizes, cut.id)
	}
	return tableSizes, err
}

// keepTableReferences adds to c.alwaysKept what the stored shard table of the attempt id names.
func (c *collectionPass) keepTableReferences(ctx context.Context, id string, tableSize int64) error {
	encoded := make([]byte, min(tableSize, computeFrameLimit(maxShardTableBytes)))
	if err := c.repository.readExactly(ctx, Object{SnapshotID: id, Name: ShardTableName}.getPath(), encoded, 0); err != nil {
		return err
	}
	table, err := decodeFormat1Table(encoded)
	if err != nil {
		return fmt.Errorf("shard table of %s: %w: %w", id, err, base.ErrCorrupt)
	}
	manifest := Manifest{ID: id, ShardCount: len(table.shards), ShardTableSize: tableSize, ShardTableHash: sha256.Sum256(encoded)}
	return c.repository.addReferences(ctx, manifest, c.alwaysKept.references)
}
