package identity

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// separatedNode is a running member that takes part in no group with this node, because one of the two is relocating.
// It may have an intact disk, so a recovery must not take it for lost.
type separatedNode struct {
	address     string
	contactTime time.Time
}

func (g *Guard) recordSeparatedNode(id base.NodeID, address string) {
	g.separatedNodes.Store(id, separatedNode{address, time.Now()})
}

// CheckNodeStopped fails if node does not answer calls by its id, but a server with its data directory, or a copy of it, answers at address.
func (g *Guard) CheckNodeStopped(ctx context.Context, node *topology.Node, address string) error {
	isRunning := func() bool {
		server, _ := membership.Describe(ctx, g.Transport, address)
		return server.IsMember && server.Endpoint.Token == node.Token
	}
	if address == "" || node.Mode == topology.ModeLost || !isRunning() {
		return nil
	}
	// The second description rules out a node that has just stopped or been cut off.
	if isDirect, isIndirect := g.prober.ProbeNode(ctx, node.ID, system.CallTimeout, system.CallTimeout); isDirect || isIndirect || !isRunning() {
		return nil
	}
	return system.NewInvalidRequestError("node %d is running at the peer address %s, but it and node %d take each other for servers of different copies of the cluster, "+
		"and a recovery would discard its writes; restart the one whose address or --join list has changed with the other in --join, or stop the server if it belongs to a copy",
		node.ID, address, g.GetID())
}

// CheckSeparatedNodes fails if a plan for current would leave out a separatedNode.
func (g *Guard) CheckSeparatedNodes(ctx context.Context, current *topology.Topology) error {
	var checks errgroup.Group
	for _, node := range current.Nodes {
		value, _ := g.separatedNodes.Load(node.ID)
		if separated, _ := value.(separatedNode); time.Since(separated.contactTime) < membership.InvitationLifetime {
			checks.Go(func() error { return g.CheckNodeStopped(ctx, node, separated.address) })
		}
	}
	return checks.Wait()
}
