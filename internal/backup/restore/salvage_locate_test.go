package restore

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// silentNodeStub fails each Locate on silentNode.
type silentNodeStub struct {
	salvageStub
	silentNode base.NodeID
}

func (s silentNodeStub) Locate(_ context.Context, node base.NodeID, _ base.Generation) ([]ReplicaState, error) {
	if node == s.silentNode {
		return nil, errors.New("the connection was reset")
	}
	return nil, nil
}

// The topology has only the placement of the current generation, in which node 2 has no replica.
func TestEveryNodeMustListItsReplicasOfAKeptGeneration(t *testing.T) {
	editor := topology.New("test", 1, t.TempDir())
	first := editor.AddNode(topology.Endpoint{})
	second := editor.AddNode(topology.Endpoint{})
	editor.SetLayout(topology.Layout{Generation: 2, Shards: [][]base.NodeID{{first}}})
	stub := silentNodeStub{salvageStub{current: editor.Topology}, second}
	coordinator := NewCore(Environment{Scheduler: runtimeScheduler{startTime: time.Now()}, Peers: stub}).GetCoordinator(stub)
	for generation, expectsError := range map[base.Generation]bool{1: true, 2: false} {
		_, err := coordinator.locateReplicas(t.Context(), storedPlacement{ReplacedGeneration: generation, UnavailableShards: []base.ShardID{1}})
		if hasError := err != nil && strings.HasPrefix(err.Error(), "node 2 is up"); hasError != expectsError {
			t.Errorf("generation %d: error = %v, expected one that names node 2: %t", generation, err, expectsError)
		}
	}
}
