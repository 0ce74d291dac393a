package restore

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// equalSlots has one byte in each slot.
type equalSlots struct{ Repositories }

func (equalSlots) MeasureSlots(context.Context, string, repository.Manifest) ([]int64, error) {
	return slices.Repeat([]int64{1}, base.SlotCount), nil
}

type realTimeouts struct{ Scheduler }

func (realTimeouts) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

type storedOperations struct {
	Term
	operations []Operation
}

func (s storedOperations) Get(string) (system.Document, bool, error) {
	encoded, err := json.Marshal(storedState{Operations: s.operations})
	return system.Document{Value: encoded}, true, err
}

func TestOnlyAnEarlierCheckpointKeepsAReplicaOnASmallDisk(t *testing.T) {
	failed := Operation{Plan: Plan{SnapshotID: "cut", UsesCheckpoints: true}, State: StateFailed, Reason: "node 1: " + errNoSpace.Error()}
	for name, test := range map[string]struct {
		response      ShardQueryResponse
		operations    []Operation
		expectedNodes []base.NodeID
	}{
		"earlier checkpoint":  {ShardQueryResponse{CheckpointShards: []base.ShardID{1, 2}}, nil, []base.NodeID{1, 1}},
		"one shard":           {ShardQueryResponse{CheckpointShards: []base.ShardID{2}}, nil, []base.NodeID{2, 1}},
		"later checkpoint":    {ShardQueryResponse{CheckpointShards: []base.ShardID{1, 2}, IsCheckpointLater: true}, nil, []base.NodeID{2, 2}},
		"unusable checkpoint": {ShardQueryResponse{CheckpointShards: []base.ShardID{1, 2}}, []Operation{failed}, []base.NodeID{2, 2}},
	} {
		coordinator := &Coordinator{Environment: Environment{Scheduler: realTimeouts{}, Repositories: equalSlots{}}, term: storedOperations{operations: test.operations}}
		found := &shardQueryResult{
			usableBytes: map[base.NodeID]int64{1: 100, 2: 1e6}, checkpointShards: map[base.NodeID][]base.ShardID{}, isCheckpointLater: map[base.NodeID]bool{},
		}
		found.addResponse(1, test.response)
		layout := topology.Layout{Shards: [][]base.NodeID{{1}, {1}}}
		err := coordinator.fitLayout(t.Context(), layout, []*topology.Node{{ID: 1}, {ID: 2}}, found, "", repository.Manifest{ID: "cut"})
		if actual := slices.Concat(layout.Shards...); err != nil || !slices.Equal(actual, test.expectedNodes) {
			t.Errorf("%s: the shards are on nodes %v with error %v, expected %v", name, actual, err, test.expectedNodes)
		}
	}
}
