package feed

import (
	"context"
	"slices"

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

// selectFirstRestore returns the one of restores at which a consumer at position enters their series: the first after position,
// or else the last. The earlier ones can be drills, or the consumer can have their cuts already.
func selectFirstRestore(restores []repository.Event, position repository.Manifest) repository.Event {
	index := slices.IndexFunc(restores, func(restore repository.Event) bool { return restore.Time.After(position.CutTime) })
	return restores[(index+len(restores))%len(restores)]
}
