package reform

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// replicaCreationTimeout bounds the wait for a topology and its replicas. Without a coordinator, they may never arrive.
	replicaCreationTimeout = 2 * time.Second
	replicaPollInterval    = 50 * time.Millisecond
)

// listSettledLogs returns the topology of node and its replicas, once it has minVersion and each replica that this gives it,
// or after replicaCreationTimeout. A plan that lacks a replica which is about to be created can miss a lost group.
func listSettledLogs(ctx context.Context, node base.NodeID, minVersion uint64, getTopology func() *topology.Topology,
	listLogs func(*topology.Topology) ([]ReplicaLog, error),
) (*topology.Topology, []ReplicaLog, error) {
	for deadline := time.Now().Add(replicaCreationTimeout); ; {
		current := getTopology()
		logs, err := listLogs(current)
		isSettled := current.Version >= minVersion
		for id, shard := range current.Shards {
			if replica := shard.FindReplica(node); replica != 0 && !slices.ContainsFunc(logs, func(log ReplicaLog) bool { return log.Group == current.GetGroupID(id) }) {
				isSettled = false
			}
		}
		if isSettled || err != nil || !time.Now().Before(deadline) || syncutil.Sleep(ctx, replicaPollInterval) != nil {
			return current, logs, err
		}
	}
}
