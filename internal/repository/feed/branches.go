package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The feed lists the cuts of each timeline in the order of the register. models/timelines/feed.pml checks that.

// branchEntry says where the cuts of a later timeline start in a series.
type branchEntry struct {
	timeline string
	// previous, unless nil, is the last cut of an earlier timeline in that series.
	previous *repository.Manifest
	// listedTime is set if the timeline is of another cluster than the position. Ids that were committed later are not listed yet.
	listedTime time.Time
}

func (c *cutFinder) getTimeline() string { return cmp.Or(c.timeline, c.getLastTimeline(c.current)) }

// listBranches returns the timelines that follow the current one.
func (c *cutFinder) listBranches() witness.Chain { return c.chain.ListBranches(c.getTimeline()) }

// followsBranch reports whether the register leads to cut.
func (c *cutFinder) followsBranch(cut repository.Manifest) bool {
	branch, isFound := c.listBranches().FindTimeline(c.getCutTimeline(cut))
	return isFound && cut.Generation >= branch.Generation
}

// isEarlierTimeline reports whether the register leads from the timeline id to the current one.
func (c *cutFinder) isEarlierTimeline(id string) bool {
	return c.chain.ListBranches(id).HasTimeline(c.getTimeline())
}

// hasLaterTimeline reports whether the register leads to s.
func (c *cutFinder) hasLaterTimeline(s *series) bool {
	branch, isFound := c.listBranches().FindTimeline(c.getLastTimeline(s))
	return isFound && s.Register == branch.Register
}

// updateChain reads the register of the current series in all stores. Without access to it, the feed goes by the series alone.
func (c *cutFinder) updateChain(ctx context.Context) error {
	for {
		err := c.readChain(ctx)
		switch {
		case err == nil, errors.Is(err, repository.ErrAccessDenied), errors.Is(err, base.ErrCorrupt) && c.Series == c.current.Series:
			c.updateTimeline()
			return nil
		case ctx.Err() != nil:
			return err
		case errors.Is(err, base.ErrCorrupt):
			// Not wrapped, because the advice for a damaged cut would be wrong.
			return fmt.Errorf("cannot tell whether another timeline follows series %s: %v; resume once its cluster runs and has rewritten the register, "+
				"or give --source-cluster %[1]s to go by the series alone", c.current.Series, err)
		case !errors.Is(err, context.DeadlineExceeded) || !c.Follows:
			return fmt.Errorf("read the timelines of cluster %s: %w", c.current.getClusterID(), err)
		}
		c.warnOnce("waiting for the repository: %v", errNoAnswer)
	}
}

// readChain keeps the longest chain, because each append extends the previous one.
func (c *cutFinder) readChain(ctx context.Context) (firstErr error) {
	starts := witness.Chain{{ClusterID: c.current.getClusterID(), Register: c.current.Register}}
	for index := 0; index < len(starts); index++ {
		for _, store := range c.stores {
			read, err := c.writers.client.GetReaderStore(store.location, starts[index].ClusterID).ReadLocalChain(ctx, starts[index])
			if firstErr == nil || errors.Is(firstErr, repository.ErrAccessDenied) {
				firstErr = cmp.Or(err, firstErr)
			}
			if len(read) > len(c.chain) {
				c.chain = read
			}
		}
		head := c.chain.GetHead()
		if next := (witness.Timeline{ClusterID: head.ClusterID, Register: head.Register}); len(c.stores) > 1 && head.ID != "" && !slices.Contains(starts, next) {
			starts = append(starts, next)
		}
	}
	return firstErr
}

// findBranch returns the step to the first later timeline that has a cut, or nil. Until one has, the current timeline can still get its last cuts.
func (c *cutFinder) findBranch(ctx context.Context) (*transition, error) {
	if head := c.chain.GetHead(); head.ID != "" && head.ClusterID != c.current.getClusterID() && !c.chain.HasTimeline(c.getTimeline()) {
		return nil, fmt.Errorf("%w: cluster %s has taken over, but the register lacks the timeline of series %s; %s", repository.ErrAmbiguous, head.ClusterID, c.current.Series, SkipAdvice)
	}
	branches := c.listBranches()
	for index := range branches {
		branch := &branches[index]
		// A cluster that changes its timeline before the switch of its take-over still has its former data.
		if index > 0 && branch.ClusterID == branches[index-1].ClusterID {
			branch.Generation = branches[index-1].Generation
		}
		if step, err := c.findFirstSeries(ctx, branches[index:]); step != nil || err != nil {
			return step, err
		}
		if err := c.checkRepositories(*branch); err != nil {
			return nil, err
		}
	}
	if c.hasReachedBranch && c.current.Head.Number >= c.branchCut.SequenceNumber { // An earlier head is outdated.
		return nil, fmt.Errorf("%w: series %s has cuts of timeline %s, which the register does not lead to; %s", repository.ErrAmbiguous, c.current.Series, c.getCutTimeline(c.branchCut), SkipAdvice)
	}
	if head := branches.GetHead(); head.ID != "" && head.ClusterID != c.current.getClusterID() && !c.Follows {
		c.warnOnce("cluster %s continues the history, but has no cut of it yet", head.ClusterID)
	}
	return nil, nil
}

// findFirstSeries returns the step to the series with the first cut of branches[0], or nil if the stores have none.
func (c *cutFinder) findFirstSeries(ctx context.Context, branches witness.Chain) (*transition, error) {
	branch, steps := branches[0], map[string]*transition{}
	var candidates []*series
	for _, s := range c.graph {
		step, err := c.findStepInto(ctx, s, branches)
		if err != nil {
			return nil, err
		}
		if step != nil {
			steps[s.Series], candidates = step, append(candidates, s)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(s *series) bool {
		isAncestor := c.graph.listAncestors(s)
		return slices.ContainsFunc(c.graph, func(other *series) bool { return other != s && steps[other.Series] != nil && isAncestor[other.Series] })
	})
	if index := slices.IndexFunc(candidates, func(s *series) bool { return s.Series == c.Series }); index >= 0 {
		candidates = candidates[index : index+1]
	}
	switch {
	case len(steps) == 0:
		return nil, nil
	case len(candidates) != 1:
		return nil, fmt.Errorf("%w: series %s each have first cuts of timeline %s; choose one with --source-cluster", repository.ErrAmbiguous, joinIDs(candidates), branch.ID)
	}
	first := candidates[0]
	if hasMoved := len(c.chain.ListRepositories(branch)) > 1; hasMoved && c.getStartTimeline(first) == branch.ID && first.Generation >= branch.Generation && len(first.Predecessors) > 0 {
		parent := &first.Predecessors[0]
		if known := c.graph.findSeries(parent.Series); parent.LastCut != "" && (known == nil || known.Head.LacksCut(parent.LastCut)) {
			return nil, newMissingSeriesError(first, parent)
		}
	}
	return steps[first.Series], nil
}

// findStepInto returns nil unless s has a cut of branches[0], or may have one that is unreadable.
func (c *cutFinder) findStepInto(ctx context.Context, s *series, branches witness.Chain) (*transition, error) {
	branch, isOtherCluster := branches[0], branches[0].ClusterID != c.position.GetClusterID()
	switch last := s.Head.Manifest; {
	case s.getClusterID() != branch.ClusterID || s.Register != branch.Register || !s.hasCuts() || branches[1:].HasTimeline(c.getStartTimeline(s)):
		return nil, nil
	case last == nil && c.getStartTimeline(s) != branch.ID && !isOtherCluster:
		return nil, nil
	case last != nil && (!branches.HasTimeline(c.getCutTimeline(*last)) || last.Generation < branch.Generation):
		return nil, nil
	}
	step := &transition{next: s, generation: branch.Generation, isRecorded: true, branch: &branchEntry{timeline: branch.ID}}
	if origin := s.findPredecessor(c.current.Series); origin != nil {
		step.origin = *origin
	} else if restored := (repository.Manifest{ID: branch.BranchCut}); restored.ID != "" && restored.GetSeries() == c.current.Series {
		step.origin = repository.Predecessor{Series: c.current.Series, Repository: c.chain.FindLastEntry(c.getTimeline()).Repository, LastCut: restored.ID}
	}
	var err error
	if c.getStartTimeline(s) != branch.ID && s.Series != c.position.GetSeries() && branch.Cause != witness.CauseTakeOver {
		step.branch.previous, err = s.store.source.FindLastCut(ctx, s.Series, func(cut repository.Manifest) bool { return !branches.HasTimeline(c.getCutTimeline(cut)) })
	}
	if isOtherCluster {
		step.branch.listedTime = c.findListedTime(step, branch)
	}
	if err != nil || c.getLastTimeline(s) == branch.ID {
		return step, err
	}
	// The series can have gone from an earlier timeline directly to a later one.
	for reader := step.newReader(c.position); ; {
		cut, err := reader.ReadCut(ctx)
		switch {
		case err != nil || cut == nil || branches[1:].HasTimeline(c.getCutTimeline(*cut)):
			return nil, err
		case c.getCutTimeline(*cut) == branch.ID && cut.Generation >= branch.Generation:
			return step, nil
		}
	}
}

// findListedTime returns branchEntry.listedTime. A cluster that returns has the commits since its own last cut.
func (c *cutFinder) findListedTime(step *transition, branch witness.Timeline) time.Time {
	listedTime := c.position.CutTime
	switch {
	case branch.Generation > 0:
	case step.branch.previous != nil:
		listedTime = step.branch.previous.CutTime
	case len(step.next.Predecessors) > 0 && c.graph.findSeries(step.next.Predecessors[0].Series) != nil:
		listedTime = c.graph.findSeries(step.next.Predecessors[0].Series).getLastTime()
	default:
		listedTime = time.Unix(0, 0)
	}
	return slices.MinFunc([]time.Time{listedTime, c.position.CutTime}, time.Time.Compare)
}

// checkRepositories fails if the timeline of branch, of which the stores have no cut, may have some in another repository.
func (c *cutFinder) checkRepositories(branch witness.Timeline) error {
	for _, location := range c.chain.ListRepositories(branch) {
		if location != c.chain.FindLastEntry(c.getTimeline()).Repository && !c.hasStore(location) {
			return fmt.Errorf("cluster %s continues the history in the repository %.200q; give that as --repository, and the one with series %s as --from-repository",
				branch.ClusterID, location, c.current.Series)
		}
	}
	return nil
}

func (c *cutFinder) hasStore(location string) bool {
	return slices.ContainsFunc(c.stores, func(store *store) bool { return repository.IsSameLocation(location, store.location) })
}
