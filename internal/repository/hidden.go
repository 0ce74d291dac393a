package repository

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

// Object Lock keeps every version of an object, but lets anyone with the permission to delete hide it
// behind a delete marker. Hiding the newest objects would roll the repository back without a trace.

// ErrHidden means that a delete marker hides an object that its cluster has not deleted.
var ErrHidden = fmt.Errorf("a delete marker hides the object; remove the marker to get it back: %w", base.ErrCorrupt)

// checkNoneHidden returns ErrHidden if a marker hides an object under prefix whose name is below limit,
// which may be empty, unless isExcused accepts it.
func (a Auditor) checkNoneHidden(ctx context.Context, prefix, limit string, isExcused func(ctx context.Context, name string) (bool, error)) error {
	names, err := a.repository.driver.ListHidden(ctx, prefix, limit)
	if err != nil {
		return err
	}
	return runParallel(ctx, len(names), func(ctx context.Context, index int) error {
		if isExcused != nil {
			if excused, err := isExcused(ctx, names[index]); excused || err != nil {
				return err
			}
		}
		return fmt.Errorf("%s: %w", names[index], ErrHidden)
	})
}

// checkEndNotHidden checks that no marker hides what a cluster published after head.
func (a Auditor) checkEndNotHidden(ctx context.Context, clusterID string, headNumber uint64) error {
	err := a.checkNoneHidden(ctx, sequencePrefix+clusterID+"/", formatStatementName(clusterID, headNumber), func(ctx context.Context, name string) (bool, error) {
		// A running cluster may have passed the statement and collected it since.
		number, err := a.repository.findHeadNumber(ctx, clusterID)
		return parseStatementName(clusterID, name) <= number, err
	})
	if err != nil || headNumber > 0 {
		return err
	}
	return a.checkManifestsNotHidden(ctx, clusterID)
}

func (a Auditor) checkManifestsNotHidden(ctx context.Context, clusterID string) error {
	return a.checkNoneHidden(ctx, snapshotPrefix+clusterID+"-", "", func(ctx context.Context, name string) (bool, error) {
		id, isManifest := strings.CutSuffix(name[len(snapshotPrefix):], manifestSuffix)
		if !isManifest || checkOwnID(clusterID, id) != nil {
			return true, nil
		}
		_, isDeleted, err := newMarkerStore(a.repository).readDeletion(ctx, id, false)
		return isDeleted, err
	})
}

// CheckDeleteMarkers returns ErrHidden if a delete marker hides a snapshot without a deletion record, the
// end of the sequence or any history of the cluster, or a whole cluster. isChecked is false if the
// credentials may not list versions.
func (a Auditor) CheckDeleteMarkers(ctx context.Context, clusterID string) (isChecked bool, err error) {
	headNumber, err := a.repository.findHeadNumber(ctx, clusterID)
	if err != nil {
		return false, err
	}
	err = a.checkManifestsNotHidden(ctx, clusterID)
	if err != nil {
		return errors.Is(err, ErrHidden), ignoreError(err, ErrAccessDenied)
	}
	return true, errors.Join(
		a.checkEndNotHidden(ctx, clusterID, headNumber),
		a.checkNoneHidden(ctx, historyPrefix+clusterID+"/", "", nil),
		a.checkNoneHidden(ctx, clusterPrefix, "", nil))
}
