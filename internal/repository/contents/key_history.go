package contents

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// changesCacheBytes holds the blocks of one key in the longest chains, so that each recovery point
	// costs only the reads of its own table and its own piece.
	changesCacheBytes = 1 << 30
	// changesParallelism is the number of recovery points that are read at once.
	changesParallelism = 32
)

// KeyState is the state of one key at a cut.
type KeyState struct {
	CutTime time.Time
	Exists  bool
	Entry   Entry
}

// AppendJSON appends {"cut_time", "value"} or {"cut_time", "deleted": true}. The value and its expiry
// time are encoded as in Dump.
func (k KeyState) AppendJSON(buffer []byte) []byte {
	buffer = append(k.CutTime.AppendFormat(append(buffer, `{"cut_time":"`...), time.RFC3339Nano), `",`...)
	if !k.Exists {
		return append(buffer, `"deleted":true}`...)
	}
	return append(appendValueFields(buffer, k.Entry), '}')
}

// VisitChanges calls visit, oldest first, for each recovery point from from to to at which key differs
// from the cut before. Before the oldest cut of the cluster, the key counts as absent. checkPartial gets the first of each
// run of PARTIAL points, and its error ends the visit.
func VisitChanges(ctx context.Context, source *repository.Repository, clusterID string, key []byte, from, to time.Time,
	checkPartial func(repository.Manifest) error, visit func(KeyState) error,
) error {
	reader := changeReader{ctx: ctx, source: source.WithReaderCaches(changesCacheBytes), key: key, checkPartial: checkPartial, visit: visit}
	baseline, err := repository.NewSelector(source).ResolveInSeries(ctx, "@"+from.Add(-time.Nanosecond).Format(time.RFC3339Nano), clusterID)
	if err == nil {
		reader.previous, err = reader.readState(baseline)
	}
	if err != nil && !errors.Is(err, repository.ErrNoCandidate) {
		return err
	}
	if err := source.VisitPoints(ctx, clusterID, from, to, reader.addPoint); err != nil {
		return err
	}
	return reader.flushBatch()
}

type changeReader struct {
	ctx      context.Context
	source   *repository.Repository
	key      []byte
	visit    func(KeyState) error
	previous KeyState
	batch    []repository.Manifest

	checkPartial func(repository.Manifest) error
	// isInPartialRun is set if the last added point is PARTIAL.
	isInPartialRun bool
}

func (c *changeReader) readState(manifest repository.Manifest) (KeyState, error) {
	state := KeyState{CutTime: manifest.CutTime}
	snapshot, err := OpenManifest(c.ctx, c.source, manifest)
	if err == nil {
		state.Entry, state.Exists, err = snapshot.Get(c.ctx, c.key)
	}
	return state, err
}

func (c *changeReader) addPoint(manifest repository.Manifest) error {
	if manifest.IsPartial() && !c.isInPartialRun {
		if err := cmp.Or(c.flushBatch(), c.checkPartial(manifest)); err != nil {
			return err
		}
	}
	c.batch, c.isInPartialRun = append(c.batch, manifest), manifest.IsPartial()
	if len(c.batch) < changesParallelism {
		return nil
	}
	return c.flushBatch()
}

func (c *changeReader) flushBatch() error {
	states := make([]KeyState, len(c.batch))
	var reads errgroup.Group
	for index, manifest := range c.batch {
		reads.Go(func() (err error) {
			states[index], err = c.readState(manifest)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	c.batch = c.batch[:0]
	for _, state := range states {
		previous := c.previous
		c.previous = state
		if state.Exists == previous.Exists && state.Entry.ExpiresAtMillis == previous.Entry.ExpiresAtMillis && bytes.Equal(state.Entry.Value, previous.Entry.Value) {
			continue
		}
		if err := c.visit(state); err != nil {
			return err
		}
	}
	return nil
}
