package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

func getRestoredClusterID(restore repository.Event) string {
	return repository.GetClusterID(getRestoredCut(restore).GetSeries())
}

// listClusterRestores is listForeignRestores for all series of the cluster clusterID, in the order of their starts.
// It includes the restores that only the start of a series records, because they preceded a change of repository.
func (g seriesGraph) listClusterRestores(ctx context.Context, clusterID string) (all []repository.Event, err error) {
	for _, s := range g {
		if s.getClusterID() != clusterID {
			continue
		}
		restores, err := s.listForeignRestores(ctx)
		if err != nil {
			return nil, err
		}
		for _, restore := range slices.Concat(s.ForeignRestores, restores) {
			isSame := func(known repository.Event) bool {
				return known.Generation == restore.Generation && known.Snapshot == restore.Snapshot && known.Time.Equal(restore.Time)
			}
			if !slices.ContainsFunc(all, isSame) {
				all = append(all, restore)
			}
		}
	}
	return all, nil
}

// listSources returns the clusters whose data the cluster clusterID has restored, directly or not. The value is the last such restore.
func (g seriesGraph) listSources(ctx context.Context, clusterID string) (map[string]repository.Event, error) {
	sources := map[string]repository.Event{}
	for pending := []string{clusterID}; len(pending) > 0; pending = pending[1:] {
		restores, err := g.listClusterRestores(ctx, pending[0])
		if err != nil {
			return nil, err
		}
		for _, restore := range slices.Backward(restores) {
			sourceID := getRestoredClusterID(restore)
			if _, isKnown := sources[sourceID]; !isKnown && sourceID != clusterID {
				sources[sourceID], pending = restore, append(pending, sourceID)
			}
		}
	}
	return sources, nil
}

// isRepeatedRecovery reports whether restore has a cut of a cluster that preceded the one of current, so that no cuts lie between them.
func (g seriesGraph) isRepeatedRecovery(ctx context.Context, current *series, restore repository.Event) (bool, error) {
	cut := getRestoredCut(restore)
	if cut.IsOfCluster(current.Series) {
		return false, nil
	}
	sources, err := g.listSources(ctx, current.getClusterID())
	own, isSource := sources[getRestoredClusterID(restore)]
	if !isSource {
		return false, err
	}
	// If the source has taken the data back, its cuts since then lie between them, whichever cut restore has.
	restores, err := g.listClusterRestores(ctx, getRestoredClusterID(restore))
	hasRestoredSince := slices.ContainsFunc(restores, func(other repository.Event) bool { return other.Time.After(own.Time) })
	return err == nil && !hasRestoredSince && (isAtOrBefore(cut, getRestoredCut(own)) || g.findSeries(cut.GetSeries()) != nil), err
}

// isAtOrBefore reports whether the ids show that cut is limit, or an earlier cut of its series.
func isAtOrBefore(cut, limit repository.Manifest) bool {
	return cut.GetSeries() == limit.GetSeries() && !limit.Precedes(cut)
}

// selectRestore returns the one of restores at which the feed enters the series s of a fork. One before the position can be a drill,
// a cluster's real start, or listed already, and only the user knows which.
func (c *cutFinder) selectRestore(s *series, restores []repository.Event) (repository.Event, error) {
	var choices []string
	for _, restore := range restores {
		if slices.Contains(c.Generations, restore.Generation) {
			return restore, nil
		}
		choices = append(choices, fmt.Sprintf("%d (%s, restored at %s)", restore.Generation, restore.Snapshot.ID, restore.Time.Format(time.RFC3339)))
	}
	if len(restores) == 1 || restores[0].Time.After(c.position.CutTime) {
		return restores[0], nil
	}
	return repository.Event{}, fmt.Errorf("%w: series %s has restored several cuts of other clusters without --take-over; choose the first restore to list with --source-generation: %s",
		repository.ErrAmbiguous, s.Series, strings.Join(choices, ", "))
}
