package repository

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

var (
	// ErrForked means that another writer has extended the sequence, such as a copy of the cluster. The
	// caller must not delete anything of that sequence, and continues under a new id with new bases.
	ErrForked = errors.New("another cluster with the same id has written to the repository")
	// ErrSequenceMissing means that the repository lacks the statements that the cluster has published.
	ErrSequenceMissing = errors.New("the repository is not mounted, or is not the one that the cluster has written to")
)

func (r *Repository) readStatement(ctx context.Context, clusterID string, number uint64) (Statement, error) {
	var document statementDocument
	stored, err := r.readEnvelope(ctx, statementKind, clusterID, formatStatementName(clusterID, number), &document)
	if err != nil {
		return Statement{}, err
	}
	return document.getStatement(stored.document)
}

// CheckCluster returns ErrSequenceMissing unless the cluster has published a statement in this repository.
func (r *Repository) CheckCluster(ctx context.Context, clusterID string) error {
	isPresent, err := r.hasObject(ctx, clusterPrefix+clusterID)
	if err == nil && !isPresent {
		return fmt.Errorf("%w: it has no object %s", ErrSequenceMissing, clusterPrefix+clusterID)
	}
	return err
}

// MarkCluster stores the object that CheckCluster looks for, unless it exists.
func (r *Repository) MarkCluster(ctx context.Context, clusterID string) error {
	return ignoreError(driver.WriteObject(ctx, r.driver, clusterPrefix+clusterID, []byte(clusterID)), driver.ErrExists)
}

// GetClustersDirectory returns the directory that servers create for MarkCluster, or "" if location is no directory.
func GetClustersDirectory(location string) string {
	directory, err := driver.Normalize(location)
	if err != nil || driver.IsS3(directory) {
		return ""
	}
	return filepath.Join(directory, clusterPrefix)
}

// RequireCluster returns a context in which no object is stored in a directory that lacks the cluster.
func RequireCluster(ctx context.Context, clusterID string) context.Context {
	return driver.WithRequiredObject(ctx, clusterPrefix+clusterID)
}

// checkStatementHash returns ErrForked if the stored statement number has another hash. If it is damaged,
// the error wraps that cause too.
func (r *Repository) checkStatementHash(ctx context.Context, clusterID string, number uint64, expected Hash) error {
	stored, err := r.withoutSignatureChecks().readStatement(ctx, clusterID, number)
	if isUnverified(err) || errors.Is(err, errUnreadable) {
		return fmt.Errorf("%w, or statement %d is damaged: %w", ErrForked, number, err)
	}
	if err == nil && stored.GetHash() != expected {
		return fmt.Errorf("%w: statement %d of cluster %s has other contents", ErrForked, number, clusterID)
	}
	return err
}

// PublishStatement appends a staged statement to its sequence, and stores the manifests and records
// that follow from it. It is idempotent, so a successor of the coordinator can repeat it. Only after
// it has succeeded is a cut COMPLETE, and only then does the statement permit a deletion.
func (r *Repository) PublishStatement(ctx context.Context, statement Statement) error {
	if statement.Number > 1 {
		ctx = RequireCluster(ctx, statement.ClusterID)
	}
	err := r.appendStatement(ctx, statement)
	if err == nil {
		err = r.applyEvents(RequireCluster(ctx, statement.ClusterID), statement)
	}
	if err != nil {
		return fmt.Errorf("publish statement %d: %w", statement.Number, err)
	}
	return nil
}

func (r *Repository) appendStatement(ctx context.Context, statement Statement) error {
	clusterID, number := statement.ClusterID, statement.Number
	if err := r.checkAppend(ctx, clusterID, number-1, number); err != nil {
		return err
	}
	if number == 1 {
		if err := r.MarkCluster(ctx, clusterID); err != nil {
			return err
		}
	}
	err := r.writeEnvelope(ctx, clusterID, statement.getObjectName(), statement.getEnvelope())
	if errors.Is(err, driver.ErrExists) {
		err = r.checkStatementHash(ctx, clusterID, number, statement.GetHash())
	}
	if err != nil {
		return err
	}
	// Expiry frees names, so the write can succeed although another cluster has long passed this number.
	return r.checkHeadNumber(ctx, clusterID, number, number)
}

// applyEvents stores what outlives the statement. The history record comes last, so that each
// snapshot in the history has a manifest or a deletion record.
func (r *Repository) applyEvents(ctx context.Context, statement Statement) error {
	if len(statement.Events) == 0 {
		return nil
	}
	// A snapshot has one failure record per statement, so its last event of that kind decides.
	lastFailureIndexes := make(map[string]int)
	for index, event := range statement.Events {
		if event.Kind == EventDamage || event.Kind == EventRepair {
			lastFailureIndexes[event.Snapshot.ID] = index
		}
	}
	err := runParallel(ctx, len(statement.Events), func(ctx context.Context, index int) error {
		event := statement.Events[index]
		id := event.Snapshot.ID
		switch {
		case event.Kind == EventSnapshot && event.Point != nil:
			return r.writeManifest(ctx, *event.Point)
		case event.Kind == EventSnapshot:
			return r.writeManifest(ctx, *statement.Manifest)
		case event.Kind == EventDeletion:
			return newMarkerStore(r).writeDeletionRecord(ctx, Deletion{ID: id, Time: event.Time, Reason: event.Reason, ManifestHash: event.Snapshot.Hash})
		case (event.Kind == EventDamage || event.Kind == EventRepair) && lastFailureIndexes[id] == index:
			return newMarkerStore(r).writeFailureRecord(ctx, failureRecord{id, statement.Number, event.Time, event.Reason, event.Kind == EventRepair})
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := ignoreError(r.writeDocument(ctx, historyKind, statement.ClusterID, statement.getHistoryRecord()), driver.ErrExists); err != nil {
		return err
	}
	// An unmount can have exposed an outdated copy, in which those objects then are.
	return r.checkHeadNumber(ctx, statement.ClusterID, statement.Number, maxSequenceNumber)
}
