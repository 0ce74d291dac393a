package standby

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// failingStepTimeout is how long a command waits for a step that keeps failing.
const failingStepTimeout = 10 * time.Second

var errDetached = newConflict("the registration has ended, so the primary may be serving, and this cluster cannot be promoted; `stillpoint standby start --replace` registers it again, and `stillpoint restore --replace` makes it a cluster of its own")

// waitForSteps returns the first state that isExpected accepts. The steps continue after an error.
func (c *coordinator) waitForSteps(ctx context.Context, isExpected func(site.State) bool) (site.State, error) {
	for progressTime := time.Now(); ; {
		changed, state, failure := c.changes.Changes(), c.getState(), c.stepError.Load()
		switch {
		case isExpected(state):
			return state, nil
		case ctx.Err() != nil:
			return state, ctx.Err()
		case failure == nil:
			progressTime = time.Now()
		case time.Since(progressTime) > failingStepTimeout:
			return state, newConflict("`standby %s` has not ended, and the cluster keeps trying: %s", getOperation(state), *failure)
		}
		waitForChange(ctx, changed, stepRetryDelay)
	}
}

// checkPromotable fails unless state is that of a standby with a whole cut.
func (c *coordinator) checkPromotable(ctx context.Context, state site.State) (follow.Status, error) {
	progress, err := c.getProgress(ctx, state)
	switch {
	case err != nil:
	case state.Phase == site.PhaseDetached:
		err = errDetached
	case !state.IsStandby():
		err = newConflict("cluster %s has the role %s; give the address of the standby", state.ClusterID, state.GetRole())
	case progress.State == follow.StateCopying:
		err = follow.ErrCopying
	}
	return progress, err
}

func (c *coordinator) handlePromote(ctx context.Context, request PromoteRequest) (site.Cut, error) {
	state := c.getState()
	isPromoted := state.GetRole() == site.RolePrimary && state.Promotion.Cut.ID != ""
	var err error
	switch {
	case isPromoted || state.Phase == site.PhasePromoting && !request.IsSourceStopped:
	case request.IsSourceStopped:
		err = c.startPromotion(ctx, state, site.ModeSourceStopped)
	default:
		err = c.startPromotion(ctx, state, site.ModeFailover)
	}
	if err != nil {
		return site.Cut{}, err
	}
	return c.waitForPromotion(ctx)
}

func (c *coordinator) startPromotion(ctx context.Context, state site.State, mode site.Mode) error {
	if _, err := c.checkPromotable(ctx, state); err != nil {
		return err
	}
	if err := c.Follower.CheckShards(ctx); err != nil {
		return newConflict("nothing was changed, because the standby could not serve: %v; see `stillpoint status`", err)
	}
	// A promotion that cannot fence would only take the primary's last source of a lease.
	if mode == site.ModeFailover {
		if _, err := c.readOutcomes(ctx, state); err != nil {
			return newConflict("nothing was changed, because the primary cannot be fenced: %v; if all its nodes are stopped, or its repository is lost for good, give --source-stopped", err)
		}
	}
	return c.replaceState(state, func(state *site.State) { state.StartPromotion(mode) })
}

func (c *coordinator) waitForPromotion(ctx context.Context) (site.Cut, error) {
	state, err := c.waitForSteps(ctx, func(state site.State) bool { return state.Phase != site.PhasePromoting })
	switch {
	case err != nil:
		return site.Cut{}, err
	case state.Promotion.Cut.ID == "":
		return site.Cut{}, errDetached
	}
	c.term.DistributeLeases(ctx)
	return state.Promotion.Cut, nil
}

func (c *coordinator) handleSwitchover(ctx context.Context, _ admin.Empty) (site.Cut, error) {
	isAccepted := func(state site.State) bool {
		return state.Promotion.Mode == site.ModeSwitchover && state.GetRole() != site.RoleFenced
	}
	isRequested := func(state site.State) bool { return state.Phase == site.PhaseStandby && state.Switchover.IsOpen() }
	if state := c.getState(); !isAccepted(state) && !isRequested(state) {
		if err := c.requestSwitchover(ctx, state); err != nil {
			return site.Cut{}, err
		}
	}
	state, err := c.waitForSteps(ctx, func(state site.State) bool { return !isRequested(state) })
	switch {
	case err != nil:
		return site.Cut{}, err
	case state.Phase == site.PhaseStandby:
		return site.Cut{}, newConflict("the switchover was cancelled, and the roles are unchanged: %s", state.Switchover.Failure)
	case !isAccepted(state):
		return site.Cut{}, newConflict("a detach or a promotion has ended the switchover, and the cluster has the role %s", state.GetRole())
	}
	cut, err := c.waitForPromotion(ctx)
	if err == nil {
		c.deliverRegistration(ctx)
	}
	return cut, err
}

// deliverRegistration gives a former primary some time to become the standby. The exchanges continue after a failure.
func (c *coordinator) deliverRegistration(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if _, err := c.waitForSteps(ctx, func(state site.State) bool { return state.IsAnnounced }); err == nil {
		_ = c.exchangeStates(ctx)
	}
}

func (c *coordinator) requestSwitchover(ctx context.Context, state site.State) error {
	progress, err := c.checkPromotable(ctx, state)
	if err != nil {
		return err
	}
	if progress.State != follow.StateFollowing || progress.IsCatchingUp {
		return newConflict("the standby is %s with a lag of %.0f s, so a switchover would pause writes for long; see `stillpoint standby status`", progress.State, progress.LagSeconds)
	}
	if _, err := c.Follower.DescribeSource(ctx); errors.Is(err, follow.ErrNoRecoveryPoints) {
		return newConflict("this cluster takes no recovery points that the primary could follow; run `stillpoint snapshot schedule --recovery-interval 1s` here")
	}
	checkContext, cancel := context.WithTimeout(ctx, finalCutTimeout)
	defer cancel()
	if err := cmp.Or(c.checkRepositories(checkContext, state), c.Follower.ApplyNewestCut(checkContext), c.Follower.CheckShards(checkContext)); err != nil {
		return newConflict("nothing was changed, because the standby could not take over: %v", err)
	}
	if err := c.exchangeStates(ctx); err != nil {
		return newConflict("nothing was changed, because the primary does not answer: %v; `stillpoint standby promote` works without it", err)
	}
	return c.replaceState(state, (*site.State).RequestSwitchover)
}

func (c *coordinator) handleDetach(ctx context.Context, _ admin.Empty) (Status, error) {
	requested, err := c.editDocuments(func(state *site.State, _ *link) error {
		state.InvitedID = ""
		switch state.Phase {
		case site.PhasePaired:
			state.IsDetaching = true
		case site.PhaseStandby:
			state.Phase = site.PhaseDetached
		case site.PhasePromoting:
			return newConflict("cluster %s is being promoted", state.ClusterID)
		case site.PhaseSingle, site.PhaseReplaced, site.PhaseDetached:
		}
		return nil
	})
	if err != nil {
		return Status{}, err
	}
	state, err := c.waitForSteps(ctx, func(state site.State) bool {
		isSettled := !state.IsPrimary() || state.Phase == site.PhaseSingle && !state.HasFencedShards
		return isSettled || state.Registration != requested.Registration
	})
	if err != nil {
		return Status{}, err
	}
	if !requested.HasStandbyData() && !state.IsPrimary() {
		return Status{}, newConflict("the standby cannot be detached: %w", state.CheckRole())
	}
	c.term.DistributeLeases(ctx)
	return c.handleStatus(ctx, admin.Empty{})
}
