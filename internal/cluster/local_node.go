package cluster

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// localNode is the state that all parts of a Member share.
type localNode struct {
	topologyStore
	config     Config
	logger     *slog.Logger
	identity   datadir.Identity
	quarantine []datadir.QuarantinedState
	// incarnation identifies this process, for cursors that do not survive a restart.
	incarnation uint64
	// isChecking is set until the disk has passed its checks. Meanwhile the topology is not gossiped.
	isChecking atomic.Bool
	// isRegistered is set once a coordinator has accepted this process.
	isRegistered atomic.Bool
	// hasFoundLeaders is set once each local replica has known a leader.
	hasFoundLeaders atomic.Bool
	// awaitedNodes holds the argument of the last SetAwaitedNodes.
	awaitedNodes atomic.Pointer[[]base.NodeID]
	// repositoryError holds the string of the last ReportAwaited.
	repositoryError atomic.Value
	// unlistedInviter holds the result of the last recordInviter that had one.
	unlistedInviter atomic.Pointer[unlistedInviter]
	// separatedNodes holds a separatedNode for each base.NodeID.
	separatedNodes sync.Map
	// seedRefusal holds the error with which a server at a --join address has reported this node's removal.
	seedRefusal atomic.Pointer[error]
	// identityMutex serializes updateIdentity.
	identityMutex sync.Mutex

	transport *transport.Transport
	links     linkMonitor
	// host and engine are nil until Attach, which sets engine last.
	host   *multiraft.Host
	engine atomic.Pointer[storage.Engine]

	ctx      context.Context
	cancel   context.CancelFunc
	routines sync.WaitGroup
	failures chan error
}

// SetAwaitedNodes publishes the nodes whose confirmation this node needs before it takes part in its groups.
func (n *localNode) SetAwaitedNodes(ids []base.NodeID) { n.awaitedNodes.Store(&ids) }

func (n *localNode) listAwaitedNodes() []base.NodeID {
	if ids := n.awaitedNodes.Load(); ids != nil && n.isChecking.Load() {
		return *ids
	}
	return nil
}

// updateIdentity changes the stored identity. The field identity keeps its value from Open.
func (n *localNode) updateIdentity(update func(*datadir.Identity)) error {
	n.identityMutex.Lock()
	defer n.identityMutex.Unlock()
	identity, err := n.config.Directory.LoadIdentity()
	if err != nil {
		return err
	}
	update(&identity)
	return n.config.Directory.SaveIdentity(identity)
}

func (n *localNode) fail(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

func (n *localNode) describeServer(ctx context.Context, address string, request describeRequest) (description, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return describeMethod.CallAddress(ctx, n.transport, address, request)
}
