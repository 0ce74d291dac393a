package feed

import (
	"context"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/repository"
)

// findFormerRestore returns the restore by which the data of the cluster of s has passed to that of current, directly or not.
// It returns nil if there is none, or if the cluster of s has restored a cut of current's cluster, or of any other one since.
func (g seriesGraph) findFormerRestore(ctx context.Context, current, s *series) (*repository.Event, error) {
	sources, err := g.listSources(ctx, current.getClusterID())
	own, isSource := sources[s.getClusterID()]
	if !isSource {
		return nil, err
	}
	restores, err := g.listClusterRestores(ctx, s.getClusterID())
	if err != nil || slices.ContainsFunc(restores, func(other repository.Event) bool {
		return other.Time.After(own.Time) || getRestoredCut(other).IsOfCluster(current.Series)
	}) {
		return nil, err
	}
	return &own, nil
}

// newReturnTransition returns the step back to the cluster whose cut restore has loaded.
func (g seriesGraph) newReturnTransition(target *series, restore repository.Event) (transition, error) {
	cut := getRestoredCut(restore)
	former := g.findSeries(cut.GetSeries())
	if former == nil || former.Head.LacksCut(cut.ID) {
		return transition{}, newMissingSeriesError(target, &repository.Predecessor{Series: cut.GetSeries(), Repository: restore.Repository})
	}
	return transition{next: former, restoredCutID: cut.ID, isRecorded: true}, nil
}

// returnToRestoredCut moves the position to step.restoredCutID, the last cut whose data both clusters had. A later one could
// omit ids, because the position does not say which cuts of the former cluster the consumer has had.
func (c *cutFinder) returnToRestoredCut(ctx context.Context, step transition) error {
	// The consumer may have kept --source-cluster from before a migration.
	if isRunning, err := c.writers.isRunning(ctx, c.current, c.graph.findScope(c.current)); err != nil {
		return err
	} else if isRunning {
		return fmt.Errorf("the cluster of series %s has restored that of series %s, and still runs; stop it to return to the former cluster, "+
			"or give --source-cluster %[1]s to stay", c.current.Series, step.next.Series)
	}
	cut, err := repository.NewSelector(step.next.store.source).ReadPosition(ctx, step.restoredCutID)
	if err != nil {
		return fmt.Errorf("cannot return to the restored cut %s: %w", step.restoredCutID, err)
	}
	c.position = cut
	return nil
}

// checkFormerClusters fails if the writer of the current series has stopped, and a cluster whose data it has restored may have later
// writes. If Options.Series names that cluster's series, it sets chosen instead. Naming the current series declines nothing here,
// because each consumer has named it to enter it.
func (c *cutFinder) checkFormerClusters(ctx context.Context) error {
	written, err := c.listWrittenFormerSeries(ctx)
	if len(written) == 0 || err != nil {
		return err
	}
	isRunning, err := c.writers.isRunning(ctx, c.current, c.graph.findScope(c.current))
	switch named := c.graph.findSeries(c.Series); {
	case err != nil:
		return err
	case isRunning:
		c.warnOnce("a former cluster may have later writes in series %s; the feed stays in series %s while its cluster runs", joinIDs(written), c.current.Series)
		return nil
	case slices.Contains(written, named):
		// newCutFinder takes that series for passed if the current one has a later cut, even one without writes.
		chosen, err := c.graph.findFirstTransition(ctx, c.current, named, c.position)
		if err == nil {
			c.chosenIDs, c.chosen = []string{named.Series}, &chosen
		}
		return err
	}
	return fmt.Errorf("%w: the cluster of series %s has stopped, and a former cluster, whose data it has restored, may have later writes in series %s; "+
		"if the clients have returned to that, choose it with --source-cluster, and otherwise resume once the cluster runs, or end the feed with --to",
		repository.ErrAmbiguous, c.current.Series, joinIDs(written))
}

// listWrittenFormerSeries returns the series of former clusters that may have a write after the last one of the current series.
func (c *cutFinder) listWrittenFormerSeries(ctx context.Context) (written []*series, _ error) {
	for _, s := range c.graph {
		if s.getClusterID() == c.current.getClusterID() || s.Head.Manifest == nil {
			continue
		}
		restore, err := c.graph.findFormerRestore(ctx, c.current, s)
		if err != nil {
			return nil, err
		}
		if restore == nil || !s.getLastTime().After(restore.Time) {
			continue
		}
		if writeTime := c.writes.findLastWriteTime(ctx, c.current.store.source, c.position); s.getLastTime().After(writeTime) && !c.writes.isIdleSince(ctx, s, writeTime) {
			written = append(written, s)
		}
	}
	return written, ctx.Err()
}
