package reconcile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// leaderCheckConcurrency bounds the concurrent calls of listGroupsWithLeader.
const leaderCheckConcurrency = 16

// handleHandOverCheck gets, for a removed node, the confirmations that waitForLeader gets for a member.
func (r *Reconciler) handleHandOverCheck(ctx context.Context, from base.NodeID, request identity.HandOverRequest) (identity.HandOverResponse, error) {
	current := r.GetTopology()
	switch {
	case from == 0:
		return identity.HandOverResponse{}, system.ErrCallerNotMember
	case current.Version < request.RemovalVersion:
		return identity.HandOverResponse{}, fmt.Errorf("the callee has topology version %d, expected at least %d", current.Version, request.RemovalVersion)
	case isHandOverReplaced(current, from, request):
		return identity.HandOverResponse{IsReplaced: true}, nil
	case !r.handOverMutex.TryLock():
		return identity.HandOverResponse{}, errors.New("the callee is checking the groups of another removed node")
	}
	defer r.handOverMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, identity.HandOverCheckTimeout)
	defer cancel()
	confirmed := r.listGroupsWithLeader(ctx, current, slices.Collect(maps.Keys(request.Replicas)))
	// A recovery during the calls may have created one of the leaders.
	return identity.HandOverResponse{ConfirmedGroups: confirmed, IsReplaced: isHandOverReplaced(r.GetTopology(), from, request)}, nil
}

// isHandOverReplaced reports whether current does not continue the history in which node has handed its replicas over.
func isHandOverReplaced(current *topology.Topology, node base.NodeID, request identity.HandOverRequest) bool {
	for group, replica := range request.Replicas {
		if !system.IsUnlistedReplica(current, group, replica) {
			return true
		}
	}
	return !slices.Contains(current.RemovedNodes, node)
}

// listGroupsWithLeader returns those of groups whose leader confirms an intact replica.
func (r *Reconciler) listGroupsWithLeader(ctx context.Context, current *topology.Topology, groups []base.GroupID) (confirmed []base.GroupID) {
	var checks errgroup.Group
	checks.SetLimit(leaderCheckConcurrency)
	hasLeader := make([]bool, len(groups))
	for index, group := range groups {
		if !current.HasGroup(group) {
			continue
		}
		checks.Go(func() error {
			if slices.Contains(listPossibleLeaders(current, group.Shard()), r.GetID()) && ctx.Err() == nil {
				hasLeader[index], _ = r.handleMajorityCheck(ctx, majorityRequest{group, anyMajority})
			}
			hasLeader[index] = hasLeader[index] || r.confirmMajority(ctx, current, group.Shard(), anyMajority)
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	for index, group := range groups {
		if hasLeader[index] {
			confirmed = append(confirmed, group)
		}
	}
	return confirmed
}
