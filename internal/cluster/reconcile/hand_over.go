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
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// leaderCheckConcurrency bounds the concurrent calls of listGroupsWithLeader.
const leaderCheckConcurrency = 16

var errNoLeader = errors.New("no leader has confirmed an intact replica")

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
	confirmed, isDiverged := r.listGroupsWithLeader(ctx, current, slices.Collect(maps.Keys(request.Replicas)), request)
	// A recovery during the calls may have created one of the leaders.
	return identity.HandOverResponse{ConfirmedGroups: confirmed, IsReplaced: isDiverged || isHandOverReplaced(r.GetTopology(), from, request)}, nil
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

// listGroupsWithLeader returns those of groups whose leader confirms an intact replica, and has the group's element of
// request.LastCommitted, if there is one. isDiverged is set if a leader may have replaced such an entry.
func (r *Reconciler) listGroupsWithLeader(ctx context.Context, current *topology.Topology, groups []base.GroupID, request identity.HandOverRequest) (confirmed []base.GroupID, isDiverged bool) {
	var checks errgroup.Group
	checks.SetLimit(leaderCheckConcurrency)
	errs := make([]error, len(groups))
	for index, group := range groups {
		checks.Go(func() error {
			errs[index] = r.checkLeader(ctx, current, group, request.Replicas[group], request.LastCommitted)
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	for index, group := range groups {
		if errs[index] == nil {
			confirmed = append(confirmed, group)
		}
	}
	err := errors.Join(errs...)
	return confirmed, errors.Is(err, multiraft.ErrDiverged) || errors.Is(err, multiraft.ErrTermUnknown)
}

// checkLeader returns nil if a leader of group confirms an intact replica. If committed has an entry of group, which is
// that of replica, it returns the result of multiraft.Host.CheckLeaderHistory and filterHistoryError instead.
func (r *Reconciler) checkLeader(ctx context.Context, current *topology.Topology, group base.GroupID, replica base.ReplicaID, committed []multiraft.EntryID) error {
	if !current.HasGroup(group) {
		return errNoLeader
	}
	leader, isLeader := r.GetID(), false
	if slices.Contains(listPossibleLeaders(current, group.Shard()), leader) && ctx.Err() == nil {
		isLeader, _ = r.handleMajorityCheck(ctx, majorityRequest{group, anyMajority})
	}
	if !isLeader {
		leader = r.findConfirmingLeader(ctx, current, group.Shard(), anyMajority)
	}
	index := slices.IndexFunc(committed, func(entry multiraft.EntryID) bool { return entry.Group == group })
	switch {
	case leader == 0:
		return errNoLeader
	case index < 0:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	return filterHistoryError(r.Host.CheckLeaderHistory(ctx, leader, committed[index]), current.GetShard(group.Shard()), replica)
}

// filterHistoryError returns err, unless that is multiraft.ErrTermUnknown and shard shows no start from copies since the
// creation of replica. Ordinary moves cause that error too, and must leave no dumps.
func filterHistoryError(err error, shard *topology.Shard, replica base.ReplicaID) error {
	if errors.Is(err, multiraft.ErrTermUnknown) && !system.MayPrecedeStartFromCopies(shard, replica) {
		return nil
	}
	return err
}
