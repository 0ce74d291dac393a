package membership

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// MoveShard moves one replica of a shard, with leadership if that replica has it. The shard is then
// exempt from balancing until capacity is added.
func (c *Controller) MoveShard(ctx context.Context, request MoveRequest) (Progress, error) {
	id, from, to := request.Shard, request.From, request.To
	return c.waitForProgress(ctx, func() (progress Progress, err error) {
		isStarted, err := c.editOnce(request.RequestID, func(editor *topology.Editor) (bool, error) {
			if err := ValidateMove(editor.Topology, id, from, to); err != nil {
				return false, err
			}
			observed := c.monitor.Observe(editor.Topology)
			if observed.Leaderships[id].AwaitsStartCheck && !editor.GetShard(id).HasTarget(to) {
				// A new replica would serve without that check.
				return false, system.NewInvalidRequestError("shard %d awaits the transaction checksum after the restart of its replicas; move it once it serves", id)
			}
			space, isReported := observed.DiskSpace[to]
			shardBytes := observed.ShardUsage[id].StoredBytes
			lacksSpace := observed.Health[to].IsDiskFull || isReported && space.FreeBytes-space.ReserveBytes < shardBytes
			if lacksSpace && !editor.GetShard(id).HasTarget(to) {
				return false, system.NewInvalidRequestError("the disk of node %d has no space beyond its reserve for the %d bytes of shard %d", to, shardBytes, id)
			}
			supersedeLaterMembership(editor, id, observed.Leaderships[id].GroupReport)
			return StartMove(editor, request, observed.Leaderships[id].Node), nil
		})
		if err != nil {
			return progress, err
		}
		current := c.GetTopology()
		if err := ValidateMove(current, id, from, to); err != nil {
			return progress, err
		}
		observed := c.monitor.Observe(current)
		shard, leader := current.GetShard(id), observed.Leaderships[id].Node
		if isStarted && !shard.HasTarget(to) {
			return progress, system.NewInvalidRequestError("a later change has placed shard %d on nodes %v", id, shard.ListNodes())
		}
		progress.addGroup(shard, leader, from)
		hasMovedReplica := isStarted && !shard.IsMoving
		hasOtherLeader := leader != 0 && leader != from
		awaitsLeaderTransfer := leader != to && shard.PreferredLeader == to && current.GetNode(to).CanLead() && !observed.SlowNodes[to]
		progress.IsDone = hasMovedReplica && hasOtherLeader && !awaitsLeaderTransfer
		return progress, nil
	})
}

// StartMove starts a valid request and reports true, unless the shard has no leader or another move runs.
func StartMove(editor *topology.Editor, request MoveRequest, leader base.NodeID) bool {
	shard := editor.GetShard(request.Shard)
	switch {
	case shard.HasTarget(request.To) && shard.IsPinned:
		return true
	case shard.HasTarget(request.To): // The balancer has started the requested move.
	case shard.IsMoving || leader == 0:
		return false
	default:
		editor.MoveReplica(request.Shard, request.From, request.To)
	}
	editor.UpdateShard(request.Shard, func(shard *topology.Shard) {
		shard.IsPinned, shard.HomeNodes = true, nil
		if leader == request.From {
			shard.PreferredLeader = request.To
		}
	})
	return true
}

// ValidateMove returns an error that wraps ErrInvalidRequest unless the move is possible, running or done.
func ValidateMove(current *topology.Topology, id base.ShardID, from, to base.NodeID) error {
	if id < 1 || int(id) > current.GetShardCount() {
		return system.NewInvalidRequestError("shard id is %d, expected 1 to %d", id, current.GetShardCount())
	}
	for _, node := range [...]base.NodeID{from, to} {
		if current.GetNode(node) == nil {
			return system.NewInvalidRequestError("the cluster has no node %d", node)
		}
	}
	shard, receiver := current.GetShard(id), current.GetNode(to)
	isDeparting, isArriving := shard.FindReplica(from) != 0 && !shard.HasTarget(from), shard.IsMoving && shard.HasTarget(to)
	switch {
	case receiver.IsDown && isArriving:
		return system.NewInvalidRequestError("node %d is down; shard %d finishes its move when the node returns, or goes elsewhere after --rebuild-after", to, id)
	case receiver.IsDown:
		return system.NewInvalidRequestError("node %d is down", to)
	case isDeparting && isArriving:
	case isDeparting, isArriving && shard.HasTarget(from):
		return system.NewInvalidRequestError("shard %d is already moving to nodes %v; repeat the command when `shard list` shows that this move is done", id, shard.ListNodes())
	case shard.HasTarget(from) && shard.HasTarget(to):
		return system.NewInvalidRequestError("node %d already has a replica of shard %d", to, id)
	case !shard.HasTarget(from) && (!shard.HasTarget(to) || !shard.IsPinned):
		return system.NewInvalidRequestError("node %d has no replica of shard %d, whose replicas are now on nodes %v", from, id, shard.ListNodes())
	case receiver.Mode != topology.ModeActive:
		return system.NewInvalidRequestError("node %d is %v and takes no replicas", to, receiver.Mode)
	}
	return nil
}
