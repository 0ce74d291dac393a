package cluster

import (
	"context"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A node that returns while there is no coordinator stays marked as down, so the rings skip it. It can still lead shards.

// pollReturnedNode fetches the leader reports of a server that has answered an invitation as a member.
func (g *gossiper) pollReturnedNode(server description) {
	current := g.GetTopology()
	if node := current.FindToken(server.Endpoint.Token); server.IsMember && node != nil && node.IsDown {
		_ = g.pollNode(node.ID, &pollCursor{Version: current.Version}) // The next invitation repeats it.
	}
}

// watchReturnedLeaders keeps Topology.CanRouteTo true for the leaders that answer.
func (g *gossiper) watchReturnedLeaders() {
	for syncutil.Sleep(g.ctx, retryInterval+computeSpread(g.GetTopology())) == nil {
		leaders := listDownLeaders(g.GetTopology())
		ctx, cancel := context.WithTimeout(g.ctx, callTimeout)
		var pings sync.WaitGroup
		for index, leader := range leaders {
			pings.Go(func() {
				if _, err := pingMethod.Call(ctx, g.transport, leader, struct{}{}); err != nil {
					leaders[index] = 0
				}
			})
		}
		pings.Wait()
		cancel()
		g.topologyMutex.Lock()
		g.storeTopology(g.GetTopology().WithReturnedNodes(slices.DeleteFunc(leaders, func(id base.NodeID) bool { return id == 0 })))
		g.topologyMutex.Unlock()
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
