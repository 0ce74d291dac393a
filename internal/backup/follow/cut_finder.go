package follow

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// searchTimeout exceeds the wait of repository.SeriesReader for a manifest.
	searchTimeout = 6 * time.Second
	// headInterval is how long the next statement may be absent before the head shows whether it has expired.
	headInterval = 3 * time.Second
	// maxPollCount bounds the cuts that one search reads in order, before it skips to the head.
	maxPollCount = 4
)

// cutFinder finds the newest cut of a Source that is not PARTIAL.
type cutFinder struct {
	source     Source
	repository *repository.Repository
	// reader is nil before the first search. readTime is when it last found a cut, or the head was read.
	reader   *repository.SeriesReader
	readTime time.Time
	newest   *repository.Manifest
	// partialID is set if the last cut is PARTIAL.
	partialID string
}

// findNewestCut returns the newest cut of the source after state.Position, or nil. isFinal makes it read the head.
func (c *coordinator) findNewestCut(ctx context.Context, state storedState, isFinal bool) (*cutReference, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	source := state.Request.Source
	var applied *repository.Manifest
	if state.Position.hasSourceCut() && state.Position.Cut.Repository == source.Repository && state.Position.Cut.Manifest.GetSeries() == source.Series {
		applied = &state.Position.Cut.Manifest
	}
	err := c.openFinder(ctx, source)
	if err == nil {
		err = c.finder.searchCuts(ctx, applied, isFinal)
	}
	if err != nil {
		c.closeFinder()
		return nil, fmt.Errorf("read repository %s: %w", source.Repository, err)
	}
	switch newest := c.finder.newest; {
	case newest != nil && !source.Origin.isOutdated(*newest) && (applied == nil || applied.Precedes(*newest)):
		return new(newCutReference(source.Repository, *newest)), nil
	case c.finder.partialID != "":
		return nil, fmt.Errorf("the primary's newest cut %s is PARTIAL: %w", c.finder.partialID, repository.ErrPartial)
	default:
		return nil, nil //nolint:nilnil // There is no later cut.
	}
}

func (c *coordinator) openFinder(ctx context.Context, source Source) error {
	if c.finder != nil && reflect.DeepEqual(c.finder.source, source) {
		return nil
	}
	c.closeFinder()
	keys := c.Keys
	if len(keys.PublicKeys) == 0 { // The primary cannot override the server's setting.
		keys.PublicKeys = source.PublicKeys
	}
	opened, err := repository.Open(ctx, source.Repository, keys)
	if err == nil {
		c.finder = &cutFinder{source: source, repository: opened}
	}
	return err
}

func (c *coordinator) closeFinder() {
	if c.finder != nil {
		_ = c.finder.repository.Close()
		c.finder = nil
	}
}

// searchCuts updates f.newest. applied may be nil.
func (f *cutFinder) searchCuts(ctx context.Context, applied *repository.Manifest, readsHead bool) error {
	if f.reader == nil || readsHead || time.Since(f.readTime) > headInterval {
		return f.readHead(ctx, applied)
	}
	for range maxPollCount {
		next, err := f.reader.PollCut(ctx)
		if next == nil || err != nil {
			return err
		}
		f.addCut(next)
		if time.Since(next.CutTime) < barrier.MinHoldInterval {
			return nil // No later cut can exist yet.
		}
	}
	return f.readHead(ctx, applied)
}

func (f *cutFinder) addCut(cut *repository.Manifest) {
	f.readTime, f.partialID = time.Now(), cut.ID
	if !cut.IsPartial() {
		f.newest, f.partialID = cut, ""
	}
}

func (f *cutFinder) readHead(ctx context.Context, applied *repository.Manifest) error {
	head, err := f.repository.ReadHead(ctx, f.source.Series)
	if err == nil && head.Number == 0 {
		err = fmt.Errorf("it has no series %s: %w", f.source.Series, repository.ErrSequenceMissing)
	}
	if err != nil || head.Manifest == nil {
		return err
	}
	if head.Manifest.IsPartial() && f.partialID == "" && applied != nil {
		if err := f.findLastCompleteCut(ctx, max(applied.SequenceNumber, head.OldestNumber), head.Manifest.SequenceNumber); err != nil {
			return err
		}
	}
	f.addCut(head.Manifest)
	f.reader = repository.NewSeriesReader(f.repository, f.source.Series, *head.Manifest)
	return nil
}

// findLastCompleteCut bisects the statements after low for the start of the PARTIAL cuts, of which high has one.
func (f *cutFinder) findLastCompleteCut(ctx context.Context, low, high uint64) error {
	for low+1 < high {
		middle := (low + high) / 2
		statement, err := f.repository.ReadStatement(ctx, f.source.Series, middle)
		switch {
		case err != nil:
			return err
		case statement.Manifest == nil || statement.Manifest.IsPartial():
			high = middle
		default:
			low, f.newest = middle, statement.Manifest
		}
	}
	return nil
}
