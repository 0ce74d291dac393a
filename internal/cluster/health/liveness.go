package health

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// suspectMethod tells the coordinator that a node did not answer a poll.
var suspectMethod = transport.Method[base.NodeID, struct{}]{Name: "cluster.suspect"}

func (m *Monitor) handleSuspect(_, id base.NodeID) (struct{}, error) {
	if node := m.GetTopology().GetNode(id); node != nil && !node.IsDown && id != m.Node.GetID() {
		m.startProbe(node)
	}
	return struct{}{}, nil
}

// startProbe marks node as down unless it answers this node or another.
// Only its own registration marks it as up again.
func (m *Monitor) startProbe(node *topology.Node) {
	received := m.received
	received.mutex.Lock()
	defer received.mutex.Unlock()
	if received.probing[node.ID] {
		return
	}
	received.probing[node.ID] = true
	go func() {
		if isDirect, isIndirect := m.prober.ProbeNode(m.Context(), node.ID, system.CallTimeout, system.CallTimeout); !isDirect && !isIndirect {
			err := m.EditTopology(func(editor *topology.Editor) error {
				// An entry that changed during the probe may have been registered again.
				editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.IsDown = entry.IsDown || entry.Version == node.Version })
				return nil
			})
			if err == nil {
				m.Node.Logger.Warn("node does not answer", "node", node.ID, "address", node.PeerAddress)
			}
		}
		received.mutex.Lock()
		defer received.mutex.Unlock()
		delete(received.probing, node.ID)
	}()
}

// ReportSuspect asks the coordinator to probe the node id.
func (p *Prober) ReportSuspect(id base.NodeID) {
	if _, term := p.GetTopology().GetCoordinator(); term == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(p.Context, system.CallTimeout)
	defer cancel()
	_, _ = system.CallCoordinator(ctx, p.Node, suspectMethod, id) // The next failed poll reports it again.
}
