package cluster

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// suspectMethod tells the coordinator that a node did not answer a poll.
var suspectMethod = transport.Method[base.NodeID, struct{}]{Name: "cluster.suspect"}

func (c *Coordinator) handleSuspect(_, id base.NodeID) (struct{}, error) {
	if node := c.GetTopology().GetNode(id); node != nil && !node.IsDown && id != c.member.GetID() {
		c.startProbe(node)
	}
	return struct{}{}, nil
}

// startProbe marks node as down unless it answers this node or another.
// Only its own registration marks it as up again.
func (c *Coordinator) startProbe(node *topology.Node) {
	known := c.observations
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if known.probing[node.ID] {
		return
	}
	known.probing[node.ID] = true
	go func() {
		if isDirect, isIndirect := c.member.links.probeNode(c.ctx, node.ID, callTimeout, callTimeout); !isDirect && !isIndirect {
			err := c.editTopology(func(editor *topology.Editor) error {
				// An entry that changed during the probe may have been registered again.
				editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.IsDown = entry.IsDown || entry.Version == node.Version })
				return nil
			})
			if err == nil {
				c.member.logger.Warn("node does not answer", "node", node.ID, "address", node.PeerAddress)
			}
		}
		known.mutex.Lock()
		defer known.mutex.Unlock()
		delete(known.probing, node.ID)
	}()
}
