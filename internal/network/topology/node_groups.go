package topology

import (
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

type nodeGroups struct {
	node base.NodeID
	ids  []base.ShardID
}

// ListNodeGroups returns the shards, including SystemShard, of which node has a replica. Every node
// asks for its own at every version, so the shards are scanned only after one of them has changed.
func (t *Topology) ListNodeGroups(node base.NodeID) []base.ShardID {
	if cached := t.nodeGroups.Load(); cached != nil && cached.node == node {
		return cached.ids
	}
	var ids []base.ShardID
	for id, shard := range t.Groups {
		if shard.FindReplica(node) != 0 {
			ids = append(ids, id)
		}
	}
	t.nodeGroups.Store(&nodeGroups{node, ids})
	return ids
}

func (t *Topology) storeShard(id base.ShardID, shard *Shard) {
	t.shards[id], t.shardsVersion, t.nodeGroups = shard, max(t.shardsVersion, shard.Version), new(atomic.Pointer[nodeGroups])
}
