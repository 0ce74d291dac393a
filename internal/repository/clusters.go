package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// ErrAmbiguous means that several clusters in the repository have a cut that a selector could stand for.
var ErrAmbiguous = errors.New("the repository is shared by several clusters")

// isOfCluster reports whether id is clusterID, or the result of NewForkID for it.
func isOfCluster(id, clusterID string) bool {
	return id == clusterID || strings.HasPrefix(id, clusterID+"0") && len(id) == len(NewForkID(clusterID, 0))
}

// areOfSameCluster reports whether one cluster, or its copies, wrote both series. Every later series extends
// the id of the cluster, and not that of the series before it.
func areOfSameCluster(firstID, secondID string) bool {
	originalID := firstID[:max(len(firstID)-len(NewForkID("", 0)), 0)]
	return isOfCluster(secondID, firstID) || originalID != "" && isOfCluster(firstID, originalID) && isOfCluster(secondID, originalID)
}

// ListClusters returns the sorted ids of the clusters that have written to the repository. If sourceCluster
// is not empty, it returns that one and the ids under which it continued, and fails if there is none.
func (r *Repository) ListClusters(ctx context.Context, sourceCluster string) ([]string, error) {
	series, _, err := r.listSeries(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := r.listClusters(ctx, series, sourceCluster)
	if err == nil && len(ids) == 0 && sourceCluster != "" {
		return nil, fmt.Errorf("cluster %.100q has not written to the repository: %w", sourceCluster, ErrNotFound)
	}
	return ids, err
}

func (r *Repository) listClusters(ctx context.Context, series map[string][]string, sourceCluster string) ([]string, error) {
	ids := slices.Collect(maps.Keys(series))
	err := r.driver.List(ctx, clusterPrefix, func(name string, _ int64) error {
		if id := name[len(clusterPrefix):]; isClusterID(id) {
			ids = append(ids, id)
		}
		return nil
	})
	if err == nil && isClusterID(sourceCluster) && !slices.Contains(ids, sourceCluster) {
		if err = r.CheckCluster(ctx, sourceCluster); err == nil {
			ids = append(ids, sourceCluster)
		}
		err = ignoreError(err, ErrSequenceMissing)
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return sourceCluster != "" && !isOfCluster(id, sourceCluster) })
	slices.Sort(ids)
	return slices.Compact(ids), err
}

// selectCluster returns the result of find for the only cluster that has one, or nil. A sourceCluster
// that has none stands for the ids under which it continued.
func selectCluster[Result any](ctx context.Context, r *Repository, series map[string][]string, sourceCluster string,
	find func(ctx context.Context, clusterID string) (*Result, error), describe func(*Result) string) (selected *Result, selectedErr error) {
	clusterIDs, err := r.listClusters(ctx, series, sourceCluster)
	if err != nil {
		return nil, err
	}
	var choices []string
	for _, clusterID := range clusterIDs {
		result, err := find(ctx, clusterID)
		switch {
		case err != nil:
			choices = append(choices, fmt.Sprintf("%s (%v)", clusterID, err))
		case result != nil:
			choices = append(choices, fmt.Sprintf("%s (%s)", clusterID, describe(result)))
		default:
			continue
		}
		selected, selectedErr = result, err
		if clusterID == sourceCluster || err != nil && !IsDamage(err) && !isUnverified(err) {
			return selected, selectedErr
		}
	}
	if len(choices) > 1 {
		return nil, fmt.Errorf("%w; choose one with --source-cluster: %s", ErrAmbiguous, strings.Join(choices, ", "))
	}
	return selected, selectedErr
}

// ResolveCluster returns sourceCluster, or the id of the only cluster that has published a cut.
func (s Selector) ResolveCluster(ctx context.Context, sourceCluster string) (string, error) {
	series, _, err := s.repository.listSeries(ctx)
	if err != nil {
		return "", err
	}
	id, err := selectCluster(ctx, s.repository, series, sourceCluster, func(ctx context.Context, clusterID string) (*string, error) {
		if len(series[clusterID]) > 0 {
			return &clusterID, nil
		}
		if head, err := s.repository.ReadHead(ctx, clusterID); head.Manifest == nil && !head.IsRetired {
			return nil, err
		}
		return &clusterID, nil
	}, func(id *string) string { return fmt.Sprintf("%d snapshots", len(series[*id])) })
	if err == nil && id == nil {
		err = fmt.Errorf("repository has no snapshot or recovery point of the cluster: %w", ErrNotFound)
	}
	if err != nil {
		return "", err
	}
	return *id, nil
}

// ReadRecoveryWindow returns the window of sourceCluster, or of the only cluster with recovery points.
func (s Selector) ReadRecoveryWindow(ctx context.Context, sourceCluster string) (RecoveryWindow, error) {
	window, err := selectCluster(ctx, s.repository, nil, sourceCluster, func(ctx context.Context, clusterID string) (*RecoveryWindow, error) {
		head, err := s.repository.ReadHead(ctx, clusterID)
		if len(head.Runs) == 0 {
			return nil, err
		}
		if head.Runs, err = s.SplitUnflaggedRuns(ctx, head); err != nil {
			return nil, err
		}
		window := head.GetRecoveryWindow()
		if window.LatestTime.IsZero() && len(window.Damaged) > 0 {
			return nil, fmt.Errorf("the scrub has found every recovery point of cluster %s damaged: %w", clusterID, ErrNotFound)
		}
		return &window, nil
	}, func(window *RecoveryWindow) string { return "until " + window.LatestTime.Format(time.RFC3339) })
	if err == nil && window == nil {
		err = fmt.Errorf("repository has no recovery point: %w", ErrNotFound)
	}
	if err != nil {
		return RecoveryWindow{}, err
	}
	return *window, nil
}

// ListSuccessors returns the ids under which the cluster has continued since it started the series clusterID.
func (r *Repository) ListSuccessors(ctx context.Context, clusterID string) ([]string, error) {
	ids, err := r.listClusters(ctx, nil, "")
	return slices.DeleteFunc(ids, func(id string) bool {
		if isOfCluster(id, clusterID) {
			return id == clusterID
		}
		return !areOfSameCluster(id, clusterID) || isOfCluster(clusterID, id) || r.hasStartedBefore(ctx, id, clusterID)
	}), err
}

// hasStartedBefore compares the first history records of two series. It returns false if one is unreadable.
func (r *Repository) hasStartedBefore(ctx context.Context, clusterID, otherID string) bool {
	startTime := r.readStartTime(ctx, clusterID)
	return !startTime.IsZero() && startTime.Before(r.readStartTime(ctx, otherID))
}

// readStartTime returns the time of the first history record of series, or zero if that is unreadable.
func (r *Repository) readStartTime(ctx context.Context, series string) time.Time {
	record, _, err := r.withoutSignatureChecks().readHistoryRecord(ctx, series, 1)
	if err != nil || len(record.Events) == 0 {
		return time.Time{}
	}
	return record.Events[len(record.Events)-1].Time
}
