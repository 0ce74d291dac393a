package health

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A node that returns while there is no coordinator stays marked as down, so the rings skip it. It can still lead shards.

// WatchReturnedLeaders keeps Topology.CanRouteTo true for the leaders that answer.
func (p *Prober) WatchReturnedLeaders() {
	for syncutil.Sleep(p.Context, system.RetryInterval+system.ComputeSpread(p.GetTopology())) == nil {
		ctx, cancel := context.WithTimeout(p.Context, system.CallTimeout)
		returned := syncutil.FilterConcurrently(listDownLeaders(p.GetTopology()), func(leader base.NodeID) bool {
			_, err := pingMethod.Call(ctx, p.Transport, leader, struct{}{})
			return err == nil
		})
		cancel()
		// The function returns no error.
		_ = p.ReplaceTopology(func(current *topology.Topology) (*topology.Topology, error) {
			return current.WithReturnedNodes(returned), nil
		})
	}
}

func listDownLeaders(current *topology.Topology) (leaders []base.NodeID) {
	if !slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.IsDown }) {
		return nil
	}
	for id := range current.Shards {
		if leader := current.GetNode(current.GetLeader(id)); leader != nil && leader.IsDown {
			leaders = append(leaders, leader.ID)
		}
	}
	slices.Sort(leaders)
	return slices.Compact(leaders)
}
