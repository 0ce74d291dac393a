package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// cutFinder finds the cuts of a cluster in order, through its changes of series.
type cutFinder struct {
	Options
	position  repository.Manifest
	reader    *repository.SeriesReader
	registers witness.Store
	// checkTime is when searchCut last ended.
	checkTime time.Time
	// isCopy has the series that were written while the current one had a running cluster.
	isCopy map[string]bool
	// noticedLocation is the nodes' name for this repository, if that is another.
	noticedLocation string
}

func newCutFinder(ctx context.Context, options Options) (*cutFinder, error) {
	series, source := options.From.GetSeries(), options.Source
	if options.FromSource != source && errors.Is(source.CheckCluster(ctx, series), repository.ErrSequenceMissing) {
		source = options.FromSource
		next, err := repository.NewSeriesReader(source, series, options.From).ReadCut(ctx)
		if next != nil {
			err = fmt.Errorf("--from-repository has the later cut %s; read its feed to the end first", next.ID)
		}
		if err != nil {
			return nil, err
		}
	}
	return &cutFinder{
		Options: options, position: options.From, reader: repository.NewSeriesReader(source, series, options.From),
		registers: new(witness.Client).GetReaderStore(options.Location, options.From.GetClusterID()), isCopy: map[string]bool{},
	}, nil
}

// searchCut returns the next cut of the current series or of the one that continues it, or nil if there is none yet.
func (c *cutFinder) searchCut(ctx context.Context) (*repository.Manifest, error) {
	for {
		if next, err := c.reader.ReadCut(ctx); next != nil || err != nil {
			return next, err
		}
		successor, err := c.selectSuccessor(ctx)
		if err != nil {
			return nil, err
		}
		if successor == "" {
			return nil, c.checkLocation(ctx)
		}
		// The series may have got its last cut since it was read.
		if next, err := c.reader.ReadCut(ctx); next != nil || err != nil {
			return next, err
		}
		c.enterSeries(successor)
	}
}

func (c *cutFinder) enterSeries(series string) {
	c.Warn(fmt.Sprintf("the cluster has left series %s, and the feed continues in series %s", c.reader.Series, series))
	c.reader = repository.NewSeriesReader(c.Source, series, c.position)
}

// skipCutOfCopy returns next, unless another cluster took it after the chosen series had branched off. It then returns the first cut of that series.
func (c *cutFinder) skipCutOfCopy(ctx context.Context, next *repository.Manifest) (*repository.Manifest, error) {
	if c.Series == "" || c.Series == c.reader.Series || c.Series == next.GetClusterID() {
		return next, nil
	}
	start, err := repository.NewSelector(c.Source).DescribeStart(ctx, c.Series)
	if err != nil || !start.StartTime.After(c.position.CutTime) || !next.CutTime.After(start.StartTime) {
		return next, err
	}
	c.enterSeries(c.Series)
	return c.searchCut(ctx)
}

// selectSuccessor returns the series in which the cluster of the current one has continued, or "".
func (c *cutFinder) selectSuccessor(ctx context.Context) (string, error) {
	if c.To != nil && c.Series == c.reader.Series {
		return "", nil
	}
	successors, err := repository.NewSelector(c.Source).ListSuccessors(ctx, c.reader.Series)
	successors = slices.DeleteFunc(successors, func(successor repository.Successor) bool {
		hasEnded := successor.EndTime.Before(c.reader.LastTime)
		return successor.Series != c.Series && (hasEnded || c.isCopy[successor.Series])
	})
	if err != nil || len(successors) == 0 {
		return "", err
	}
	if series := selectNextSeries(successors, c.Series); series != "" {
		return series, nil
	}
	// A copy of a running cluster starts a series too.
	first := successors[0]
	hasEnded, err := c.hasSeriesEnded(ctx, first)
	if err != nil {
		return "", err
	}
	if !hasEnded {
		for _, successor := range successors {
			c.isCopy[successor.Series] = true
			c.Warn(fmt.Sprintf("a copy of the cluster writes series %s; the feed stays in series %s", successor.Series, c.reader.Series))
		}
		return "", nil
	}
	overlapsNext := len(successors) > 1 && successors[1].StartTime.Before(first.EndTime)
	overlapsCurrent := first.StartTime.Before(c.reader.LastTime)
	if overlapsCurrent && c.Series == c.reader.Series {
		c.isCopy[first.Series] = true
		return "", nil
	}
	if overlapsNext || overlapsCurrent {
		return "", fmt.Errorf("%w: copies of the cluster have written at the same time; choose series %s or a later one, such as %s, with --source-cluster",
			repository.ErrAmbiguous, c.reader.Series, first.Series)
	}
	return first.Series, nil
}

// selectNextSeries returns the first of successors that ended before target started, or else target, or "" if that is none of them.
func selectNextSeries(successors []repository.Successor, target string) string {
	index := slices.IndexFunc(successors, func(successor repository.Successor) bool { return successor.Series == target })
	for _, successor := range successors[:index+1] {
		if successor.Series == target || successor.EndTime.Before(successors[index].StartTime) {
			return successor.Series
		}
	}
	return ""
}

// hasSeriesEnded reports whether the cluster that started the current series has itself started successor, or has
// stopped claiming its incarnation.
func (c *cutFinder) hasSeriesEnded(ctx context.Context, successor repository.Successor) (bool, error) {
	// A cluster leaves a series that an operator has written to.
	if head, err := c.Source.ReadHead(ctx, c.reader.Series); head.IsRetired || err != nil {
		return head.IsRetired, err
	}
	start, err := repository.NewSelector(c.Source).DescribeStart(ctx, c.reader.Series)
	if err != nil {
		return false, err
	}
	return c.registers.HasLeftSeries(ctx, start.StartTime, successor.EndTime, successor.IsFork)
}

// checkLocation fails if the feed would wait for a cluster that has moved to another repository. A notice alone does not
// prove that, because the nodes may have another name for this one.
func (c *cutFinder) checkLocation(ctx context.Context) error {
	notice, _ := c.registers.ReadNotice(ctx, c.reader.Series) // A reader of cuts needs no access to the registers.
	if notice.Repository == "" || notice.Repository == c.noticedLocation || repository.IsSameLocation(notice.Repository, c.Location) {
		return nil
	}
	message := fmt.Sprintf("the cluster now writes to the repository %.200q; give that as --repository, and this one as --from-repository", notice.Repository)
	if c.Follows {
		// A claim may have been on its way when the cluster moved.
		for range 2 {
			if hasEnded, err := c.hasSeriesEnded(ctx, repository.Successor{IsFork: true}); hasEnded || err != nil {
				return cmp.Or(err, errors.New(message))
			}
		}
	} else {
		c.Warn(message)
	}
	c.noticedLocation = notice.Repository
	return nil
}
