package txn

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// replicaCacheLength is several times the usual number of replicas on a node.
const replicaCacheLength = 512

// replicaCache has the status of local replicas, by shard, until the next change of any status. Each
// message needs that of its shard, and the tables that other goroutines share take several cache misses.
type replicaCache struct {
	changes <-chan struct{}
	entries [replicaCacheLength]cachedReplica
}

type cachedReplica struct {
	group  base.GroupID
	term   uint64
	leader base.NodeID
	// hasMembership is false for a replica that knows neither its leader nor its voters.
	hasMembership bool
	// serving is nil unless this node serves the group.
	serving *kv.Replica
}

// findLocalReplica returns the zero value if this node has no replica of group.
func (e *nodeEnvironment) findLocalReplica(group base.GroupID) cachedReplica {
	if changes := e.Host.Changes(); changes != e.replicas.changes {
		e.replicas = replicaCache{changes: changes}
	}
	entry := &e.replicas.entries[group.Shard()%replicaCacheLength]
	if entry.group == group {
		return *entry
	}
	status, isLocal := e.Host.GetStatus(group)
	if !isLocal {
		return cachedReplica{}
	}
	*entry = cachedReplica{group: group, term: status.Term, leader: status.Leader, hasMembership: status.Leader != 0 || len(status.Voters) > 0}
	if status.IsServing {
		entry.serving = e.Store.GetReplica(group)
	}
	return *entry
}
