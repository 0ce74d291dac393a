package feed

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// A restore or a rollback can bring back a commit that an earlier cut has listed. Nothing in two consecutive cuts tells it
// from a new one, so the feed looks it up in the cuts that led to its position.

// earlierCuts has the cuts up to one position. It reads nothing before its first use, and is safe for concurrent use.
type earlierCuts struct {
	// getSegments returns the cuts of each generation of each series, oldest first. Within those, buckets only retire.
	getSegments func() ([][]earlierCut, error)
	warnOfGap   func()
}

// earlierCut opens a cut on its first call.
type earlierCut func() (*contents.Snapshot, error)

func (c *cutFinder) newEarlierCuts(ctx context.Context, position repository.Manifest) *earlierCuts {
	return &earlierCuts{
		getSegments: sync.OnceValues(func() ([][]earlierCut, error) { return c.graph.listSegments(ctx, position) }),
		warnOfGap: sync.OnceFunc(func() {
			c.warnOnce("the cut after %s has ids from before the oldest retained cut, so they may have been listed before", position.ID)
		}),
	}
}

// listSegments omits the cuts that a series has got after its successor started, which the feed does not list.
func (g seriesGraph) listSegments(ctx context.Context, position repository.Manifest) (segments [][]earlierCut, err error) {
	current, lastNumber := g.findSeries(position.GetSeries()), position.SequenceNumber
	for count := 0; current != nil && count < len(g); count++ { // The bound ends a forged cycle.
		source := current.store.source
		cuts, err := source.ListRetainedCuts(ctx, current.Series)
		if err != nil {
			return nil, err
		}
		cuts = slices.DeleteFunc(cuts, func(cut repository.Manifest) bool { return cut.SequenceNumber > lastNumber || cut.IsPartial() })
		for index, cut := range cuts {
			if index == 0 || cut.Generation != cuts[index-1].Generation {
				segments = append(segments, nil)
			}
			open := sync.OnceValues(func() (*contents.Snapshot, error) { return contents.OpenManifest(ctx, source, cut) })
			segments[len(segments)-1] = append(segments[len(segments)-1], open)
		}
		parent := g.findParent(current, "")
		if parent == nil {
			break
		}
		if current, lastNumber = g.findSeries(parent.Series), parent.HeadNumber; lastNumber == 0 {
			lastNumber = math.MaxUint64
		}
	}
	return segments, nil
}

// hasCommit is contents.ChangeOptions.WasListed. It searches the last cut of each segment that has not retired the id's bucket.
func (e *earlierCuts) hasCommit(ctx context.Context, change *contents.Change) (bool, error) {
	segments, err := e.getSegments()
	hasBucket := false
	for _, cuts := range segments {
		endIndex := sort.Search(len(cuts), func(index int) bool {
			isRetired, readErr := queryCut(ctx, cuts[index], change, (*contents.Snapshot).HasRetiredBucket)
			err = errors.Join(err, readErr)
			return isRetired
		})
		if err != nil {
			return false, err
		}
		if endIndex == 0 {
			continue
		}
		if isFound, err := queryCut(ctx, cuts[endIndex-1], change, (*contents.Snapshot).HasCommit); isFound || err != nil {
			return isFound, err
		}
		hasBucket = true
	}
	if !hasBucket && err == nil {
		e.warnOfGap()
	}
	return false, err
}

func queryCut(ctx context.Context, open earlierCut, change *contents.Change, query func(*contents.Snapshot, context.Context, *contents.Change) (bool, error)) (bool, error) {
	cut, err := open()
	if err != nil {
		return false, err
	}
	return query(cut, ctx, change)
}
