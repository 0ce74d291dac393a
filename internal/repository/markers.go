package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// A marker is a deletion record or a failure record. Either takes a snapshot off the list, so one that
// cannot be verified counts for nothing. VerifySeries reports it.

// markerStore reads and writes markers.
type markerStore struct{ repository *Repository }

func newMarkerStore(source *Repository) markerStore { return markerStore{source} }

// Deletion is the record that replaces a deleted manifest in the series of its cluster.
type Deletion struct {
	ID     string    `json:"id"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
	// ManifestHash and Predecessor are copied from the manifest. They are zero if it was damaged.
	ManifestHash Hash `json:"manifest_hash,omitzero"`
	Predecessor  Link `json:"predecessor,omitzero"`
}

func (d Deletion) getObjectName() string { return deletionPrefix + d.ID + deletionSuffix }

// failureRecord states that a published snapshot has lost data, or has it again. The record with the
// highest SequenceNumber decides. That of format 1 has number 0.
type failureRecord struct {
	ID             string    `json:"id"`
	SequenceNumber uint64    `json:"sequence_number,omitempty"`
	Time           time.Time `json:"time"`
	Reason         string    `json:"reason"`
	IsRepaired     bool      `json:"is_repaired,omitempty"`
}

func (f failureRecord) getObjectName() string {
	if f.SequenceNumber == 0 {
		return snapshotPrefix + f.ID + failureSuffix
	}
	return fmt.Sprintf("%s%s/%012d", failurePrefix, f.ID, f.SequenceNumber)
}

// readMarker fills body and reports whether the marker exists and counts. Even for a reader without
// public keys, a marker needs a signature if its manifest has one.
func (m markerStore) readMarker(ctx context.Context, kind, id, name string, needsSignature bool, body document) (bool, error) {
	stored, err := m.repository.readEnvelope(ctx, kind, getClusterID(id), name, body)
	if errors.Is(err, ErrNotFound) || errors.Is(err, driver.ErrNoDirectory) || isUnverified(err) {
		return false, nil
	}
	return err == nil && (stored.isSigned || !needsSignature), err
}

func (m markerStore) readDeletion(ctx context.Context, id string, needsSignature bool) (deletion Deletion, isDeleted bool, err error) {
	isDeleted, err = m.readMarker(ctx, deletionKind, id, Deletion{ID: id}.getObjectName(), needsSignature, &deletion)
	return deletion, isDeleted, err
}

// IsDeleted reports whether id has a deletion record, and so can never be listed again.
func (r *Repository) IsDeleted(ctx context.Context, id string) (bool, error) {
	_, isDeleted, err := newMarkerStore(r).readDeletion(ctx, id, false)
	return isDeleted, err
}

// checkNotDeleted returns errDeleted if the snapshot id has a deletion record.
func (m markerStore) checkNotDeleted(ctx context.Context, id string, needsSignature bool) error {
	deletion, isDeleted, err := m.readDeletion(ctx, id, needsSignature)
	if isDeleted {
		return fmt.Errorf("%s, at %s with the reason %q: %w", id, deletion.Time.Format(time.RFC3339), deletion.Reason, errDeleted)
	}
	return err
}

// listFailureRecords returns the possible names of the failure records of a snapshot, oldest first.
func (m markerStore) listFailureRecords(ctx context.Context, id string) ([]string, error) {
	names := []string{failureRecord{ID: id}.getObjectName()}
	err := m.repository.driver.List(ctx, failurePrefix+id+"/", func(name string, _ int64) error {
		if !strings.HasSuffix(name, ".tmp") {
			names = append(names, name)
		}
		return nil
	})
	slices.Sort(names[1:])
	return names, err
}

// checkNotFailed returns ErrFailed if the newest failure record of the snapshot id reports damage.
func (m markerStore) checkNotFailed(ctx context.Context, id string, needsSignature bool) error {
	names, err := m.listFailureRecords(ctx, id)
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		var record failureRecord
		switch isValid, err := m.readMarker(ctx, failureKind, id, name, needsSignature, &record); {
		case err != nil || isValid && record.IsRepaired:
			return err
		case isValid:
			return fmt.Errorf("%s: %w: %q", id, ErrFailed, record.Reason)
		}
	}
	return nil
}

func (m markerStore) writeFailureRecord(ctx context.Context, record failureRecord) error {
	return ignoreError(m.repository.writeDocument(ctx, failureKind, getClusterID(record.ID), record), driver.ErrExists)
}

// writeDeletionRecord is idempotent. It links the record into the series only through a manifest that
// has deletion.ManifestHash or a valid signature, so that a replaced manifest is never signed.
func (m markerStore) writeDeletionRecord(ctx context.Context, deletion Deletion) error {
	manifest, err := confirmNotFound(ctx, m.repository.objectStore, func() (Manifest, error) {
		return m.repository.loadLinkedManifest(ctx, Link{deletion.ID, deletion.ManifestHash})
	})
	switch {
	case err == nil:
		deletion.ManifestHash, deletion.Predecessor = manifest.GetLink().Hash, manifest.Predecessor
	case IsDamage(err) || isUnverified(err):
		deletion.ManifestHash = Hash{}
	default:
		return err
	}
	err = m.repository.writeDocument(ctx, deletionKind, getClusterID(deletion.ID), deletion)
	if !errors.Is(err, driver.ErrExists) {
		return err
	}
	_, isValid, err := newMarkerStore(m.repository.withoutSignatureChecks()).readDeletion(ctx, deletion.ID, manifest.stored.isSigned)
	if err != nil || isValid {
		return err
	}
	// Something other than the cluster has taken the name.
	if err := m.repository.deleteObject(ctx, deletion.getObjectName()); err != nil {
		return ignoreError(err, ErrAccessDenied)
	}
	return ignoreError(m.repository.writeDocument(ctx, deletionKind, getClusterID(deletion.ID), deletion), driver.ErrExists)
}

// deleteManifest removes the manifest of a snapshot that has a deletion record, and its failure records.
func (m markerStore) deleteManifest(ctx context.Context, id string) error {
	names, err := m.listFailureRecords(ctx, id)
	if err != nil {
		return err
	}
	for _, name := range append(names, formatManifestName(id)) {
		if err := m.repository.deleteObject(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
