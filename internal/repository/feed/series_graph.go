package feed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// store is one of the repositories of a feed.
type store struct {
	source   *repository.Repository
	location string
	index    *repository.SeriesIndex
}

// series is a series in the store that has the most of it.
type series struct {
	*repository.SeriesSummary
	store *store
}

func (s *series) getClusterID() string { return repository.GetClusterID(s.Series) }

func (s *series) hasCuts() bool { return s.Head.Manifest != nil || s.Head.IsRetired || s.IsHeadDamaged }

// hasUnknownOrigin reports whether s continues some series, and no record says which.
func (s *series) hasUnknownOrigin() bool {
	return len(s.Predecessors) == 0 && s.Series != s.getClusterID()
}

// getLastTime returns the time of the newest cut, or of the start. It only ever makes the feed stop or warn.
func (s *series) getLastTime() time.Time {
	if s.Head.Manifest == nil {
		return s.Time
	}
	return s.Head.Manifest.CutTime
}

// findPredecessor returns the entry of the series id in s.Predecessors, or nil.
func (s *series) findPredecessor(id string) *repository.Predecessor {
	index := slices.IndexFunc(s.Predecessors, func(predecessor repository.Predecessor) bool { return predecessor.Series == id })
	if index < 0 {
		return nil
	}
	return &s.Predecessors[index]
}

func (s *series) getRegisters(client *witness.Client) witness.Store {
	return client.GetReaderStore(s.store.location, s.getClusterID())
}

// listForeignRestores returns the restores by which s has taken over the data of another cluster.
func (s *series) listForeignRestores(ctx context.Context) ([]repository.Event, error) {
	if s.Head.Manifest != nil && s.Head.Manifest.Generation <= firstGeneration {
		return nil, nil
	}
	restores, err := s.store.index.ListRestores(ctx, s.SeriesSummary)
	return slices.DeleteFunc(restores, func(event repository.Event) bool { return getRestoredCut(event).IsOfCluster(s.Series) }), err
}

// firstGeneration is that of a cluster that has restored nothing.
const firstGeneration base.Generation = 1

func getRestoredCut(restore repository.Event) repository.Manifest {
	return repository.Manifest{ID: restore.Snapshot.ID}
}

// seriesGraph has the series of all stores, in the order of their starts.
type seriesGraph []*series

// readGraph prefers the first of stores that have the same head of a series.
func readGraph(ctx context.Context, stores []*store) (graph seriesGraph, err error) {
	for _, store := range stores {
		summaries, err := store.index.ListSeries(ctx)
		if err != nil {
			return nil, err
		}
		for _, summary := range summaries {
			if known := graph.findSeries(summary.Series); known == nil {
				graph = append(graph, &series{summary, store})
			} else if summary.Head.Number > known.Head.Number {
				*known = series{summary, store}
			}
		}
	}
	slices.SortStableFunc(graph, func(a, b *series) int { return a.Time.Compare(b.Time) })
	return graph, nil
}

func (g seriesGraph) findSeries(id string) *series {
	if index := slices.IndexFunc(g, func(s *series) bool { return s.Series == id }); index >= 0 {
		return g[index]
	}
	return nil
}

// findScope returns the scope of the writer of s, or nil. A series of release 0.3.0 has it only in the record of a successor.
func (g seriesGraph) findScope(s *series) *int64 {
	if s.Scope != nil {
		return s.Scope
	}
	for _, other := range g {
		if predecessor := other.findPredecessor(s.Series); predecessor != nil && predecessor.Scope != nil {
			return predecessor.Scope
		}
	}
	if s.Series == s.getClusterID() {
		return new(int64)
	}
	return nil
}

// findParent returns the last predecessor of s that has cuts or is the series currentID, or nil if s has no record of any.
func (g seriesGraph) findParent(s *series, currentID string) *repository.Predecessor {
	for index, predecessor := range slices.Backward(s.Predecessors) {
		if known := g.findSeries(predecessor.Series); index == 0 || predecessor.Series == currentID || known != nil && known.hasCuts() {
			return &s.Predecessors[index]
		}
	}
	return nil
}

// listAncestors returns the set of all recorded predecessors of s, direct or not.
func (g seriesGraph) listAncestors(s *series) map[string]bool {
	isAncestor := map[string]bool{}
	for pending := []*series{s}; len(pending) > 0; pending = pending[1:] {
		for _, predecessor := range pending[0].Predecessors {
			if known := g.findSeries(predecessor.Series); known != nil && !isAncestor[predecessor.Series] {
				pending = append(pending, known)
			}
			isAncestor[predecessor.Series] = true
		}
	}
	return isAncestor
}

// transition leads from the current series to the next.
type transition struct {
	next *series
	// origin is what the record of next says about the current series, if anything.
	origin repository.Predecessor
	// generation, unless 0, is that in which another cluster has restored a cut. Its earlier cuts have other data.
	generation base.Generation
	// branch is set if the register leads to next.
	branch *branchEntry
	// isRecorded is false if the repository does not say that next follows the current series.
	isRecorded bool
}

// newReader returns a reader of the cuts of t.next that follow position.
func (t transition) newReader(position repository.Manifest) *repository.SeriesReader {
	if t.branch != nil && t.branch.previous != nil && position.GetSeries() != t.next.Series {
		position = *t.branch.previous
	}
	reader := repository.NewSeriesReader(t.next.store.source, t.next.Series, position)
	reader.MinGeneration = t.generation
	return reader
}

// findFirstTransition returns the first step on the way from the current series to target, or nil if that way starts with a branch.
func (c *cutFinder) findFirstTransition(ctx context.Context, target *series) (*transition, error) {
	g, current, position := c.graph, c.current, c.position
	isAncestor := g.listAncestors(current)
	for range g { // The bound ends a forged cycle.
		step, parent := &transition{next: target}, g.findParent(target, current.Series)
		if target.getClusterID() != current.getClusterID() {
			restores, err := target.listForeignRestores(ctx)
			if err != nil {
				return step, err
			}
			if len(restores) > 0 {
				restore, err := c.selectRestore(target, restores)
				if err != nil {
					return nil, err
				}
				step.generation = restore.Generation
				if step.isRecorded, err = g.isRepeatedRecovery(ctx, current, restore); step.isRecorded || err != nil {
					return step, err
				}
				parent = &repository.Predecessor{Series: getRestoredCut(restore).GetSeries(), Repository: restore.Repository, LastCut: restore.Snapshot.ID}
			} else if parent == nil {
				return step, fmt.Errorf("series %s is of another cluster, which has restored no cut of cluster %s", target.Series, current.getClusterID())
			}
		}
		if parent == nil {
			return step, nil
		}
		if step.isRecorded = true; parent.Series == current.Series {
			step.origin = *parent
			return step, nil
		}
		if isAncestor[parent.Series] {
			return step, nil
		}
		known := g.findSeries(parent.Series)
		if known == nil {
			return step, newMissingSeriesError(target, parent)
		}
		if c.hasLaterTimeline(known) {
			return nil, nil
		}
		// An older series of the same cluster is an ancestor whose record is missing, or else a dead end.
		if known.getClusterID() == current.getClusterID() && !known.getLastTime().After(position.CutTime) && !g.listAncestors(known)[current.Series] {
			step.isRecorded = false
			return step, nil
		}
		target = known
	}
	return nil, fmt.Errorf("the predecessors of series %s form a cycle: %w", target.Series, base.ErrCorrupt)
}

func newMissingSeriesError(s *series, parent *repository.Predecessor) error {
	return fmt.Errorf("series %s follows cuts of series %.100s that are only in the repository %.200q; give that as --from-repository, or if it is lost, %s",
		s.Series, parent.Series, parent.Repository, SkipAdvice)
}
