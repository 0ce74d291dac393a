package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// operationWait is how long an operator's request waits for completion before it returns progress.
const operationWait = 5 * time.Second

// Progress is the state of an operator's request. Requests are idempotent, and the caller repeats
// one until IsDone, which also carries it across a change of coordinator.
type Progress struct {
	IsDone bool `json:"is_done"`
	// LeaderCount and ReplicaCount are what the source node still has of the affected groups.
	LeaderCount  int `json:"leader_count"`
	ReplicaCount int `json:"replica_count"`
	// UnavailableCount is how many of those groups cannot move because they have no majority.
	UnavailableCount int `json:"unavailable_count"`
}

// addGroup counts one group on the source node.
func (p *Progress) addGroup(shard *topology.Shard, leader, source base.NodeID) {
	if shard.FindReplica(source) == 0 {
		return
	}
	p.ReplicaCount++
	switch leader {
	case source:
		p.LeaderCount++
	case 0:
		p.UnavailableCount++
	}
}

// waitForProgress calls step after each change until it is done or fails, or operationWait passes.
func (c *Coordinator) waitForProgress(ctx context.Context, step func() (Progress, error)) (Progress, error) {
	timeout := time.After(operationWait)
	for {
		topologyChanged, reportsChanged := c.member.Changes(), c.observations.changes.Changes()
		progress, err := step()
		if err != nil || progress.IsDone {
			return progress, err
		}
		select {
		case <-topologyChanged:
		case <-reportsChanged:
		case <-timeout:
			return progress, nil
		case <-ctx.Done():
			return progress, ctx.Err()
		case <-c.ctx.Done():
			return progress, ErrNotCoordinator
		}
		_ = syncutil.Sleep(ctx, scaleInterval(0, planIntervalPerNode, len(c.GetTopology().Nodes)))
	}
}

// MoveShard moves the replica of shard on node from to node to, with leadership if from has it.
// The shard is then exempt from balancing until capacity is added.
func (c *Coordinator) MoveShard(ctx context.Context, id base.ShardID, from, to base.NodeID) (Progress, error) {
	return c.waitForProgress(ctx, func() (progress Progress, err error) {
		err = c.editTopology(func(editor *topology.Editor) error {
			if err := validateMove(editor.Topology, id, from, to); err != nil {
				return err
			}
			shard, leader := editor.GetShard(id), c.listLeaderships(editor.Topology)[id].node
			progress.addGroup(shard, leader, from)
			switch {
			case shard.HasTarget(to) && !shard.IsPinned:
				// The balancer has started the requested move.
				editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsPinned = true })
			case shard.IsMoving || leader == 0:
			case shard.HasTarget(to):
				progress.IsDone = leader != from && (leader == to || shard.PreferredLeader != to || !editor.GetNode(to).CanLead())
			default:
				editor.MoveReplica(id, from, to)
				editor.UpdateShard(id, func(shard *topology.Shard) {
					shard.IsPinned = true
					if leader == from {
						shard.PreferredLeader = to
					}
				})
			}
			return nil
		})
		return progress, err
	})
}

func validateMove(current *topology.Topology, id base.ShardID, from, to base.NodeID) error {
	if id < 1 || int(id) > current.GetShardCount() {
		return newInvalidRequestError("shard id is %d, expected 1 to %d", id, current.GetShardCount())
	}
	for _, node := range [...]base.NodeID{from, to} {
		if current.GetNode(node) == nil {
			return newInvalidRequestError("the cluster has no node %d", node)
		}
	}
	shard, receiver := current.GetShard(id), current.GetNode(to)
	isDeparting, isArriving := shard.FindReplica(from) != 0 && !shard.HasTarget(from), shard.IsMoving && shard.HasTarget(to)
	switch {
	case receiver.IsDown && isArriving:
		return newInvalidRequestError("node %d is down; shard %d finishes its move when the node returns, or goes elsewhere after --rebuild-after", to, id)
	case receiver.IsDown:
		return newInvalidRequestError("node %d is down", to)
	case isDeparting && isArriving:
	case isDeparting, isArriving && shard.HasTarget(from):
		return newInvalidRequestError("shard %d is already moving to nodes %v; repeat the command when `shard list` shows that this move is done", id, shard.ListNodes())
	case shard.HasTarget(from) && shard.HasTarget(to):
		return newInvalidRequestError("node %d already has a replica of shard %d", to, id)
	case !shard.HasTarget(from) && (!shard.HasTarget(to) || !shard.IsPinned):
		return newInvalidRequestError("node %d has no replica of shard %d, whose replicas are now on nodes %v", from, id, shard.ListNodes())
	case receiver.Mode != topology.ModeActive:
		return newInvalidRequestError("node %d is %v and takes no replicas", to, receiver.Mode)
	}
	return nil
}

// SetNodeMode drains, removes or reactivates a node. A drain is done when nothing more can move
// off the node, and a removal when the node has left the topology.
func (c *Coordinator) SetNodeMode(ctx context.Context, id base.NodeID, mode topology.Mode) (Progress, error) {
	if err := c.editTopology(func(editor *topology.Editor) error { return applyNodeMode(editor, id, mode) }); err != nil {
		return Progress{}, err
	}
	return c.waitForProgress(ctx, func() (Progress, error) {
		current := c.GetTopology()
		return measureEvacuation(current, c.listLeaderships(current), id, mode), nil
	})
}

func applyNodeMode(editor *topology.Editor, id base.NodeID, mode topology.Mode) error {
	node := editor.GetNode(id)
	if node == nil {
		if mode == topology.ModeRemoving && id >= 1 && id <= editor.LastNodeID {
			return nil
		}
		return newInvalidRequestError("the cluster has no node %d", id)
	}
	activeCount, stayingCount := 0, 0
	for _, other := range editor.Nodes {
		if other.ID != id && other.Mode == topology.ModeActive {
			activeCount++
		}
		if other.ID != id && !other.Mode.IsLeaving() {
			stayingCount++
		}
	}
	switch {
	case node.Mode == mode:
		return nil
	case node.Mode == topology.ModeReplaced && mode != topology.ModeRemoving:
		return newInvalidRequestError("node %d has lost its data directory and is being replaced", id)
	case mode == topology.ModeRemoving && stayingCount < editor.ReplicationFactor:
		return newInvalidRequestError("removing node %d would leave %d nodes for %d replicas per shard; add a node first", id, stayingCount, editor.ReplicationFactor)
	case mode != topology.ModeActive && activeCount == 0:
		return newInvalidRequestError("node %d is the last active node; undrain or add another node first", id)
	case mode == topology.ModeActive:
		unpinShards(editor)
	}
	editor.UpdateNode(id, func(node *topology.Node) { node.Mode = mode })
	return nil
}

func measureEvacuation(current *topology.Topology, leaderships []leadership, id base.NodeID, mode topology.Mode) Progress {
	progress := Progress{IsDone: mode != topology.ModeRemoving || current.GetNode(id) == nil}
	if mode == topology.ModeActive {
		return progress
	}
	for shardID, shard := range current.Groups {
		if shard.FindReplica(id) == 0 {
			continue
		}
		leader := leaderships[shardID].node
		progress.addGroup(shard, leader, id)
		canMoveLeader := (leader == id || leader == 0) &&
			slices.ContainsFunc(shard.Replicas, func(replica base.ReplicaID) bool { return current.GetNode(replica.Node()).CanLead() })
		canMoveReplica := mode == topology.ModeDrained && (shard.IsMoving ||
			slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.CanStore() && !shard.HasTarget(node.ID) }))
		if canMoveLeader || canMoveReplica {
			progress.IsDone = false
		}
	}
	return progress
}
