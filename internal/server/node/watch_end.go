package node

import (
	"cmp"
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// watchEndMethod is also called before base.FeatureExecDigests.
var watchEndMethod = transport.Method[kv.WatchEnd, struct{}]{Name: "kv.end_watch"}

func (n *Node) serveWatchEnds() {
	system.HandleFromMember(n.Transport, watchEndMethod, func(_ context.Context, end kv.WatchEnd) (struct{}, error) {
		return struct{}{}, n.Store.HandleWatchEnd(end)
	})
}

// forwardWatchEnd implements kv.Config.ForwardWatchEnd. A new leader drops the watches that have no owner by itself.
func (n *Node) forwardWatchEnd(ctx context.Context, end kv.WatchEnd) error {
	current := n.Member.GetTopology()
	if current.Generation != end.Group.Generation() || !current.ClusterVersion.Supports(base.FeatureWatchOwners) {
		return nil
	}
	leader := cmp.Or(n.Host.GetLeader(end.Group), current.GetLeader(end.Group.Shard()))
	if leader == 0 {
		return multiraft.ErrNotLeader
	}
	_, err := watchEndMethod.Call(ctx, n.Transport, leader, end)
	return err
}
