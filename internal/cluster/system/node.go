package system

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// Node is the state of the local node that all packages of the cluster layer share.
type Node struct {
	topologyStore
	Config Config
	Logger *slog.Logger
	// Identity and Quarantine keep their values from the start of the process.
	Identity   datadir.Identity
	Quarantine []datadir.QuarantinedState
	// Incarnation identifies this process, for cursors that do not survive a restart.
	Incarnation uint64
	// IsChecking is set until the disk has passed its checks. Meanwhile the topology is not gossiped.
	IsChecking atomic.Bool
	// StaysOut is set while the cluster continues from before a restore that this disk has. The node then keeps its topology,
	// and fails polls and pings, so that the cluster marks it as down.
	StaysOut atomic.Bool
	// HasCopiedDisk is set from a start on a disk that was copied, forked or accepted, until this node's first term as coordinator.
	HasCopiedDisk atomic.Bool
	// AreShardsSuspended is set while an accepted disk takes part only in the system group. NotifyWatchers follows its end.
	AreShardsSuspended atomic.Bool
	// IsRegistered is set once a coordinator has accepted this process.
	IsRegistered atomic.Bool

	Transport *transport.Transport
	// ChooseRelay returns the node through which to call peer, or 0 for a direct call.
	ChooseRelay func(peer base.NodeID) base.NodeID
	// TrackLink has the link to peer probed until ChooseRelay can tell whether it is dead. It does not block.
	TrackLink func(peer base.NodeID)
	Witness   witness.Client
	// Host and Engine are nil until the storage is open. Engine is set last.
	Host   *multiraft.Host
	Engine atomic.Pointer[storage.Engine]

	// Context ends in Stop, which then waits for Routines.
	Context  context.Context
	Routines sync.WaitGroup

	cancel   context.CancelFunc
	failures chan error
	// awaitedNodes and repositoryError hold the arguments of the last SetAwaitedNodes.
	awaitedNodes    atomic.Pointer[[]base.NodeID]
	repositoryError atomic.Value
	// identityMutex serializes UpdateIdentity.
	identityMutex sync.Mutex
}

// NewNode returns a node without a topology.
func NewNode(config Config, identity datadir.Identity, quarantine []datadir.QuarantinedState) *Node {
	config.Endpoint.Token, config.Endpoint.MaxClusterVersion = identity.Token, cmp.Or(config.Endpoint.MaxClusterVersion, base.MaxClusterVersion)
	n := &Node{Config: config, Logger: config.Logger, Identity: identity, Quarantine: quarantine, Incarnation: rand.Uint64(), failures: make(chan error, 1)}
	n.Witness.OpenDriver = config.OpenRepositoryDriver
	n.Context, n.cancel = context.WithCancel(context.Background())
	return n
}

// Stop ends the background work, and returns once it has ended.
func (n *Node) Stop() {
	n.cancel()
	n.Routines.Wait()
	n.Engine.Store(nil)
}

// Failed delivers ErrRemoved, ErrNotMember or multiraft.ErrOutdatedDisk. The node must then stop.
func (n *Node) Failed() <-chan error { return n.failures }

// SetAwaitedNodes publishes the nodes whose confirmation this node needs before it takes part in its groups.
// repositoryError is set if it needs them only because the repository is unavailable.
func (n *Node) SetAwaitedNodes(ids []base.NodeID, repositoryError string) {
	n.repositoryError.Store(repositoryError)
	n.awaitedNodes.Store(&ids)
}

// GetRepositoryError returns the repositoryError of the last SetAwaitedNodes.
func (n *Node) GetRepositoryError() string {
	repositoryError, _ := n.repositoryError.Load().(string)
	return repositoryError
}

// ListAwaitedNodes returns the ids of the last SetAwaitedNodes, or nil once the disk is confirmed.
func (n *Node) ListAwaitedNodes() []base.NodeID {
	if ids := n.awaitedNodes.Load(); ids != nil && n.IsChecking.Load() {
		return *ids
	}
	return nil
}

// UpdateIdentity changes the stored identity. It does not change n.Identity.
func (n *Node) UpdateIdentity(update func(*datadir.Identity)) error {
	n.identityMutex.Lock()
	defer n.identityMutex.Unlock()
	identity, err := n.Config.Directory.LoadIdentity()
	if err != nil {
		return err
	}
	update(&identity)
	return n.Config.Directory.SaveIdentity(identity)
}

// Fail passes err on to Failed, unless an earlier error is waiting there.
func (n *Node) Fail(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

// AdoptTopology makes a node without a topology the node id of joined. It saves nothing.
func (n *Node) AdoptTopology(joined *topology.Topology, id base.NodeID) {
	n.SetID(id)
	n.Transport.SetIdentity(joined.ClusterID, id)
	n.topologyMutex.Lock()
	defer n.topologyMutex.Unlock()
	n.storeTopology(joined)
}
