package standby

import (
	"cmp"
	"context"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// refreshState returns the state after one attempt to learn of the end of the registration.
func (c *coordinator) refreshState(ctx context.Context) site.State {
	if state := c.getState(); state.IsRegistered() && c.exchangeStates(ctx) != nil {
		_, _ = c.readOutcomes(ctx, state) // After a failure, the caller finds the registration in force.
	}
	return c.getState()
}

func checkSourceRole(state site.State) error {
	if err := state.CheckRole(); err != nil {
		return newConflict("cluster %s cannot be the source of a standby: %w", state.ClusterID, err)
	}
	return nil
}

func (c *coordinator) handleDescribe(ctx context.Context, _ admin.Empty) (endpoint Endpoint, err error) {
	_, sourceErr := c.Follower.DescribeSource(ctx)
	if err := cmp.Or(c.checkPrerequisites(), checkSourceRole(c.refreshState(ctx)), sourceErr); err != nil {
		return endpoint, err
	}
	_, err = c.editDocuments(func(_ *site.State, stored *link) error {
		endpoint = c.describeEndpoint(stored)
		return nil
	})
	return endpoint, err
}

func (c *coordinator) handleInvite(ctx context.Context, request InviteRequest) (endpoint Endpoint, err error) {
	checked := c.refreshState(ctx)
	if err := cmp.Or(request.Primary.validate(checked.ClusterID), c.checkPrerequisites()); err != nil {
		return endpoint, err
	}
	if err := c.checkInvitation(ctx, checked, request); err != nil {
		return endpoint, err
	}
	_, err = c.editDocuments(func(state *site.State, stored *link) error {
		if state.Phase != checked.Phase || state.Registration != checked.Registration {
			return errStateChanged
		}
		state.InvitedID, stored.Peer, endpoint = request.Primary.ClusterID, request.Primary, c.describeEndpoint(stored)
		return nil
	})
	c.term.DistributeLeases(ctx) // Any node may receive the primary's first message.
	return endpoint, err
}

func (c *coordinator) checkInvitation(ctx context.Context, state site.State, request InviteRequest) error {
	switch {
	case state.Phase == site.PhaseStandby && state.PeerID == request.Primary.ClusterID:
		return nil
	case state.Phase == site.PhasePromoting:
		return newConflict("cluster %s is being promoted", state.ClusterID)
	case state.IsRegistered():
		return newConflict("cluster %s has the role %s, and is paired with cluster %s; run `stillpoint standby detach` first, or `stillpoint standby switchover` to exchange the roles",
			state.ClusterID, state.GetRole(), state.PeerID)
	case (state.IsPrimary() || state.StoppedGeneration != 0) && c.term.GetTopology().IsReplacing:
		return newConflict("a restore is running on cluster %s", state.ClusterID)
	case request.Replace:
		return nil
	}
	hasKeys, err := c.Follower.HasKeys(ctx)
	if err == nil && hasKeys {
		err = newConflict("cluster %s holds keys; give --replace to save them in a safety snapshot and discard them", state.ClusterID)
	}
	return err
}

func (c *coordinator) handleRegister(ctx context.Context, standby Endpoint) (Registration, error) {
	checked := c.refreshState(ctx)
	switch err := cmp.Or(standby.validate(checked.ClusterID), c.checkPrerequisites(), checkSourceRole(checked)); {
	case err != nil:
		return Registration{}, err
	case checked.IsRegistered() && (checked.PeerID != standby.ClusterID || checked.IsDetaching):
		return Registration{}, newConflict("cluster %s still has the standby %s; run `stillpoint standby detach` there first", checked.ClusterID, checked.PeerID)
	case checked.IsRegistered():
		return Registration{checked.Registration}, nil
	}
	number, err := c.chooseRegistration(ctx, checked, standby)
	if err != nil {
		return Registration{}, newConflict("the standby was not registered: %v", err)
	}
	_, err = c.editDocuments(func(state *site.State, stored *link) error {
		if *state != checked {
			return errStateChanged
		}
		stored.Peer = standby
		state.RegisterStandby(standby.ClusterID, number, c.getScopeNumber())
		return nil
	})
	return Registration{number}, err
}

// chooseRegistration returns a number that neither site has used. It also proves that both sources of a lease work.
func (c *coordinator) chooseRegistration(ctx context.Context, state site.State, standby Endpoint) (uint64, error) {
	response, err := c.callPeer(ctx, standby)
	if err != nil {
		return 0, err
	}
	if response.State.InvitedID != state.ClusterID {
		return 0, newConflict("cluster %s has not invited cluster %s", standby.ClusterID, state.ClusterID)
	}
	if err := c.term.RequireIncarnation(ctx); err != nil {
		return 0, err
	}
	recorded, err := c.readOutcomes(ctx, state)
	return max(state.Registration, response.State.Registration, recorded.Last) + 1, err
}

func (c *coordinator) handleStart(ctx context.Context, registration Registration) (follow.StartResult, error) {
	state, err := c.waitForSteps(ctx, func(state site.State) bool {
		if state.Registration < registration.Number {
			return state.InvitedID == ""
		}
		return state.Start.IsDone || !state.IsStandby()
	})
	if err == nil && (state.Registration != registration.Number || !state.IsStandby()) {
		err = newConflict("registration %d has ended, and the cluster has the role %s", registration.Number, state.GetRole())
	}
	return follow.StartResult{SafetySnapshotID: state.Start.SafetySnapshotID, CommonCutID: state.Start.CommonCutID}, err
}
