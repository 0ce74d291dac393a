package health

import (
	"context"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A node that returns while there is no coordinator stays marked as down, so the rings skip it. It can still lead shards.

// WatchReturnedLeaders keeps Topology.CanRouteTo true for the leaders that answer.
func (p *Prober) WatchReturnedLeaders() {
	for syncutil.Sleep(p.Context, system.RetryInterval+system.ComputeSpread(p.GetTopology())) == nil {
		leaders := listDownLeaders(p.GetTopology())
		ctx, cancel := context.WithTimeout(p.Context, system.CallTimeout)
		var pings sync.WaitGroup
		for index, leader := range leaders {
			pings.Go(func() {
				if _, err := pingMethod.Call(ctx, p.Transport, leader, struct{}{}); err != nil {
					leaders[index] = 0
				}
			})
		}
		pings.Wait()
		cancel()
		returned := slices.DeleteFunc(leaders, func(id base.NodeID) bool { return id == 0 })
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
