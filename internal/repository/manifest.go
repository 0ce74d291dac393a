package repository

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// Link names a manifest and fixes its contents. The zero Link names none.
type Link struct {
	ID   string `json:"id"`
	Hash Hash   `json:"hash"`
}

// Manifest describes a snapshot. Its size does not depend on the number of shards.
type Manifest struct {
	ID         string          `json:"id"`
	Generation base.Generation `json:"generation"`
	ShardCount int             `json:"shard_count"`
	// The cut fell between CutStartTime and CutEndTime. All three are by the coordinator's clock.
	CutTime      time.Time `json:"cut_time"`
	CutStartTime time.Time `json:"cut_start_time"`
	CutEndTime   time.Time `json:"cut_end_time"`
	// Predecessor is the manifest that the cluster published before this one.
	Predecessor Link `json:"predecessor,omitzero"`

	// NewDraft sets the remaining fields.
	ShardTableSize int64 `json:"shard_table_size"`
	ShardTableHash Hash  `json:"shard_table_hash"`

	// storedHash is the hash of a manifest that was read from a repository. It covers fields that
	// this version does not know.
	storedHash Hash
}

func (m Manifest) getSnapshotID() string { return m.ID }

func (m Manifest) getTableReference() tableReference {
	return tableReference{m.ID, m.ShardTableSize, m.ShardTableHash}
}

// GetLink returns the Predecessor of the next manifest of the cluster.
func (m Manifest) GetLink() Link {
	if m.storedHash != (Hash{}) {
		return Link{ID: m.ID, Hash: m.storedHash}
	}
	// Encoding fails only for a time that NewDraft has refused.
	statement, _ := encodeStatement(manifestKind, m)
	return Link{ID: m.ID, Hash: sha256.Sum256(statement)}
}

func (m Manifest) validate() error {
	if m.ShardCount < 1 || m.ShardCount > base.SlotCount {
		return fmt.Errorf("shard_count is %d, expected 1 to %d", m.ShardCount, base.SlotCount)
	}
	if limit := computeFrameLimit(maxShardTableBytes); m.ShardTableSize < 1 || m.ShardTableSize > limit {
		return fmt.Errorf("shard_table_size is %d, expected 1 to %d", m.ShardTableSize, limit)
	}
	return checkPredecessor(m.ID, m.Predecessor)
}

// checkPredecessor returns an error unless predecessor is zero or an earlier attempt of id's cluster.
func checkPredecessor(id string, predecessor Link) error {
	clusterID, attemptNumber, err := ParseID(id)
	if err != nil || predecessor == (Link{}) {
		return err
	}
	earlierClusterID, earlierNumber, err := ParseID(predecessor.ID)
	if err != nil || earlierClusterID != clusterID || earlierNumber >= attemptNumber {
		return fmt.Errorf("predecessor %.100q is not an earlier snapshot of the same cluster", predecessor.ID)
	}
	return nil
}

// Publish makes a staged snapshot COMPLETE. It is idempotent, so a successor of the coordinator can
// repeat it. It refuses a snapshot that has been deleted, or whose shard table is not in this
// repository.
func (r *Repository) Publish(ctx context.Context, manifest Manifest) error {
	if err := r.publish(ctx, manifest); err != nil {
		return fmt.Errorf("publish snapshot %s: %w", manifest.ID, err)
	}
	return nil
}

func (r *Repository) publish(ctx context.Context, manifest Manifest) error {
	if err := manifest.validate(); err != nil {
		return err
	}
	if err := r.checkNotDeleted(ctx, manifest.ID); err != nil {
		return err
	}
	if err := r.readExactly(ctx, manifest.getTableReference().getPath(), make([]byte, 1), manifest.ShardTableSize-1); err != nil {
		return err
	}
	if err := r.writeEnvelope(ctx, manifestKind, manifest); !errors.Is(err, driver.ErrExists) {
		return err
	}
	stored, err := r.loadManifest(ctx, manifest.ID)
	if err == nil && stored.GetLink() != manifest.GetLink() {
		return fmt.Errorf("a different manifest has the same id: %w", base.ErrCorrupt)
	}
	return err
}

// loadManifest reads a manifest, even if its snapshot is marked FAILED.
func (r *Repository) loadManifest(ctx context.Context, id string) (manifest Manifest, err error) {
	if manifest.storedHash, err = r.readEnvelope(ctx, manifestKind, id, &manifest); err != nil {
		return Manifest{}, err
	}
	if err := manifest.validate(); err != nil {
		return Manifest{}, fmt.Errorf("manifest of snapshot %s: %w: %w", id, err, base.ErrCorrupt)
	}
	return manifest, nil
}

// checkNotDeleted returns errDeleted if the snapshot id has a deletion record.
func (r *Repository) checkNotDeleted(ctx context.Context, id string) error {
	if _, _, err := ParseID(id); err != nil {
		return err
	}
	isDeleted, err := r.hasObject(ctx, formatEnvelopeName(deletionKind, id))
	if isDeleted {
		return fmt.Errorf("%s: %w", id, errDeleted)
	}
	return err
}

// loadLiveManifest reads the manifest of a snapshot that has no deletion record. A manifest exists
// beside such a record after an interrupted deletion, or if a deposed coordinator published it late.
func (r *Repository) loadLiveManifest(ctx context.Context, id string) (Manifest, error) {
	if err := r.checkNotDeleted(ctx, id); err != nil {
		return Manifest{}, err
	}
	return r.loadManifest(ctx, id)
}

// ReadManifest returns the manifest of the COMPLETE snapshot id, which may be Latest. It returns
// ErrFailed for a snapshot that has been marked FAILED.
func (r *Repository) ReadManifest(ctx context.Context, id string) (Manifest, error) {
	if id == Latest {
		return r.findLatest(ctx)
	}
	manifest, err := r.loadLiveManifest(ctx, id)
	if errors.Is(err, ErrNotFound) && !errors.Is(err, errDeleted) {
		return Manifest{}, fmt.Errorf("no COMPLETE snapshot has id %s: %w", id, r.confirmNotFound(ctx, ErrNotFound))
	}
	if err != nil {
		return Manifest{}, err
	}
	var failure failureRecord
	switch _, err = r.readEnvelope(ctx, failureKind, id, &failure); {
	case errors.Is(err, ErrNotFound):
		return manifest, nil
	case err == nil:
		err = fmt.Errorf("%s: %w: %q", id, ErrFailed, failure.Reason)
	}
	return Manifest{}, err
}

// ReadFailedManifest returns the manifest of the snapshot id, even if it is marked FAILED.
func (r *Repository) ReadFailedManifest(ctx context.Context, id string) (Manifest, error) {
	return r.loadLiveManifest(ctx, id)
}
