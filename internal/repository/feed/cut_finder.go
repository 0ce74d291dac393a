package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// cutFinder finds the cuts of a cluster in order, through its changes of series.
type cutFinder struct {
	Options
	stores   []*store
	graph    seriesGraph
	position repository.Manifest
	// current is the series of reader.
	current *series
	reader  *repository.SeriesReader
	// chain is the register of current. timeline is that of the cuts that the feed lists, or empty before the first cut of a chosen series.
	chain    witness.Chain
	timeline string
	// hasReachedBranch is set once reader has returned a cut of a later timeline, which the feed has not listed. That is branchCut.
	hasReachedBranch bool
	branchCut        repository.Manifest
	// entry is the step by which the feed has entered current.
	entry transition
	// listedTime is that of the branchEntry that the feed has passed since position. Run clears it.
	listedTime time.Time
	// hasPassedRollback is set on entering a series whose writer may have lacked the data of position. Run clears it.
	hasPassedRollback bool
	// chosenIDs has the series that the user has chosen and the feed has not reached, and chosen the next step to the first of them.
	chosenIDs []string
	chosen    *transition
	// isLeft has the series that the feed has left without being told to.
	isLeft  map[string]bool
	writers writerObserver
	// restoreTimes has, for a series of another cluster, when that last restored the data of the feed's cluster.
	restoreTimes map[string]time.Time
	// checkTime is when searchCut last ended.
	checkTime time.Time
	// hasWarned has the messages that Warn has received.
	hasWarned map[string]bool
	// aliasVersion is that of a notice whose repository has turned out to be another name of this one.
	aliasVersion uint64
}

func newCutFinder(ctx context.Context, options Options) (c *cutFinder, err error) {
	c = &cutFinder{Options: options, position: options.From, isLeft: map[string]bool{}, hasWarned: map[string]bool{}, restoreTimes: map[string]time.Time{}}
	c.stores = []*store{{options.Source, options.Location, repository.NewSeriesIndex(options.Source)}}
	if options.FromSource != nil {
		c.stores = append(c.stores, &store{options.FromSource, options.FromLocation, repository.NewSeriesIndex(options.FromSource)})
	}
	if c.graph, err = readGraph(ctx, c.stores); err != nil {
		return nil, err
	}
	first := c.graph.findSeries(options.From.GetSeries())
	if first == nil {
		return nil, fmt.Errorf("%w: it has no statement of series %s, as after release 0.1, which recorded no sequence of cuts", repository.ErrSequenceMissing, options.From.GetSeries())
	}
	c.current, c.timeline = first, c.getCutTimeline(options.From)
	if options.Series != "" && options.Series != first.Series || options.To != nil && c.getCutTimeline(*options.To) != c.timeline {
		if err := c.updateChain(ctx); err != nil {
			return nil, err
		}
	}
	if options.Series != "" && c.needsChoice(options.Series) {
		c.chosenIDs = append(c.chosenIDs, options.Series)
	}
	if to := options.To; to != nil {
		// A record of the order of two series counts before their clocks.
		last := c.graph.findSeries(to.GetSeries())
		isEarlier := to.Precedes(options.From) && (last == nil || last.Series == first.Series || !c.graph.listAncestors(last)[first.Series])
		if isEarlier && !c.followsBranch(*to) || c.isEarlierTimeline(c.getCutTimeline(*to)) {
			return nil, fmt.Errorf("--from %s was cut after --to %s", options.From.ID, to.ID)
		}
		c.chosenIDs = append(c.chosenIDs, to.GetSeries())
	}
	c.entry = transition{next: first}
	c.reader = c.entry.newReader(c.position)
	return c, c.planChoice(ctx)
}

// needsChoice reports whether the feed has neither passed the series id, after which a consumer keeps its flags, nor reaches it by the register.
func (c *cutFinder) needsChoice(id string) bool {
	first, named := c.current, c.graph.findSeries(id)
	if id == first.getClusterID() || c.graph.listAncestors(first)[id] {
		return false
	}
	if named == nil {
		return !slices.ContainsFunc(c.chain, func(entry witness.Timeline) bool { return entry.ClusterID == id })
	}
	isOlder := named.hasCuts() && !named.getLastTime().After(c.position.CutTime) && !c.graph.listAncestors(named)[first.Series] && named.Time.Before(first.Time)
	isSuperseded := named.Register == "" && c.isEarlierTimeline(c.getLastTimeline(named))
	return !isOlder && !isSuperseded && !c.hasLaterTimeline(named)
}

func (c *cutFinder) warnOnce(format string, arguments ...any) {
	if message := fmt.Sprintf(format, arguments...); !c.hasWarned[message] {
		c.hasWarned[message] = true
		c.Warn(message)
	}
}

// continuesPosition reports whether the record of step.next shows that its writer had all that the feed has listed of the current series.
// An unchanged scope does not, because a short rollback keeps that.
func (c *cutFinder) continuesPosition(step transition) bool {
	origin := step.origin
	knowsPosition := c.position.GetSeries() != origin.Series || origin.LastCut != "" && !(repository.Manifest{ID: origin.LastCut}).Precedes(c.position)
	return origin.Series == c.current.Series && knowsPosition
}

func (c *cutFinder) enterSeries(ctx context.Context, step transition) error {
	if c.current.Head.LacksCut(step.origin.LastCut) {
		return newMissingSeriesError(step.next, &step.origin)
	}
	c.hasPassedRollback = c.hasPassedRollback || step.branch != nil || !c.continuesPosition(step)
	c.isLeft[c.current.Series] = c.chosen == nil
	if step.next.Series != c.current.Series {
		c.warnOnce("the feed leaves series %s, and continues in series %s", c.current.Series, step.next.Series)
	}
	switch isOtherRegister := step.next.getClusterID() != c.current.getClusterID() || step.next.Register != c.current.Register; {
	case step.branch != nil:
		clear(c.isLeft)
		c.timeline = step.branch.timeline
		if c.listedTime.IsZero() || step.branch.listedTime.Before(c.listedTime) && !step.branch.listedTime.IsZero() {
			c.listedTime = step.branch.listedTime
		}
	case isOtherRegister:
		c.chain, c.timeline = nil, ""
	case c.position.GetClusterID() != step.next.getClusterID():
		step.generation = c.entry.generation // The cluster has changed its series before its first cut of the restored data.
	}
	c.current, c.entry, c.chosen, c.hasReachedBranch = step.next, step, nil, false
	c.reader = step.newReader(c.position)
	return c.planChoice(ctx)
}

// planChoice sets chosen, unless the feed has reached each of chosenIDs, or the register leads towards the first.
func (c *cutFinder) planChoice(ctx context.Context) error {
	for ; len(c.chosenIDs) > 0; c.chosenIDs = c.chosenIDs[1:] {
		if isEnd := c.To != nil && len(c.chosenIDs) == 1; isEnd && c.getCutTimeline(*c.To) != c.getTimeline() {
			if err := c.updateChain(ctx); err != nil || c.followsBranch(*c.To) {
				return err
			}
		}
		if c.chosenIDs[0] != c.current.Series {
			break
		}
	}
	if len(c.chosenIDs) == 0 {
		return nil
	}
	target := c.graph.findSeries(c.chosenIDs[0])
	if target == nil {
		return fmt.Errorf("the repository has no series %.100q", c.chosenIDs[0])
	}
	if c.graph.listAncestors(c.current)[target.Series] {
		return fmt.Errorf("series %s precedes series %s; %s", target.Series, c.current.Series, SkipAdvice)
	}
	chosen, err := c.findFirstTransition(ctx, target)
	c.chosen = chosen
	return err
}

// updateGraph also moves the reader to the store that now has the most of its series.
func (c *cutFinder) updateGraph(ctx context.Context) (err error) {
	if c.graph, err = readGraph(ctx, c.stores); err != nil {
		return err
	}
	current := c.graph.findSeries(c.current.Series)
	if current == nil {
		return nil // The reader reports that.
	}
	hasOtherStore := current.store != c.current.store
	if c.current, c.entry.next = current, current; hasOtherStore {
		c.reader, c.hasReachedBranch = c.entry.newReader(c.position), false
	}
	return nil
}

// readCut returns the next result of read that belongs to the feed, or nil if the series has no further cut of the current timeline.
func (c *cutFinder) readCut(ctx context.Context, read func(context.Context) (*repository.Manifest, error)) (*repository.Manifest, error) {
	for !c.hasReachedBranch {
		next, err := read(ctx)
		switch {
		case next == nil || err != nil:
			return nil, err
		case c.isAfterClone(next):
			if err := c.enterChosenSeries(ctx); err != nil {
				return nil, err
			}
			return c.searchCut(ctx)
		case next.Generation < c.entry.generation:
			continue
		case c.timeline != "" && c.getCutTimeline(*next) != c.timeline:
			if err := c.updateChain(ctx); err != nil {
				return nil, err
			}
			if c.getCutTimeline(*next) == c.timeline {
				break // The register has shown that next or the position is a cut of release 0.3.1 in a branch.
			}
			c.hasReachedBranch, c.branchCut = c.listBranches().HasTimeline(c.getCutTimeline(*next)), *next
			if c.hasReachedBranch || c.position.GetSeries() != c.current.Series && c.isEarlierTimeline(c.getCutTimeline(*next)) {
				continue
			}
			c.hasPassedRollback = true
		}
		c.timeline = c.getCutTimeline(*next)
		return next, nil
	}
	return nil, nil
}

// isAfterClone reports whether another copy of the cluster took next after the chosen series had started.
func (c *cutFinder) isAfterClone(next *repository.Manifest) bool {
	switch {
	case c.chosen == nil:
		return false
	case c.chosen.next.hasUnknownOrigin():
		return !c.chosen.next.Time.IsZero() && next.CutTime.After(c.chosen.next.Time)
	}
	return c.chosen.origin.HeadNumber > 0 && next.SequenceNumber > c.chosen.origin.HeadNumber
}

// enterChosenSeries warns of each series that the choice omits. Without a record, --to alone omits none.
func (c *cutFinder) enterChosenSeries(ctx context.Context) error {
	next := c.chosen.next
	for _, other := range c.graph {
		isBetween := other.Series != c.current.Series && other.Time.Before(next.Time) && other.getLastTime().After(c.position.CutTime)
		if !isBetween || !other.hasCuts() || other.getClusterID() != c.current.getClusterID() {
			continue
		}
		if !c.chosen.isRecorded && c.chosenIDs[0] != c.Series {
			return newUnknownOriginError(c.current, []*series{other, next})
		}
		c.warnOnce("series %s is not on the way to series %s, so the feed omits its cuts", other.Series, c.chosenIDs[0])
	}
	return c.enterSeries(ctx, *c.chosen)
}

// searchCut returns the next cut of the current series or of the one that continues it, or nil if there is none yet.
func (c *cutFinder) searchCut(ctx context.Context) (*repository.Manifest, error) {
	for {
		if err := c.updateGraph(ctx); err != nil {
			return nil, err
		}
		next, err := c.readCut(ctx, c.reader.ReadCut)
		if next != nil || err != nil || c.To != nil && len(c.chosenIDs) == 0 && (!c.hasReachedBranch || !c.followsBranch(*c.To)) {
			return next, err
		}
		if c.chosen != nil && !c.hasReachedBranch {
			if err := c.enterChosenSeries(ctx); err != nil {
				return nil, err
			}
			continue
		}
		if err := c.updateChain(ctx); err != nil {
			return nil, err
		}
		step, refusal := c.selectSuccessor(ctx)
		if errors.Is(refusal, errNoAnswer) && c.Follows {
			c.warnOnce("waiting for the repository: %v", errNoAnswer)
			return nil, nil
		}
		if step == nil && refusal == nil {
			return nil, nil
		}
		// The series may have got its last cut since it was read.
		if next, err := c.readCut(ctx, c.reader.ReadCut); next != nil || err != nil {
			return next, err
		}
		if refusal != nil {
			return nil, refusal
		}
		if step.branch == nil && c.isLeft[step.next.Series] {
			return nil, fmt.Errorf("the predecessors of series %s form a cycle: %w", step.next.Series, base.ErrCorrupt)
		}
		if err := c.enterSeries(ctx, *step); err != nil {
			return nil, err
		}
	}
}

// listSeries returns the other series that isSelected accepts, without those that only the register may lead to.
func (c *cutFinder) listSeries(isSelected func(*series) bool) []*series {
	return slices.DeleteFunc(slices.Clone(c.graph), func(s *series) bool {
		return s.Series == c.current.Series || c.hasLaterTimeline(s) && c.getStartTimeline(s) != c.getTimeline() || !isSelected(s)
	})
}
