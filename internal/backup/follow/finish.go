package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// newestCutTimeout is how long Finish tries to reach the newest cut, before it settles for the stored one.
	newestCutTimeout = 4 * time.Second
	// ownCutTimeout bounds the wait for the standby's first own cut, without which a failback copies everything.
	ownCutTimeout = 2 * time.Second
)

// ErrCopying means that the shards hold no whole cut of the source.
var ErrCopying = admin.Errorf(admin.ErrConflict, "the standby is COPYING, and has no whole cut of the primary yet")

// Finish commits the stored cut as the cluster's own contents, and unfences the shards. With readsSource, it first
// advances towards the newest cut for at most newestCutTimeout.
func (s *Service) Finish(ctx context.Context, readsSource bool) (cut Cut, err error) {
	if readsSource {
		s.advanceToNewestCut(ctx)
	}
	err = s.runCommand(ctx, true, func(ctx context.Context, c *coordinator) error {
		if c.getState().Mode != modeNone {
			if err := c.commitBase(ctx); err != nil {
				return err
			}
		}
		if cut = c.getState().Origin.Base; cut.ID == "" {
			return ErrCopying
		}
		_, _, err := c.runAction(ctx, kv.StandbyUnfence)
		return err
	})
	return cut, err
}

func (c *coordinator) commitBase(ctx context.Context) error {
	if !c.getState().Position.hasSourceCut() {
		return ErrCopying
	}
	if err := c.cancelCopy(ctx); err != nil {
		return err
	}
	if err := cmp.Or(ctx.Err(), c.applyStoredStep(ctx)); err != nil {
		return err
	}
	at := c.getState().Position
	if at == nil {
		return ErrCopying
	}
	origin := c.findOrigin(ctx)
	origin.Base = Cut{ID: at.Cut.Link.ID, Time: at.Cut.Manifest.CutTime}
	header, err := c.Snapshots.GetHeader(ctx)
	if err != nil {
		return err
	}
	origin.LastUpload = Cut{ID: repository.NewID(header.Series, header.LastNumber, math.MaxUint32), Time: fault.Now().UTC()}
	c.closeFinder()
	return c.updateState(func(state *storedState) { state.Mode, state.Position, state.Origin = modeNone, nil, origin })
}

// ApplyCut returns once the cut with id, or a later one, is committed.
func (s *Service) ApplyCut(ctx context.Context, id string) error {
	return s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) error { return c.advanceToCut(ctx, id) })
}

// ApplyNewestCut takes one step, and so shows that the standby can read the source.
func (s *Service) ApplyNewestCut(ctx context.Context) error {
	return s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) error { return c.advancePosition(ctx, true) })
}

func (c *coordinator) advanceToCut(ctx context.Context, id string) (err error) {
	required := repository.Manifest{ID: id}
	for delay := time.Duration(0); ; delay = pollInterval {
		if at := c.getState().Position; at != nil && at.Cut.Manifest.GetSeries() == required.GetSeries() && !at.Cut.Manifest.Precedes(required) {
			return nil
		}
		if sleepErr := syncutil.Sleep(ctx, delay); sleepErr != nil {
			return fmt.Errorf("apply cut %s: %w", id, cmp.Or(err, sleepErr))
		}
		err = c.advancePosition(ctx, false)
	}
}

func (s *Service) advanceToNewestCut(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, newestCutTimeout)
	defer cancel()
	err := s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) error {
		if !c.getState().Position.hasSourceCut() {
			return nil
		}
		if err := c.cancelCopy(ctx); err != nil {
			return err
		}
		for {
			previous := c.getState().Position
			switch err := c.advancePosition(ctx, true); {
			case err == nil && c.getState().Position != previous:
			case err == nil, errors.Is(err, errNeedsCopy), errors.Is(err, repository.ErrPartial), syncutil.Sleep(ctx, retryDelay) != nil:
				return err
			}
		}
	})
	if err != nil {
		s.config.Logger.Warn("promoting the stored cut, because the primary's newest one cannot be applied in time", "error", err)
	}
}

// findOrigin returns the newest known pair of equal cuts.
func (c *coordinator) findOrigin(ctx context.Context) Origin {
	origin := c.getState().Origin
	readHead := func() {
		header, _ := c.Snapshots.GetHeader(ctx) // Only the end of the term fails it.
		if head, _ := repository.DecodeStatement(header.Head.Encoded); head.Manifest != nil && head.Manifest.SourceCut.ID != "" {
			origin = Origin{SourceCut: head.Manifest.SourceCut, OwnCut: head.Manifest.GetLink()}
		}
	}
	if readHead(); origin.OwnCut.ID == "" {
		pointContext, cancel := context.WithTimeout(ctx, ownCutTimeout)
		defer cancel()
		_, _ = c.Snapshots.CreatePoint(pointContext, formatRequestID(c.allocateStep()), 0)
		readHead()
	}
	return origin
}
