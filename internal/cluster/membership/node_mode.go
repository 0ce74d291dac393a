package membership

import (
	"cmp"
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// SetNodeMode drains, removes or reactivates the nodes of request. A drain is done when nothing more can
// move off them and they can stop, and a removal when they have left the topology.
func (c *Controller) SetNodeMode(ctx context.Context, request NodeRequest, mode topology.Mode) (Progress, error) {
	// A replica may lag for a moment, so a refusal is final only at the end of the wait.
	var refusal error
	progress, err := c.waitForProgress(ctx, func() (progress Progress, err error) {
		refusal = nil
		isApplied, err := c.editOnce(request.RequestID, func(editor *topology.Editor) (bool, error) {
			nodes, err := request.selectNodes(editor.Topology, mode)
			if err == nil {
				err = validateNodeMode(editor.Topology, nodes, mode, request.IsForced)
			}
			if err == nil && !request.IsForced {
				refusal = cmp.Or(checkKeptData(editor.Topology, nodes, mode), checkDrain(c.monitor.ObserveForStatus(editor.Topology), editor.Topology, nodes, mode))
			}
			if err != nil || refusal != nil {
				return false, err
			}
			for _, id := range nodes {
				editor.UpdateNode(id, func(node *topology.Node) { node.Mode = mode })
				if mode == topology.ModeRemoving && request.IsForced {
					system.RecordForcedRemoval(editor, id)
				}
			}
			if editor.IsChanged && mode == topology.ModeActive {
				unpinShards(editor)
			}
			return true, nil
		})
		if err != nil || !isApplied {
			return progress, err
		}
		current := c.GetTopology()
		nodes, err := request.selectNodes(current, mode)
		if err != nil {
			return progress, err
		}
		observed := c.monitor.Observe(current)
		progress, err = measureEvacuation(observed, current, nodes, mode)
		if progress.IsDone && !request.IsForced {
			refusal = checkDrain(observed, current, nodes, mode)
			progress.IsDone = refusal == nil
		}
		return progress, err
	})
	return progress, cmp.Or(err, refusal)
}

// selectNodes returns the members that r names. A node that has already been removed is left out of a removal.
func (r NodeRequest) selectNodes(current *topology.Topology, mode topology.Mode) (ids []base.NodeID, err error) {
	for _, node := range current.Nodes {
		isInZone := r.Zone != "" && node.Zone == r.Zone && !node.Mode.IsLeaving()
		if node.ID == r.Node || isInZone {
			ids = append(ids, node.ID)
		}
	}
	isZoneMode := mode == topology.ModeActive || mode == topology.ModeLeadersDrained
	removesAssignedID := mode == topology.ModeRemoving && r.Node >= 1 && r.Node <= current.LastNodeID
	switch {
	case r.Zone != "" && (r.Node != 0 || !isZoneMode):
		return nil, system.NewInvalidRequestError("a zone can only be drained of its leaders or undrained, and excludes a node id")
	case r.Zone != "" && len(ids) == 0:
		return nil, system.NewInvalidRequestError("the cluster has no node in zone %q", r.Zone)
	case r.Zone != "":
		// A node that is drained for longer maintenance stays so through a restart of its zone.
		return slices.DeleteFunc(ids, func(id base.NodeID) bool { return current.GetNode(id).Mode == topology.ModeDrained }), nil
	case len(ids) == 0 && !removesAssignedID:
		return nil, system.NewInvalidRequestError("the cluster has no node %d", r.Node)
	}
	return ids, nil
}

func validateNodeMode(current *topology.Topology, ids []base.NodeID, mode topology.Mode, isForced bool) error {
	members := slices.DeleteFunc(slices.Clone(current.Nodes), func(node *topology.Node) bool { return node.Mode.IsLeaving() })
	others := slices.DeleteFunc(slices.Clone(members), func(node *topology.Node) bool { return slices.Contains(ids, node.ID) })
	movesReplicas := mode == topology.ModeRemoving || mode == topology.ModeDrained
	hasActiveNode := slices.ContainsFunc(others, func(node *topology.Node) bool { return node.Mode == topology.ModeActive })
	for _, id := range ids {
		switch node := current.GetNode(id); {
		case node.Mode == mode:
		case node.Mode == topology.ModeLost:
			return system.NewInvalidRequestError("`shard recover` or `node accept-disk` has excluded node %d, which leaves once its replicas are rebuilt", id)
		case node.Mode == topology.ModeReplaced && mode != topology.ModeRemoving:
			return system.NewInvalidRequestError("node %d has lost its data directory and is being replaced", id)
		case mode == topology.ModeRemoving && len(others) < current.ReplicationFactor:
			return system.NewInvalidRequestError("removing node %d would leave %d nodes for %d replicas per shard; add a node first", id, len(others), current.ReplicationFactor)
		case mode != topology.ModeActive && !hasActiveNode:
			return system.NewInvalidRequestError("node %d is the last active node; undrain or add another node first", id)
		case mode == topology.ModeRemoving && len(listStoringNodes(others)) < current.ReplicationFactor:
			return system.NewInvalidRequestError("removing node %d would leave %d nodes that are not drained for %d replicas per shard; undrain or add a node first",
				id, len(listStoringNodes(others)), current.ReplicationFactor)
		case movesReplicas && !isForced && costsZoneIndependence(current, id):
			return system.NewInvalidRequestError("without node %d, one zone would hold the majority of each shard that it stores; start or add a node to zone %q first, or give --force", id, node.Zone)
		}
	}
	return nil
}

func listStoringNodes(nodes []*topology.Node) []*topology.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *topology.Node) bool { return node.Mode == topology.ModeDrained })
}

// costsZoneIndependence reports whether moving the replicas of source can make a shard depend on one zone.
// Any member may receive one later, but only a node that can store now prevents that.
func costsZoneIndependence(current *topology.Topology, source base.NodeID) bool {
	for _, shard := range current.Shards {
		voters := shard.ListNodes()
		index := slices.Index(voters, source)
		if index < 0 || health.IsZoneDependent(current, voters, len(voters)) {
			continue
		}
		isDependentWith := func(node *topology.Node) bool {
			voters[index] = node.ID
			return health.IsZoneDependent(current, voters, len(voters))
		}
		receivers := slices.DeleteFunc(slices.Clone(current.Nodes), func(node *topology.Node) bool { return node.Mode.IsLeaving() || shard.HasTarget(node.ID) })
		if slices.ContainsFunc(receivers, isDependentWith) &&
			!slices.ContainsFunc(receivers, func(node *topology.Node) bool { return node.CanStore() && !isDependentWith(node) }) {
			return true
		}
	}
	return false
}

// checkKeptData fails if the removal of the nodes ids would begin, or wait for a node that is down, while they may keep the last copy of replaced data.
func checkKeptData(current *topology.Topology, ids []base.NodeID, mode topology.Mode) error {
	for _, id := range ids {
		node := current.GetNode(id)
		if mode == topology.ModeRemoving && (!node.Mode.IsLeaving() && system.HasKeptGenerations(current) || node.IsDown && system.MustStayForKeptData(current, node)) {
			return system.NewInvalidRequestError("node %d may keep the last copy of data that a restore has replaced; wait until `stillpoint restore history` "+
				"shows no safety snapshot as being verified, or give --force if the node is lost", id)
		}
	}
	return nil
}

// checkDrain fails if a group would lose its majority once the nodes ids are drained and stopped. Other
// drained nodes count as stopped, because they may stop at any time.
func checkDrain(observed health.Observations, current *topology.Topology, ids []base.NodeID, mode topology.Mode) error {
	if mode != topology.ModeDrained && mode != topology.ModeLeadersDrained {
		return nil
	}
	for id, shard := range current.Groups {
		if mode == topology.ModeDrained && observed.Leaderships[id].Node != 0 && canMoveReplica(current, shard) {
			continue
		}
		voters, isAffected := observed.ListVoters(current, id), false
		var unusable []base.NodeID
		for _, voter := range voters {
			isDrained, canTakeWrites := slices.Contains(ids, voter), observed.CanTakeWrites(current, id, voter)
			isAffected = isAffected || isDrained && current.IsUp(voter)
			if isDrained || !canTakeWrites || current.GetNode(voter).Mode != topology.ModeActive {
				unusable = append(unusable, voter)
			}
		}
		if isAffected && 2*len(unusable) >= len(voters) {
			return system.NewInvalidRequestError("stopping nodes %v would cost %s its majority: of its voters %v, nodes %v would be drained, down or catching up; "+
				"wait until `stillpoint status --check` passes and undrain the others, or give --force", ids, current.GetGroupID(id), voters, unusable)
		}
	}
	return nil
}

func canMoveReplica(current *topology.Topology, shard *topology.Shard) bool {
	return shard.IsMoving || slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.CanStore() && !shard.HasTarget(node.ID) })
}

func measureEvacuation(observed health.Observations, current *topology.Topology, ids []base.NodeID, mode topology.Mode) (Progress, error) {
	for _, id := range ids {
		if actual := current.GetNode(id).Mode; actual != mode && mode != topology.ModeActive {
			return Progress{}, system.NewInvalidRequestError("a later change has made node %d %v", id, actual)
		}
	}
	progress := Progress{IsDone: mode != topology.ModeRemoving || len(ids) == 0}
	if mode == topology.ModeActive {
		return progress, nil
	}
	for shardID, shard := range current.Groups {
		for _, id := range system.ListNodes(slices.Concat(shard.Replicas, shard.Departing)) {
			if !slices.Contains(ids, id) {
				continue
			}
			leader := observed.Leaderships[shardID].Node
			progress.addGroup(shard, leader, id)
			canMoveLeader := (leader == id || leader == 0) &&
				slices.ContainsFunc(shard.Replicas, func(replica base.ReplicaID) bool { return current.GetNode(replica.Node()).CanLead() })
			if canMoveLeader || mode == topology.ModeDrained && canMoveReplica(current, shard) {
				progress.IsDone = false
			}
		}
	}
	return progress, nil
}
