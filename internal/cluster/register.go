package cluster

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

var registerMethod = transport.Method[registration, registrationResult]{Name: "cluster.register"}

// registration adds a server to the topology, or marks a member as up at its current addresses.
type registration struct {
	Endpoint    topology.Endpoint
	Incarnation uint64
	// IsMember is set if the server has a node id. It is then never added again.
	IsMember bool
	// IsWaiting is set if the server takes part in no group yet. It is then marked as down.
	IsWaiting bool `json:",omitempty"`
	// ClusterID and ReplacedTokens come from the server's quarantined states.
	ClusterID      string   `json:",omitempty"`
	ReplacedTokens []string `json:",omitempty"`
	// KnownVersion is the topology version of the node that calls the coordinator.
	KnownVersion uint64
}

type registrationResult struct {
	Delta []byte
	// LogSequence is the highest log sequence that the system group has recorded for the node.
	LogSequence uint64
}

func (m *Member) newRegistration() registration {
	request := registration{Endpoint: m.config.Endpoint, Incarnation: m.incarnation, IsMember: m.GetID() != 0}
	for _, state := range m.quarantine {
		request.ReplacedTokens = append(request.ReplacedTokens, state.Identity.Token)
		if state.Identity.ClusterID != "" {
			request.ClusterID = state.Identity.ClusterID
		}
	}
	return request
}

// register sends request to the coordinator and merges the resulting topology.
func (m *Member) register(ctx context.Context, request registration) (registrationResult, error) {
	request.KnownVersion = m.GetTopology().Version
	result, err := callCoordinator(ctx, m, registerMethod, request)
	if err != nil {
		return result, err
	}
	return result, m.mergeTopology(result.Delta, nil)
}

// registerSelf registers this process and compares its disk with the system group's record. It
// reports whether both succeeded. It must precede the process's first report of its log sequence.
func (m *Member) registerSelf() bool {
	// A new cluster has no coordinator to call until the rings report one.
	ctx, cancel := context.WithTimeout(m.ctx, 16*computeSpread(m.GetTopology()))
	m.waitForNewTerm(ctx, 0, 0)
	cancel()
	for attempt := 0; syncutil.Sleep(m.ctx, rand.N(computeSpread(m.GetTopology()))) == nil; attempt++ {
		ctx, cancel := context.WithTimeout(m.ctx, computeRetryTimeout(m.GetTopology()))
		result, err := m.register(ctx, m.newRegistration())
		cancel()
		if err == nil {
			if err = m.host.CheckLogSequence(result.LogSequence); err != nil {
				m.fail(err)
			}
			return err == nil
		}
		if m.ctx.Err() == nil {
			m.logger.Warn("cannot reach the coordinator", "error", err)
			m.refreshFromJoinAddress(attempt)
		}
	}
	return false
}

// refreshFromJoinAddress fetches the topology through --join, for a node that was absent for so
// long that none of the nodes in its cache remains.
func (m *Member) refreshFromJoinAddress(attempt int) {
	if len(m.config.JoinAddresses) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(m.ctx, callTimeout)
	defer cancel()
	address := m.config.JoinAddresses[attempt%len(m.config.JoinAddresses)]
	if response, err := pollMethod.CallAddress(ctx, m.transport, address, pollCursor{Version: m.GetTopology().Version}); err == nil {
		_ = m.mergeTopology(response.Delta, response.Leaders) // The next attempt reports what remains wrong.
	}
}

func (c *Coordinator) handleRegister(_ base.NodeID, request registration) (result registrationResult, err error) {
	var id base.NodeID
	if err := c.editTopology(func(editor *topology.Editor) error {
		id = applyRegistration(editor, request)
		return nil
	}); err != nil {
		return result, err
	}
	c.observations.mutex.Lock()
	if c.observations.reports[id].Incarnation != request.Incarnation {
		delete(c.observations.reports, id)
	}
	c.observations.mutex.Unlock()
	result.Delta = c.GetTopology().EncodeDelta(request.KnownVersion)
	result.LogSequence, err = c.member.readRecordedSequence(id)
	return result, err
}

// applyRegistration returns the server's node id, or 0 if it has one that was removed.
func applyRegistration(editor *topology.Editor, request registration) (id base.NodeID) {
	if node := editor.FindToken(request.Endpoint.Token); node != nil {
		id = node.ID
	} else if request.IsMember {
		return 0
	} else {
		id = editor.AddNode(request.Endpoint)
		unpinShards(editor)
	}
	editor.UpdateNode(id, func(node *topology.Node) {
		node.Endpoint, node.IsDown = request.Endpoint, request.IsWaiting
		if node.Mode == topology.ModeReplaced {
			node.Mode = topology.ModeActive
		}
	})
	// Only one process listens on a peer address, so another node there has lost its data directory.
	for _, other := range editor.Nodes {
		if other.ID != id && (other.PeerAddress == request.Endpoint.PeerAddress || slices.Contains(request.ReplacedTokens, other.Token)) {
			editor.UpdateNode(other.ID, func(node *topology.Node) {
				node.IsDown = true
				if node.Mode != topology.ModeRemoving {
					node.Mode = topology.ModeReplaced
				}
			})
		}
	}
	return id
}

// unpinShards returns the shards that an operator moved to the balancer, when capacity is added.
func unpinShards(editor *topology.Editor) {
	for id, shard := range editor.Shards {
		if shard.IsPinned && !shard.IsMoving {
			editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsPinned = false })
		}
	}
}
