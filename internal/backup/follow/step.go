package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	pollInterval = 40 * time.Millisecond
	retryDelay   = 500 * time.Millisecond
)

// followSource is the coordinator's task.
func (c *coordinator) followSource(ctx context.Context) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		changed := c.changes.Changes()
		if c.getState().Mode == modeNone {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		delay := pollInterval
		if err := c.runIteration(ctx); err != nil {
			warnings.Do(func() { c.Logger.Warn("cannot apply the primary's next cut", "error", err) })
			delay = retryDelay
		}
		_ = syncutil.Sleep(ctx, delay)
	}
	_ = c.permit.Acquire(context.WithoutCancel(ctx), 1)
	defer c.permit.Release(1)
	c.closeFinder()
}

// runIteration returns nil if it was interrupted.
func (c *coordinator) runIteration(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	c.cancelIteration = cancel
	c.mutex.Unlock()
	err := c.permit.Acquire(ctx, 1)
	if err == nil {
		err = c.advancePosition(ctx, false)
		c.permit.Release(1)
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The interruption is no failure.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The restore that follows a failed one has proved nothing until it ends.
	if err != nil || c.state.Copy == nil {
		c.lastError = err
	}
	return err
}

func (c *coordinator) interruptIteration() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelIteration()
}

// advancePosition takes a step to the source's newest cut, or starts or checks a copy. With isFinal it starts none.
func (c *coordinator) advancePosition(ctx context.Context, isFinal bool) error {
	if c.getState().Copy != nil {
		return c.checkCopy(ctx)
	}
	if err := c.applyStoredStep(ctx); err != nil {
		return err
	}
	state := c.getState()
	if state.Mode != modeFollowing {
		return nil
	}
	target, err := c.findNewestCut(ctx, state, isFinal)
	if target == nil {
		c.setCatchingUp(false)
		return err
	}
	if state.Position != nil {
		err = c.takeLimitedStep(ctx, state, *target)
		if !errors.Is(err, errNeedsCopy) {
			return err
		}
	}
	if isFinal {
		return err
	}
	c.Logger.Info("copying a whole cut of the primary", "cut", target.Link.ID, "reason", err)
	return c.startCopy(ctx, *target)
}

func (c *coordinator) takeStep(ctx context.Context, state storedState, target cutReference) (err error) {
	from, startTime := state.Position, time.Now()
	request := roundRequest{Action: kv.StandbyStore, Generation: from.Generation, Step: c.allocateStep(), BaseStep: from.Step, Legs: []leg{{from.Cut, target}}}
	if from.IsOwnCut {
		if request.Legs, err = c.planRewind(ctx, state, target); err != nil {
			return err
		}
	}
	if _, err := c.runRound(ctx, request); err != nil {
		if errors.Is(err, errMixedCuts) {
			c.setAppliedHistory(shardHistory{})
		}
		return c.explainReadError(ctx, request.Legs, err)
	}
	if len(target.Manifest.Recipients) > 0 && len(from.Cut.Manifest.Recipients) == 0 {
		if err := c.Snapshots.AdoptRecipients(ctx, target.Manifest.Recipients); err != nil {
			return fmt.Errorf("keep the copied contents encrypted: %w", err)
		}
	}
	if err := fault.Inject("follow.coordinator.commit"); err != nil {
		return err
	}
	storeDuration := time.Since(startTime)
	err = c.updateState(func(state *storedState) {
		state.Position = &position{Cut: target, Step: request.Step, Generation: from.Generation}
	})
	if err == nil {
		err = c.applyStoredStep(ctx)
	}
	c.Logger.Debug("applied a cut of the primary", "cut", target.Link.ID, "age", startTime.Sub(target.Manifest.CutTime), "store", storeDuration, "total", time.Since(startTime), "error", err)
	return err
}

// planRewind returns the legs that lead a former primary back to a cut that the new one has too, and from there to target.
func (c *coordinator) planRewind(ctx context.Context, state storedState, target cutReference) ([]leg, error) {
	safety, origin := state.Position.Cut, state.Request.Source.Origin
	common, err := c.readCut(ctx, safety.Repository, origin.SourceCut)
	if err != nil {
		return nil, err
	}
	equivalent, err := c.readCut(ctx, target.Repository, origin.OwnCut)
	return []leg{{safety, common}, {equivalent, target}}, err
}

// readCut returns errNeedsCopy if the cut with link has expired. The hash takes the place of a signature.
func (c *coordinator) readCut(ctx context.Context, location string, link repository.Link) (cutReference, error) {
	manifest, err := c.readManifest(ctx, location, link.ID)
	if err == nil && manifest.GetLink() != link || errors.Is(err, repository.ErrPositionExpired) || errors.Is(err, repository.ErrFailed) {
		err = fmt.Errorf("%w: cut %s is no longer in %s", errNeedsCopy, link.ID, location)
	}
	return newCutReference(location, manifest), err
}

func (c *coordinator) readManifest(ctx context.Context, location, id string) (repository.Manifest, error) {
	opened, err := repository.Open(ctx, location, c.Keys.WithoutKeys())
	if err != nil {
		return repository.Manifest{}, err
	}
	defer func() { _ = opened.Close() }()
	return repository.NewSelector(opened).ReadPosition(ctx, id)
}

// explainReadError returns errNeedsCopy instead of err if a cut before the last of legs is gone, or is in a repository that the primary has left.
func (c *coordinator) explainReadError(ctx context.Context, legs []leg, err error) error {
	if !errors.Is(err, errRead) {
		return err
	}
	last := legs[len(legs)-1]
	if last.Before.Repository != last.After.Repository {
		return fmt.Errorf("%w: %w", errNeedsCopy, err)
	}
	for _, cut := range []cutReference{last.Before, legs[0].After} {
		if _, readErr := c.readCut(ctx, cut.Repository, cut.Link); errors.Is(readErr, errNeedsCopy) {
			return readErr
		}
	}
	return err
}

// applyStoredStep returns once every shard is at the position, and then opens the gate. It drops a position that a shard has lost.
func (c *coordinator) applyStoredStep(ctx context.Context) error {
	history := readShardHistory(c.term.GetTopology())
	c.mutex.Lock()
	at, isApplied := c.state.Position, c.appliedHistory == history
	c.mutex.Unlock()
	switch {
	case at == nil || isApplied:
		return nil
	case at.Generation != history.Generation:
		return c.updateState(func(state *storedState) { state.Position = nil })
	}
	if err := errors.Join(fault.Inject("follow.coordinator.apply"), c.Snapshots.WaitForRunningCut(ctx)); err != nil {
		return err
	}
	_, err := c.runRound(ctx, roundRequest{Action: kv.StandbyApply, Generation: at.Generation, Step: at.Step})
	if errors.Is(err, errMixedCuts) {
		c.Logger.Warn("the standby needs a new copy", "error", err)
		return c.updateState(func(state *storedState) { state.Position, state.MixedGeneration = nil, at.Generation })
	}
	if err == nil {
		c.setAppliedHistory(history)
		c.Snapshots.NotifyOpenGate()
	}
	return err
}

func (c *coordinator) setAppliedHistory(history shardHistory) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appliedHistory = history
}
