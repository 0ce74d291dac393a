package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxRevision bounds the nodes that one operation can lose while it is staging.
const maxRevision = 32

// lostNodeError means that a staging node has left the cluster, or has been silent for nodeTimeout.
type lostNodeError struct {
	error
	node base.NodeID
}

// replanStaging stores a placement without the lost node, with which operation stays in StateStaging. It fails
// if the result would be less safe than the plan that the operator has confirmed.
func (c *Coordinator) replanStaging(ctx context.Context, operation *Operation, planned storedPlacement, lost lostNodeError) error {
	newFailure := func(obstacle string) error {
		return fmt.Errorf("%w; %s, so run the restore again to place the shards without it", lost, obstacle)
	}
	if planned.Revision >= maxRevision {
		return newFailure(fmt.Sprintf("%d nodes were lost before", maxRevision))
	}
	request := operation.Request
	request.SnapshotID, request.AllowsPartial = operation.SnapshotID, true
	_, current, err := c.planRestore(ctx, request)
	if err != nil {
		return fmt.Errorf("%w; the restore cannot continue without it: %w", lost, err)
	}
	nodes := slices.DeleteFunc(current.nodes, func(node *topology.Node) bool { return node.ID == lost.node })
	switch {
	case slices.ContainsFunc(current.UnavailableShards, func(shard base.ShardID) bool { return !slices.Contains(planned.UnavailableShards, shard) }):
		return newFailure("shards have lost their majority since the restore was planned")
	case 2*len(nodes) <= operation.ReplicaCount:
		return newFailure(fmt.Sprintf("only %d active nodes respond", len(nodes)))
	}
	next, revised := *operation, planned
	next.NodeCount, next.ReplicaCount = len(nodes), min(operation.ReplicaCount, len(nodes))
	next.Warnings = append(slices.Clip(next.Warnings), fmt.Sprintf("node %d was lost during staging, so shards start with %d replicas on %d nodes", lost.node, next.ReplicaCount, next.NodeCount))
	revised.Layout, revised.Revision = placement.AdaptLayout(planned.Layout, nodes, next.ReplicaCount), planned.Revision+1
	err = c.updateState(func(change *stateChange) error {
		running := change.getRunning()
		if running == nil || running.ID != next.ID || running.State != StateStaging {
			return errSuperseded
		}
		*running = next
		change.update.Puts, change.update.Deletes = []system.Put{encodeDocument(placementKey, revised)}, listDelaysKeys(planned.Layout)
		return nil
	})
	if err == nil {
		*operation = next
		c.Logger.Warn("the restore continues without a staging node", "restore", next.ID, "error", lost)
	}
	return err
}
