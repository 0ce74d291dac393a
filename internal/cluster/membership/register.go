package membership

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

var registerMethod = transport.Method[registration, registrationResult]{Name: "cluster.register"}

// registration adds a server to the topology, or marks a member as up at its current addresses.
type registration struct {
	Endpoint      topology.Endpoint
	Incarnation   uint64
	CertificateID string `json:",omitempty"`
	// IsMember is set if the server has a node id. It is then never added again.
	IsMember bool
	// ClusterID comes from --cluster or, like ReplacedTokens, from the server's quarantined states.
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

func newRegistration(n *system.Node) registration {
	request := registration{Endpoint: n.Config.Endpoint, Incarnation: n.Incarnation, IsMember: n.GetID() != 0, CertificateID: n.GetCertificateID(), ClusterID: n.Config.ClusterID}
	for _, state := range n.Quarantine {
		request.ReplacedTokens = append(request.ReplacedTokens, state.Identity.Token)
		request.ClusterID = cmp.Or(request.ClusterID, state.Identity.GetClusterID())
	}
	return request
}

// register sends request to the coordinator and merges the resulting topology.
func (j *Joiner) register(ctx context.Context, request registration) (registrationResult, error) {
	request.KnownVersion = j.GetTopology().Version
	result, err := system.CallCoordinator(ctx, j.Node, registerMethod, request)
	if err != nil {
		return result, err
	}
	return result, j.MergeTopology(result.Delta, nil)
}

func (c *Controller) handleRegister(_ base.NodeID, request registration) (result registrationResult, err error) {
	if err := c.checkRegistration(request); err != nil {
		return result, err
	}
	var id base.NodeID
	isNew := c.GetTopology().FindToken(request.Endpoint.Token) == nil
	err = c.EditTopology(func(editor *topology.Editor) error {
		if request.Endpoint.MaxClusterVersion < editor.ClusterVersion {
			return system.NewInvalidRequestError("release %s does not support cluster version %d", request.Endpoint.Release, editor.ClusterVersion)
		}
		id = applyRegistration(editor, request, fault.Now())
		return nil
	})
	if err != nil {
		return result, err
	}
	if isNew && id != 0 {
		c.Node.Logger.Info("audit", "event", "node joined", "node", id, "address", request.Endpoint.PeerAddress, "certificate", request.CertificateID)
	}
	c.monitor.DiscardFormerReport(id, request.Incarnation)
	result.Delta = c.GetTopology().EncodeDelta(request.KnownVersion)
	result.LogSequence, err = health.ReadRecordedSequence(c.Node, id)
	return result, err
}

// checkRegistration refuses a server that would displace a node by mistake.
func (c *Controller) checkRegistration(request registration) error {
	current, claimed := c.GetTopology(), request.Endpoint
	known := current.FindToken(claimed.Token)
	if known != nil && known.PeerAddress == claimed.PeerAddress || known == nil && request.IsMember {
		return nil
	}
	server, err := Describe(c.Context(), c.Node.Transport, claimed.PeerAddress)
	if err != nil {
		return fmt.Errorf("the coordinator cannot reach the server at its advertised address; check --advertise-host: %w", err)
	}
	if server.Incarnation != request.Incarnation {
		return system.NewInvalidRequestError("another server answers at the advertised address %s; check --advertise-host", claimed.PeerAddress)
	}
	if known != nil {
		// The old address is usually silent, and the caller waits only for CallTimeout.
		ctx, cancel := context.WithTimeout(c.Context(), system.CallTimeout/2)
		defer cancel()
		original, _ := Describe(ctx, c.Node.Transport, known.PeerAddress)
		if original.Endpoint.Token == claimed.Token && original.Incarnation != request.Incarnation {
			return system.NewInvalidRequestError("the data directory is a copy of that of node %d, which is running at %s", known.ID, known.PeerAddress)
		}
		return nil
	}
	for _, other := range current.Nodes {
		if other.PeerAddress == claimed.PeerAddress && !other.Mode.IsLeaving() && isProperAncestor(claimed.MountPoint, other.MountPoint) {
			return system.NewInvalidRequestError("node %d at this address had its data on the volume at %s, but the empty data directory is on %s; "+
				"mount the volume, or remove node %d, or use another peer address", other.ID, other.MountPoint, claimed.MountPoint, other.ID)
		}
	}
	return nil
}

func isProperAncestor(ancestor, path string) bool {
	return ancestor != "" && ancestor != path && strings.HasPrefix(path, strings.TrimSuffix(ancestor, "/")+"/")
}

// applyRegistration returns the server's node id, or 0 if it has one that was removed or lost.
func applyRegistration(editor *topology.Editor, request registration, now time.Time) (id base.NodeID) {
	known := editor.FindToken(request.Endpoint.Token)
	switch {
	case known != nil && known.Mode != topology.ModeLost:
		id = known.ID
	case known != nil || request.IsMember:
		return 0
	default:
		id = editor.AddNode(request.Endpoint)
		unpinShards(editor)
	}
	editor.UpdateNode(id, func(node *topology.Node) {
		node.Endpoint, node.CertificateID, node.IsDown = request.Endpoint, request.CertificateID, false
		if node.IsWorking() {
			node.FailureTimeMillis = 0
		}
		if node.Mode == topology.ModeReplaced {
			node.Mode = topology.ModeActive
		}
	})
	// Only one process listens on a peer address. If a member has moved to another's address, that one
	// has probably moved too. Otherwise it has lost its data directory.
	hasMoved := known != nil && known.PeerAddress != request.Endpoint.PeerAddress
	for _, other := range editor.Nodes {
		hasSameAddress := other.PeerAddress == request.Endpoint.PeerAddress
		// While the node runs elsewhere, the quarantined state is that of a copy.
		isQuarantined := slices.Contains(request.ReplacedTokens, other.Token) && (hasSameAddress || other.IsDown)
		if other.ID == id || !hasSameAddress && !isQuarantined {
			continue
		}
		if known == nil && !isQuarantined {
			endDisplacements(editor, math.MaxInt64)
			editor.UpdateNode(id, func(node *topology.Node) { node.DisplacementTimeMillis = now.UnixMilli() })
		}
		editor.UpdateNode(other.ID, func(node *topology.Node) {
			node.IsDown = true
			if !node.Mode.IsLeaving() && (isQuarantined || !hasMoved) {
				node.Mode = topology.ModeReplaced
			}
		})
	}
	return id
}

// unpinShards returns the shards that an operator or load has moved to the balancer, when capacity is added.
func unpinShards(editor *topology.Editor) {
	for id, shard := range editor.Shards {
		if (shard.IsPinned || shard.IsDisplaced()) && !shard.IsMoving {
			editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsPinned, shard.HomeNodes = false, nil })
		}
	}
}

// RegisterSelf registers this process and compares its disk with the system group's record. It
// reports whether both succeeded. It must precede the process's first report of its log sequence.
func (j *Joiner) RegisterSelf() bool {
	// A new cluster has no coordinator to call until the rings report one.
	ctx, cancel := context.WithTimeout(j.Context, 16*system.ComputeSpread(j.GetTopology()))
	j.WaitForNewTerm(ctx, 0, 0)
	cancel()
	for syncutil.Sleep(j.Context, rand.N(system.ComputeSpread(j.GetTopology()))) == nil {
		ctx, cancel := context.WithTimeout(j.Context, system.ComputeRetryTimeout(j.GetTopology()))
		result, err := j.register(ctx, newRegistration(j.Node))
		cancel()
		if err == nil {
			j.IsRegistered.Store(true)
			err = j.Host.CheckLogSequence(result.LogSequence)
			if err != nil {
				j.Fail(err)
			}
			return err == nil
		}
		if j.Context.Err() == nil {
			j.Logger.Warn("cannot reach the coordinator", "error", err)
		}
	}
	return false
}

// RegisterAgain marks this node as up, with its current certificate.
func (j *Joiner) RegisterAgain(ctx context.Context) error {
	_, err := j.register(ctx, newRegistration(j.Node))
	return err
}
