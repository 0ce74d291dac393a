package cluster

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// separatedNode is a running member that takes part in no group with this node, because one of the two is relocating.
// It may have an intact disk, so a recovery must not take it for lost.
type separatedNode struct {
	address     string
	contactTime time.Time
}

func (n *localNode) recordSeparatedNode(id base.NodeID, address string) {
	n.separatedNodes.Store(id, separatedNode{address, time.Now()})
}

// checkNodeStopped fails if node does not answer calls by its id, but a server with its data directory, or a copy of it, answers at address.
func (n *localNode) checkNodeStopped(ctx context.Context, node *topology.Node, address string) error {
	isRunning := func() bool {
		server, _ := n.describeServer(ctx, address, describeRequest{})
		return server.IsMember && server.Endpoint.Token == node.Token
	}
	if address == "" || node.Mode == topology.ModeLost || !isRunning() {
		return nil
	}
	// The second description rules out a node that has just stopped or been cut off.
	if isDirect, isIndirect := n.links.probeNode(ctx, node.ID, callTimeout, callTimeout); isDirect || isIndirect || !isRunning() {
		return nil
	}
	return newInvalidRequestError("node %d is running at the peer address %s, but it and node %d take each other for servers of different copies of the cluster, "+
		"and a recovery would discard its writes; restart the one whose address or --join list has changed with the other in --join, or stop the server if it belongs to a copy",
		node.ID, address, n.GetID())
}

// checkSeparatedNodes fails if a plan for current would leave out a separatedNode.
func (n *localNode) checkSeparatedNodes(ctx context.Context, current *topology.Topology) error {
	var checks errgroup.Group
	for _, node := range current.Nodes {
		value, _ := n.separatedNodes.Load(node.ID)
		if separated, _ := value.(separatedNode); time.Since(separated.contactTime) < invitationLifetime {
			checks.Go(func() error { return n.checkNodeStopped(ctx, node, separated.address) })
		}
	}
	return checks.Wait()
}
