package repository

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Link names a manifest and fixes its contents. The zero Link names none.
type Link struct {
	ID   string `json:"id"`
	Hash Hash   `json:"hash"`
}

// Kind is the reason for which a cut was taken.
type Kind string

// The kinds of cut.
const (
	KindScheduled Kind = "scheduled"
	KindManual    Kind = "manual"
	// KindSafety is the snapshot that a restore takes of the data that it replaces.
	KindSafety Kind = "safety"
	// KindPoint is a recovery point that was not taken as a snapshot.
	KindPoint Kind = "point"
)

// Manifest describes a cut: a snapshot or a recovery point. Its size does not depend on the number of shards.
type Manifest struct {
	ID string `json:"id"`
	// Kind is empty in format 1.
	Kind Kind `json:"kind,omitempty"`
	// IsReplaced is true if a restore was already replacing the data of the cut.
	IsReplaced bool            `json:"is_replaced,omitempty"`
	Generation base.Generation `json:"generation"`
	ShardCount int             `json:"shard_count"`
	// MayHavePartialTransactions is true for a salvage copy, and while the report of a recovery awaits its repair.
	MayHavePartialTransactions bool `json:"may_have_partial_transactions,omitempty"`
	// TransactionChecksum is the total of the cut. It is nil in a salvage copy, and without base.FeatureTransactionChecksum.
	TransactionChecksum *record.Checksum `json:"transaction_checksum,omitempty"`
	// The cut fell between CutStartTime and CutEndTime. All three are by the coordinator's clock.
	CutTime      time.Time `json:"cut_time"`
	CutStartTime time.Time `json:"cut_start_time"`
	CutEndTime   time.Time `json:"cut_end_time"`
	// ScheduledTime is when a cut of KindScheduled was due. It needs base.FeatureCutTimes.
	ScheduledTime time.Time `json:"scheduled_time,omitzero"`
	// RollbackTime is when the cluster last found that a shard may lack writes that its newest cut had. It needs
	// base.FeatureRollbackTimes.
	RollbackTime time.Time `json:"rollback_time,omitzero"`
	// Timeline is that of the system group which took the cut. It is empty for the first one, whose id is that of the cluster.
	Timeline string `json:"timeline,omitempty"`
	// Recipients has the age public keys for which the cut is encrypted. It is empty in format 1.
	Recipients []string `json:"recipients,omitempty"`
	// Parent is the restored cut, while any shard inherits its base from it. It is a copy, so that it outlasts the
	// deletion of that cut. It needs base.FeatureRestoredBases.
	Parent *Manifest `json:"parent,omitempty"`

	// SequenceWriter.Stage sets the remaining fields.

	// Predecessor is the snapshot that the cluster took before this one. It is zero for KindPoint.
	Predecessor Link `json:"predecessor,omitzero"`
	// SequenceNumber is the number of the statement that decided the cut.
	SequenceNumber uint64 `json:"sequence_number,omitempty"`
	// Tables is oldest first. The last table is the cut's own, and lists the pieces that it added.
	Tables []TableReference `json:"tables,omitempty"`

	// ShardTableSize and ShardTableHash take the place of Tables in format 1.
	ShardTableSize int64 `json:"shard_table_size,omitempty"`
	ShardTableHash Hash  `json:"shard_table_hash,omitzero"`

	// stored is the envelope of a manifest that was read from a repository or a statement. It has the
	// fields that this release does not know.
	stored envelope
}

func formatManifestName(id string) string { return snapshotPrefix + id + manifestSuffix }

func (m Manifest) getObjectName() string { return formatManifestName(m.ID) }

func (m Manifest) isFormat1() bool { return len(m.Tables) == 0 }

func (m Manifest) getFormat1Table() format1TableReference {
	return format1TableReference{m.ID, m.ShardTableSize, m.ShardTableHash}
}

// GetSnapshotKind returns the kind under which the cut is listed as a snapshot. A held recovery point
// and a snapshot of format 1 count as manual.
func (m Manifest) GetSnapshotKind() Kind {
	if m.Kind == "" || m.Kind == KindPoint {
		return KindManual
	}
	return m.Kind
}

// IsSalvageCopy reports whether the manifest is that of a salvage copy, which is not one instant.
func (m Manifest) IsSalvageCopy() bool { return strings.HasSuffix(getClusterID(m.ID), SalvageSuffix) }

// IsPartial reports whether the cut may have only a part of some transaction.
func (m Manifest) IsPartial() bool { return m.GetRestoredChecksum() != 0 }

// GetRestoredChecksum returns the total of the transaction checksum with which a restore of the cut starts.
func (m Manifest) GetRestoredChecksum() record.Checksum {
	switch {
	case m.TransactionChecksum != nil && *m.TransactionChecksum != 0:
		return *m.TransactionChecksum
	case m.MayHavePartialTransactions || m.IsSalvageCopy():
		return record.UnknownTotal
	default:
		return 0
	}
}

// isSelectable reports whether Latest or a time may stand for the cut.
func (m Manifest) isSelectable() bool { return m.Kind != KindSafety && !m.IsReplaced }

func (m Manifest) getEnvelope() envelope {
	if m.stored.document != nil {
		return m.stored
	}
	// Encoding fails only for a time that Stage refuses.
	document, _ := json.Marshal(m)
	if m.isFormat1() {
		return envelope{kind: manifestKind, version: 1, document: document}
	}
	return envelope{kind: manifestKind, version: formatVersion, document: document}
}

// GetLink returns the id and the hash of the manifest.
func (m Manifest) GetLink() Link { return Link{ID: m.ID, Hash: m.getEnvelope().computeHash()} }

// validate returns an error that wraps base.ErrCorrupt or base.ErrUnknownVersion.
func (m Manifest) validate() error {
	if !m.isFormat1() && !slices.Contains([]Kind{KindScheduled, KindManual, KindSafety, KindPoint}, m.Kind) {
		return fmt.Errorf("manifest %.100q has the unknown kind %.20q: %w", m.ID, m.Kind, base.ErrUnknownVersion)
	}
	if err := m.checkFields(); err != nil {
		return fmt.Errorf("manifest %.100q: %w: %w", m.ID, err, base.ErrCorrupt)
	}
	return nil
}

func (m Manifest) checkFields() error {
	clusterID, attemptNumber, err := ParseID(m.ID)
	if err != nil {
		return err
	}
	if m.ShardCount < 1 || m.ShardCount > base.SlotCount {
		return fmt.Errorf("shard_count is %d, expected 1 to %d", m.ShardCount, base.SlotCount)
	}
	if limit := computeFrameLimit(maxShardTableBytes); m.isFormat1() && (m.ShardTableSize < 1 || m.ShardTableSize > limit) {
		return fmt.Errorf("shard_table_size is %d, expected 1 to %d", m.ShardTableSize, limit)
	}
	if len(m.Tables) > maxTableCount {
		return fmt.Errorf("%d tables are listed, the limit is %d", len(m.Tables), maxTableCount)
	}
	for _, table := range m.Tables {
		if err := table.validate(clusterID); err != nil {
			return err
		}
	}
	if err := m.checkParent(); err != nil {
		return err
	}
	if m.Predecessor == (Link{}) {
		return nil
	}
	earlierClusterID, earlierNumber, err := ParseID(m.Predecessor.ID)
	if err != nil || earlierClusterID != clusterID || earlierNumber >= attemptNumber {
		return fmt.Errorf("predecessor %.100q is not an earlier snapshot of the same cluster", m.Predecessor.ID)
	}
	return nil
}

// writeManifest lists a cut as a snapshot. It is idempotent.
func (r *Repository) writeManifest(ctx context.Context, manifest Manifest) error {
	err := r.writeEnvelope(ctx, getClusterID(manifest.ID), manifest.getObjectName(), manifest.getEnvelope())
	if errors.Is(err, driver.ErrExists) {
		_, err = r.loadLinkedManifest(ctx, manifest.GetLink())
	}
	return err
}

// loadManifest reads the manifest of a snapshot, even if it is FAILED or has a deletion record.
func (r *Repository) loadManifest(ctx context.Context, id string) (manifest Manifest, err error) {
	clusterID, _, err := ParseID(id)
	if err != nil {
		return Manifest{}, err
	}
	manifest.stored, err = r.readEnvelope(ctx, manifestKind, clusterID, formatManifestName(id), &manifest)
	if err == nil {
		err = manifest.validate()
	}
	if err != nil {
		return Manifest{}, err
	}
	return manifest, nil
}

// loadLinkedManifest is loadManifest, except that a hash in link takes the place of the signature.
func (r *Repository) loadLinkedManifest(ctx context.Context, link Link) (Manifest, error) {
	if link.Hash == (Hash{}) {
		return r.loadManifest(ctx, link.ID)
	}
	manifest, err := r.withoutSignatureChecks().loadManifest(ctx, link.ID)
	if err != nil {
		return Manifest{}, err
	}
	return manifest, link.checkManifest(manifest)
}

func (l Link) checkManifest(manifest Manifest) error {
	if actual := manifest.GetLink(); actual != l {
		return fmt.Errorf("the manifest of snapshot %s does not have the expected hash %s, but %s: %w", l.ID, l.Hash, actual.Hash, base.ErrCorrupt)
	}
	return nil
}

// ReadFailedManifest returns the manifest of the snapshot id, even if it is marked FAILED. It refuses
// a snapshot with a deletion record, whose manifest exists until it is collected.
func (r *Repository) ReadFailedManifest(ctx context.Context, id string) (Manifest, error) {
	manifest, err := r.loadManifest(ctx, id)
	if err != nil && !IsDamage(err) && !isUnverified(err) {
		return Manifest{}, err
	}
	if err := newMarkerStore(r).checkNotDeleted(ctx, id, manifest.stored.isSigned); err != nil {
		return Manifest{}, err
	}
	return manifest, err
}

// readSnapshotManifest returns the manifest of the COMPLETE snapshot id.
func (r *Repository) readSnapshotManifest(ctx context.Context, id string) (Manifest, error) {
	manifest, err := r.ReadFailedManifest(ctx, id)
	if err == nil {
		err = newMarkerStore(r).checkNotFailed(ctx, id, manifest.stored.isSigned)
	}
	if err != nil {
		return Manifest{}, err
	}
	return manifest, nil
}
