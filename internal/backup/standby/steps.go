package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	stepRetryDelay      = 500 * time.Millisecond
	restorePollInterval = 50 * time.Millisecond
	// finalCutTimeout bounds each step of a switchover, and switchoverTimeout the standby's wait for the primary's two.
	finalCutTimeout   = 10 * time.Second
	switchoverTimeout = 2*finalCutTimeout + exchangeTimeout
	// optionalOutcomeTimeout bounds the attempt to fence a primary that is said to be stopped.
	optionalOutcomeTimeout = 2 * time.Second
)

// step ends by changing the state, unless it completes that state. A successor may repeat it.
type step func(c *coordinator, ctx context.Context, state site.State) error

// selectStep returns what the coordinator has to do in state, or nil.
func selectStep(state site.State) (name string, run step) {
	isPaired := state.Phase == site.PhasePaired
	switch {
	case state.Phase == site.PhaseStandby && !state.Start.IsDone:
		return "start", (*coordinator).startFollowing
	case state.Phase == site.PhaseStandby && state.Switchover.IsPending():
		return "await_final_cut", (*coordinator).rejectLateSwitchover
	case state.Phase == site.PhaseStandby && state.Switchover.IsOpen():
		return "apply_final_cut", (*coordinator).applyFinalCut
	case state.Phase == site.PhasePromoting:
		return "promote", (*coordinator).promoteStandby
	case state.Phase == site.PhaseDetached && state.StoppedGeneration == 0:
		return "stop", (*coordinator).stopFollowing
	case state.Phase == site.PhaseDetached:
		return "await_restore", (*coordinator).adoptRestore
	case !state.IsPrimary():
	case state.HasFencedShards && (!isPaired || state.Switchover.IsRejected):
		return "unfence", (*coordinator).unfenceShards
	case !isPaired:
	case state.IsDetaching:
		return "detach", (*coordinator).detachStandby
	case !state.IsAnnounced:
		return "announce", (*coordinator).announceRegistration
	case state.Switchover.IsPending() && !state.HasFencedShards:
		return "prepare_final_cut", (*coordinator).prepareFinalCut
	case state.Switchover.IsPending():
		return "create_final_cut", (*coordinator).createFinalCut
	}
	return "", nil
}

// runSteps runs the step of each state until that succeeds or the state changes.
func (c *coordinator) runSteps(termContext context.Context) {
	for termContext.Err() == nil {
		changed, state := c.changes.Changes(), c.getState()
		ctx, cancel := context.WithCancel(termContext)
		go func() {
			defer cancel()
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}()
		c.repeatStep(ctx, state)
		c.stepError.Store(nil)
		<-ctx.Done()
	}
}

func (c *coordinator) repeatStep(ctx context.Context, state site.State) {
	name, run := selectStep(state)
	for delay := time.Duration(0); run != nil && syncutil.Sleep(ctx, delay) == nil; delay = stepRetryDelay {
		err := fault.Inject("standby.step." + name)
		if err == nil {
			err = run(c, ctx, state)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		if previous := c.stepError.Swap(new(err.Error())); previous == nil || *previous != err.Error() {
			c.Logger.Warn("repeating a step of the standby's protocol", "step", name, "error", err)
		}
	}
}

func (c *coordinator) announceRegistration(ctx context.Context, state site.State) error {
	if _, err := c.recordOutcome(ctx, state, witness.OutcomeUndecided); err != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) { state.IsAnnounced = true })
}

func (c *coordinator) startFollowing(ctx context.Context, state site.State) error {
	stored, err := c.loadLink()
	if err := cmp.Or(err, c.checkPrimaryRepository(ctx, state)); err != nil {
		return err
	}
	// A key that was written since the check of handleInvite is in the safety snapshot.
	result, err := c.Follower.Start(ctx, follow.StartRequest{ID: fmt.Sprint(state.PeerID, "-", state.Registration), Source: stored.Source, Replace: true})
	if err != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) {
		state.Start = site.Start{IsDone: true, SafetySnapshotID: result.SafetySnapshotID, CommonCutID: result.CommonCutID}
	})
}

func (c *coordinator) stopFollowing(ctx context.Context, state site.State) error {
	if err := c.Follower.Stop(ctx); err != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) { state.StoppedGeneration = c.term.GetTopology().Generation })
}

// adoptRestore waits until a restore has replaced the contents of a detached standby.
func (c *coordinator) adoptRestore(ctx context.Context, state site.State) error {
	for c.term.GetTopology().Generation <= state.StoppedGeneration {
		if err := syncutil.Sleep(ctx, restorePollInterval); err != nil {
			return err
		}
	}
	if err := c.Follower.ForgetSource(ctx); err != nil {
		return err
	}
	return c.replaceState(state, (*site.State).AdoptRestore)
}

// detachStandby runs while the exchanges ask the standby for its consent. Either ends the registration.
func (c *coordinator) detachStandby(ctx context.Context, state site.State) error {
	if err := c.term.RequireIncarnation(ctx); err != nil {
		return err
	}
	if c.getScopeNumber() != state.ScopeNumber {
		return errCopy
	}
	_, err := c.recordOutcome(ctx, state, witness.OutcomeDetached)
	return err
}

func (c *coordinator) promoteStandby(ctx context.Context, state site.State) error {
	err := c.fencePrimary(ctx, state)
	if err == nil && state.Promotion.Mode != site.ModeSwitchover {
		err = lease.WaitForExpiry(ctx)
	}
	if err != nil {
		return err
	}
	cut, err := c.Follower.Finish(ctx, state.Promotion.Mode == site.ModeFailover)
	if err == nil {
		err = fault.Inject("standby.finished")
	}
	if err != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) { state.FinishPromotion(site.Cut(cut), c.getScopeNumber()) })
}

// fencePrimary returns once the primary can get no further lease.
func (c *coordinator) fencePrimary(ctx context.Context, state site.State) error {
	timeout, isOptional := witness.Timeout, state.Promotion.Mode == site.ModeSourceStopped
	if isOptional {
		timeout = optionalOutcomeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outcome, err := c.recordOutcome(ctx, state, witness.OutcomePromoted)
	switch {
	case outcome == witness.OutcomeDetached:
		return errDetached
	case err != nil && isOptional:
		c.Logger.Warn("promoting without a fence in the primary's repository, because of --source-stopped", "error", err)
		return c.addPendingFence(state)
	}
	return err
}

func (c *coordinator) rejectLateSwitchover(ctx context.Context, state site.State) error {
	if err := syncutil.Sleep(ctx, switchoverTimeout); err != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) {
		state.RejectSwitchover(fmt.Sprintf("the primary has reported no final cut within %v", switchoverTimeout))
	})
}

// applyFinalCut accepts the switchover only once nothing but its outcome is missing, because no rejection can follow.
func (c *coordinator) applyFinalCut(ctx context.Context, state site.State) error {
	applyContext, cancel := context.WithTimeout(ctx, finalCutTimeout)
	defer cancel()
	var steps errgroup.Group
	steps.Go(func() error { return c.Follower.ApplyCut(applyContext, state.Switchover.FinalCut.ID) })
	steps.Go(func() error { return c.checkRepositories(applyContext, state) })
	err := steps.Wait()
	if errors.Is(err, system.ErrNotCoordinator) || ctx.Err() != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) {
		if err != nil {
			state.RejectSwitchover(fmt.Sprintf("%.500s", err))
		} else {
			state.StartPromotion(site.ModeSwitchover)
		}
	})
}

func (c *coordinator) prepareFinalCut(ctx context.Context, state site.State) error {
	return c.advanceSwitchover(ctx, state, func(ctx context.Context, next *site.State) error {
		if err := checkNoRestore(c.term.GetTopology()); err != nil {
			return err
		}
		next.HasFencedShards = true
		return cmp.Or(c.Follower.PrepareFinalCut(ctx), fault.Inject("standby.prepared"))
	})
}

func (c *coordinator) createFinalCut(ctx context.Context, state site.State) error {
	return c.advanceSwitchover(ctx, state, func(ctx context.Context, next *site.State) error {
		if err := cmp.Or(c.Follower.FenceShards(ctx), fault.Inject("standby.fenced")); err != nil {
			return err
		}
		cut, err := c.Follower.CreateFinalCut(ctx, fmt.Sprintf("switchover-%d-%d-%d", state.Registration, state.Switchover.Attempt, c.term.GetTerm()))
		next.Switchover.FinalCut = site.Cut(cut)
		return cmp.Or(err, fault.Inject("standby.final_cut"))
	})
}

// advanceSwitchover commits the changes of run, or else its failure, which makes the standby reject the attempt.
func (c *coordinator) advanceSwitchover(ctx context.Context, state site.State, run func(context.Context, *site.State) error) error {
	runContext, cancel := context.WithTimeout(ctx, finalCutTimeout)
	defer cancel()
	next := state
	err := run(runContext, &next)
	if errors.Is(err, system.ErrNotCoordinator) || ctx.Err() != nil {
		return err
	}
	if err != nil {
		next = state
		next.Switchover.Failure = fmt.Sprintf("%.500s", err)
	}
	return c.replaceState(state, func(state *site.State) { *state = next })
}

func (c *coordinator) unfenceShards(ctx context.Context, state site.State) error {
	if err := c.Follower.UnfenceShards(ctx); err != nil {
		return err
	}
	return c.replaceState(state, func(state *site.State) { state.HasFencedShards = false })
}
