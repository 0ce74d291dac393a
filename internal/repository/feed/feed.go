// Package feed writes the changes of a cluster from its repository, cut after cut.
package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// pollInterval is the time between two requests for the next statement.
	pollInterval = 100 * time.Millisecond
	// checkInterval is the time between two searches for why that statement is absent.
	checkInterval = 3 * time.Second
	// cacheBytes holds the roots and blocks that consecutive cuts share.
	cacheBytes = 384 << 20
)

// SkipAdvice is the step after which a consumer can continue without the cuts that the feed cannot list.
const SkipAdvice = "bring the consumer to a later cut with `stillpoint snapshot diff` or `snapshot dump`, and start from that"

// Options describes a feed.
type Options struct {
	// Source is the repository at Location.
	Source   *repository.Repository
	Location string
	// FromSource, unless nil, is a repository at FromLocation that the cluster has left.
	FromSource   *repository.Repository
	FromLocation string
	// From is the cut that the consumer has.
	From repository.Manifest
	// To, unless nil, is the last cut. Without it the feed ends at the newest cut, unless Follows is set.
	To      *repository.Manifest
	Follows bool
	// Series, unless empty, is the series that the user has chosen. It can be of a cluster that has restored a cut of this one.
	Series string
	// Generations chooses where the feed enters a cluster that has restored several cuts without a take-over.
	Generations []base.Generation
	Changes     contents.ChangeOptions
	// Warn receives messages for the operator.
	Warn func(message string)
}

// WithOutageRetries returns a context in which reads wait through an outage of S3, and report it to warn.
func WithOutageRetries(ctx context.Context, warn func(message string)) context.Context {
	warnings := rate.Sometimes{Interval: time.Minute}
	return driver.WithEndlessRetries(ctx, func(err error) {
		warnings.Do(func() { warn("waiting for the repository: " + err.Error()) })
	})
}

// Run writes the lines of each cut after options.From to output. It returns an error rather than omit a cut.
func Run(ctx context.Context, options Options, output io.Writer) error {
	options.Source = options.Source.WithReaderCaches(cacheBytes)
	if options.FromSource != nil {
		options.FromSource = options.FromSource.WithReaderCaches(cacheBytes / 4)
	}
	cuts, err := newCutFinder(ctx, options)
	if err != nil {
		return err
	}
	before, err := openCompleteCut(ctx, cuts.current.store.source, options.From, nil)
	if err != nil {
		return err
	}
	for options.To == nil || before.Manifest.ID != options.To.ID {
		next, err := cuts.waitForCut(ctx)
		if next == nil && err == nil {
			return nil
		}
		source := cuts.current.store.source
		var after *contents.Snapshot
		if err == nil {
			after, err = openCompleteCut(ctx, source, *next, before)
		}
		if err == nil {
			options.Changes.FollowsRollback, cuts.hasPassedRollback = cuts.hasPassedRollback, false
			options.Changes.IDsListedTime, cuts.listedTime = cuts.listedTime, time.Time{}
			err = contents.WriteFeedLines(ctx, before, after, options.Changes, output)
		}
		if err != nil {
			return fmt.Errorf("the feed stops after cut %s: %w", before.Manifest.ID, explainError(ctx, source, before.Manifest, err))
		}
		before = after
	}
	return nil
}

func openCompleteCut(ctx context.Context, source *repository.Repository, manifest repository.Manifest, previous *contents.Snapshot) (*contents.Snapshot, error) {
	if manifest.IsPartial() {
		return nil, fmt.Errorf("%s is PARTIAL: %w", manifest.ID, repository.ErrPartial)
	}
	opened, err := contents.OpenManifest(ctx, source, manifest)
	if err == nil {
		opened.FollowCut(previous)
	}
	return opened, err
}

// explainError adds ErrPositionExpired to err if an object is missing because position has expired since it was opened.
func explainError(ctx context.Context, source *repository.Repository, position repository.Manifest, err error) error {
	if !errors.Is(err, repository.ErrNotFound) || errors.Is(err, repository.ErrPositionExpired) {
		return err
	}
	if head, _ := source.ReadHead(ctx, position.GetSeries()); head.OldestNumber > position.SequenceNumber {
		return fmt.Errorf("%w: %w", repository.ErrPositionExpired, err)
	}
	return err
}

// waitForCut returns the next cut, or nil at the end of the feed.
func (c *cutFinder) waitForCut(ctx context.Context) (next *repository.Manifest, err error) {
	for {
		if !c.checkTime.IsZero() {
			next, err = c.readCut(ctx, c.reader.PollCut)
		}
		isCheckDue := !c.Follows || c.hasReachedBranch || time.Since(c.checkTime) >= checkInterval
		if next == nil && err == nil && isCheckDue {
			next, err = c.searchCut(ctx)
			c.checkTime = time.Now()
		}
		switch {
		case err != nil:
			return nil, err
		case next != nil && !c.isBeyondEnd(next):
			c.position = *next
			return next, nil
		case c.To != nil && (next != nil || isCheckDue):
			return nil, fmt.Errorf("%s is not among the later cuts", c.To.ID)
		case !c.Follows:
			return nil, nil
		}
		if err := syncutil.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// isBeyondEnd reports whether next follows Options.To. A feed without that or Follows ends at the head that it first
// saw, so that it ends even if the consumer is slower than the cluster.
func (c *cutFinder) isBeyondEnd(next *repository.Manifest) bool {
	if c.To != nil {
		return next.GetSeries() == c.To.GetSeries() && c.To.Precedes(*next)
	}
	return !c.Follows && c.chosen == nil && next.SequenceNumber > c.reader.FirstHeadNumber
}
