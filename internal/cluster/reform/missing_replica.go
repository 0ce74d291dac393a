package reform

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// replicaCreationTimeout is how long CollectLogs waits for checkReplicasExist to succeed.
const replicaCreationTimeout = 15 * time.Second

// CollectLogs returns the replicas of each node that responds, and merges those nodes' topologies. It
// needs no coordinator.
func (s *Service) CollectLogs(ctx context.Context) (map[base.NodeID][]ReplicaLog, error) {
	logs, err := waitForReplicas(ctx, s.GetTopology, s.queryInventories)
	if err == nil && s.Timelines.WaitForAcceptances(ctx, slices.Collect(maps.Keys(logs))) {
		return waitForReplicas(ctx, s.GetTopology, s.queryInventories)
	}
	return logs, err
}

// waitForReplicas repeats queryLogs until checkReplicasExist succeeds or replicaCreationTimeout ends, and returns its last result.
func waitForReplicas(ctx context.Context, getTopology func() *topology.Topology, queryLogs func(context.Context) (map[base.NodeID][]ReplicaLog, error)) (map[base.NodeID][]ReplicaLog, error) {
	for deadline := time.Now().Add(replicaCreationTimeout); ; {
		logs, err := queryLogs(ctx)
		if err != nil || checkReplicasExist(getTopology(), logs) == nil || time.Now().After(deadline) {
			return logs, err
		}
		if err := syncutil.Sleep(ctx, absenceProbeInterval); err != nil {
			return nil, err
		}
	}
}

// checkReplicasExist fails if no survivor of a shard has a state, and a node has not created its replica yet. Only that
// replica shows whether the shard is about to start or is lost.
func checkReplicasExist(current *topology.Topology, logs map[base.NodeID][]ReplicaLog) error {
	survivors := listSurvivors(current, logs)
	isLost := func(id base.ShardID) bool {
		return isMajorityLost(current.GetShard(id), survivors[id], listAbsentNodes(current.GetShard(id), logs))
	}
	if isLost(topology.SystemShard) {
		return nil // A node may get the topology only from the next coordinator, which plans the shards again.
	}
	for id, shard := range current.Shards {
		if slices.ContainsFunc(survivors[id], func(log ReplicaLog) bool { return log.hasState() || log.IsActive }) || isLost(id) {
			continue
		}
		for _, replica := range shard.Replicas {
			if !slices.ContainsFunc(survivors[id], func(log ReplicaLog) bool { return log.Replica == replica }) {
				return admin.Errorf(admin.ErrConflict, "node %d has not created its replica of %s, and no other replica has a state; "+
					"check the log of that node, or stop it, and run the command again", replica.Node(), current.GetGroupID(id))
			}
		}
	}
	return nil
}
