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

func (n *localNode) newRegistration() registration {
	request := registration{Endpoint: n.config.Endpoint, Incarnation: n.incarnation, IsMember: n.GetID() != 0}
	for _, state := range n.quarantine {
		request.ReplacedTokens = append(request.ReplacedTokens, state.Identity.Token)
		if state.Identity.ClusterID != "" {
			request.ClusterID = state.Identity.ClusterID
		}
	}
	return request
}

// register sends request to the coordinator and merges the resulting topology.
func (n *localNode) register(ctx context.Context, request registration) (registrationResult, error) {
	request.KnownVersion = n.GetTopology().Version
	result, err := callCoordinator(ctx, n, registerMethod, request)
	if err != nil {
		return result, err
	}
	return result, n.mergeTopology(result.Delta, nil)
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

// registerSelf registers this process and compares its disk with the system group's record. It
// reports whether both succeeded. It must precede the process's first report of its log sequence.
func (r *reporter) registerSelf() bool {
	// A new cluster has no coordinator to call until the rings report one.
	ctx, cancel := context.WithTimeout(r.ctx, 16*computeSpread(r.GetTopology()))
	r.waitForNewTerm(ctx, 0, 0)
	cancel()
	for attempt := 0; syncutil.Sleep(r.ctx, rand.N(computeSpread(r.GetTopology()))) == nil; attempt++ {
		ctx, cancel := context.WithTimeout(r.ctx, computeRetryTimeout(r.GetTopology()))
		result, err := r.register(ctx, r.newRegistration())
		cancel()
		if err == nil {
			if err = r.host.CheckLogSequence(result.LogSequence); err != nil {
				r.fail(err)
			}
			return err == nil
		}
		if r.ctx.Err() == nil {
			r.logger.Warn("cannot reach the coordinator", "error", err)
			r.refreshFromJoinAddress(attempt)
		}
	}
	return false
}

// refreshFromJoinAddress fetches the topology through --join, for a node that was absent for so
// long that none of the nodes in its cache remains.
func (r *reporter) refreshFromJoinAddress(attempt int) {
	if len(r.config.JoinAddresses) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	address := r.config.JoinAddresses[attempt%len(r.config.JoinAddresses)]
	if response, err := pollMethod.CallAddress(ctx, r.transport, address, pollCursor{Version: r.GetTopology().Version}); err == nil {
		_ = r.mergeTopology(response.Delta, response.Leaders) // The next attempt reports what remains wrong.
	}
}
