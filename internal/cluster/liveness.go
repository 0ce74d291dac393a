package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/syncutil"
	"github.com/lirawell/stillpoint/internal/topology"
	"github.com/lirawell/stillpoint/internal/transport"
)

// maxInvitationsPerSecond bounds the probes of nodes that are down.
const maxInvitationsPerSecond = 16

// suspectMethod tells the coordinator that a node did not answer a poll.
var suspectMethod = transport.Method[base.NodeID, struct{}]{Name: "cluster.suspect"}

func (m *Member) reportSuspect(id base.NodeID) {
	if _, term := m.GetTopology().GetCoordinator(); term == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(m.ctx, callTimeout)
	defer cancel()
	_, _ = callCoordinator(ctx, m, suspectMethod, id) // The next failed poll reports it again.
}

func (c *Coordinator) handleSuspect(_, id base.NodeID) (struct{}, error) {
	if node := c.GetTopology().GetNode(id); node != nil && !node.IsDown && id != c.member.GetID() {
		c.startProbe(node)
	}
	return struct{}{}, nil
}

// startProbe marks node as down unless it answers. If another server answers at its address, the
// probe also invites that server, which lets a wiped node rejoin whatever its join addresses are.
func (c *Coordinator) startProbe(node *topology.Node) {
	known := c.observations
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if known.probing[node.ID] {
		return
	}
	known.probing[node.ID] = true
	go func() {
		result, probeErr := c.member.describeServer(c.ctx, node.PeerAddress, describeRequest{InviterAddress: c.member.config.Endpoint.PeerAddress})
		if result.Endpoint.Token != node.Token && !node.IsDown {
			err := c.editTopology(func(editor *topology.Editor) error {
				// An entry that changed during the probe may have been registered again.
				editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.IsDown = entry.IsDown || entry.Version == node.Version })
				return nil
			})
			if err == nil {
				c.member.logger.Warn("node does not answer", "node", node.ID, "address", node.PeerAddress, "error", probeErr)
			}
		}
		known.mutex.Lock()
		defer known.mutex.Unlock()
		delete(known.probing, node.ID)
	}()
}

// probeDownNodes invites the servers at the addresses of nodes that are down. A node is marked as
// up only by its own registration.
func (c *Coordinator) probeDownNodes() {
	for syncutil.Sleep(c.ctx, time.Second) == nil {
		var downNodes []*topology.Node
		for _, node := range c.GetTopology().Nodes {
			if node.IsDown && !node.Mode.IsLeaving() {
				downNodes = append(downNodes, node)
			}
		}
		for _, index := range rand.Perm(len(downNodes))[:min(len(downNodes), maxInvitationsPerSecond)] {
			c.startProbe(downNodes[index])
		}
	}
}
