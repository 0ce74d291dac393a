package topology

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestInitialVotersAreKnownUntilTheFirstMoveHasFinished(t *testing.T) {
	editor := New("cluster", 3, "")
	editor.SetLayout(Layout{Generation: 2, Shards: [][]base.NodeID{{1, 2, 3}}})
	initial := slices.Clone(editor.GetShard(1).Replicas)
	expectVoters := func(node base.NodeID, expected []base.ReplicaID) {
		t.Helper()
		shard := editor.GetShard(1)
		if actual := slices.Sorted(slices.Values(shard.ListInitialVoters(shard.FindReplica(node)))); !slices.Equal(actual, expected) {
			t.Errorf("initial voters of node %d in %+v = %v, expected %v", node, shard, actual, expected)
		}
	}
	expectVoters(2, initial)
	editor.MoveReplica(1, 1, 4)
	expectVoters(1, initial)
	expectVoters(2, initial)
	expectVoters(4, nil)
	editor.FinishMove(1)
	expectVoters(2, nil)
}
