package restore

import (
	"context"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// replayingNode has one replica, which applies one entry in each wait, up to lastIndex.
type replayingNode struct {
	Scheduler
	Host
	Storage
	appliedIndex, lastIndex, exportedIndex uint64
	elapsed                                time.Duration
}

func (n *replayingNode) GetElapsed() time.Duration { return n.elapsed }

func (n *replayingNode) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	n.elapsed += timeout
	return ctx, func() {}
}

func (n *replayingNode) Wait(context.Context, ...<-chan struct{}) error {
	n.appliedIndex = min(n.appliedIndex+1, n.lastIndex)
	return nil
}

func (n *replayingNode) ListReplicas() []multiraft.ReplicaStatus {
	return []multiraft.ReplicaStatus{{Group: base.NewGroupID(1, 1), Voters: []base.ReplicaID{1}}}
}

func (n *replayingNode) GetAppliedIndex(base.GroupID) (uint64, error) { return n.appliedIndex, nil }

func (n *replayingNode) ExportReplicas(context.Context, SalvageRequest) ([]byte, error) {
	n.exportedIndex = n.appliedIndex
	return nil, nil
}

type firstMember struct{ Member }

func (firstMember) GetID() base.NodeID { return 1 }

func (firstMember) GetTopology() *topology.Topology { return &topology.Topology{Generation: 1} }

func TestRestartedSalvageSourceIsExportedOnlyAtItsSelectedIndex(t *testing.T) {
	const selectedIndex = 5
	for lastIndex, expectedIndex := range map[uint64]uint64{selectedIndex: selectedIndex, selectedIndex - 1: 0} {
		node := &replayingNode{appliedIndex: 2, lastIndex: lastIndex}
		core := &Core{Environment: Environment{Scheduler: node, Member: firstMember{}, Host: node, Storage: node}}
		_, err := core.HandleSalvage(t.Context(), SalvageRequest{Generation: 1, Sources: []ReplicaState{{Shard: 1, AppliedIndex: selectedIndex}}})
		if node.exportedIndex != expectedIndex || (err != nil) != (expectedIndex == 0) {
			t.Errorf("with a log that ends at %d, the exported index = %d, %v, expected %d", lastIndex, node.exportedIndex, err, expectedIndex)
		}
	}
}
