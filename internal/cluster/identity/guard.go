package identity

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

// Guard knows the origin of the data directory, and the addresses of nodes that have moved since the topology recorded them.
type Guard struct {
	*system.Node
	prober      *health.Prober
	diskChecker *rollback.Checker
	// formerMembership is set only for a server that has not joined.
	formerMembership formerMembership
	// separatedNodes holds a separatedNode for each base.NodeID.
	separatedNodes sync.Map
	// seedRefusal holds the error with which a server at a --join address has reported this node's removal.
	seedRefusal atomic.Pointer[error]

	mutex sync.Mutex
	// claims holds what callers said about themselves. overrides holds what this node has verified.
	claims    addressClaims
	overrides map[base.NodeID]addressOverride
	// relocation is set while this node is relocating. relocationMutex serializes endRelocation.
	relocation      atomic.Pointer[pendingRelocation]
	relocationMutex sync.Mutex
	// formerTopology and startEvidence describe the start of a process that began as relocating.
	formerTopology *topology.Topology
	startEvidence  startEvidence
	// isOriginalRunning is set once this process has found the original of this node, or of another in its cluster.
	isOriginalRunning atomic.Bool
	// formerSeeds is the result of listRegisteredSeeds at the start of this process.
	formerSeeds []string
	// hasNewDirectory is set if the files were copied to a new directory after the last process that reached a coordinator.
	hasNewDirectory bool
	instanceWarning rate.Sometimes
}

// Handshake is what the peer transport asks before it accepts or makes a connection.
type Handshake interface {
	ResolveAddress(id base.NodeID) string
	GetPeerAddress() string
	GetForkID() uint64
	MayBeCopy() bool
	CheckPeer(node base.NodeID, certificate *x509.Certificate) error
	CheckCaller(node base.NodeID, address string, forkID uint64) error
	CheckCallee(node base.NodeID, forkID uint64) error
}

// NewGuard returns the Guard of node, and lets it check each topology that node receives.
func NewGuard(node *system.Node, prober *health.Prober) *Guard {
	g := &Guard{Node: node, prober: prober, claims: make(addressClaims), overrides: make(map[base.NodeID]addressOverride)}
	node.CheckSuccessor = g.checkSameCopy
	// A fork is durable before it is reported, because the cluster then refuses a disk that lacks it.
	node.MustSave = func(previous, next *topology.Topology) bool {
		return !bytes.Equal(next.Documents[relocationKey], previous.Documents[relocationKey])
	}
	return g
}

// LoadState inspects the data directory and loads the cached topology.
func (g *Guard) LoadState() error {
	if err := g.inspectDirectory(); err != nil {
		return err
	}
	if err := g.LoadTopology(g.Config.Directory, g.Identity); err != nil {
		return err
	}
	switch cached := g.GetTopology(); {
	case cached == nil:
		g.formerMembership = readFormerMembership(g.Config, g.Quarantine)
	case g.Config.ClusterID != "" && cached.ClusterID != g.Config.ClusterID:
		return fmt.Errorf("the data directory belongs to cluster %s, but --cluster is %s", cached.ClusterID, g.Config.ClusterID)
	}
	return g.loadRelocation(g.diskChecker.IsCopy)
}

// Listen serves this package's calls, and starts the work that precedes CheckDisk. getTerm returns nil unless this node is the coordinator.
func (g *Guard) Listen(getTerm func() *system.Coordinator) {
	if g.GetTopology() != nil {
		g.Routines.Go(g.exchangeAddresses)
		g.Routines.Go(g.watchForOriginals)
	}
	addressMethod.Handle(g.Transport, g.handleClaims)
	seedsMethod.Handle(g.Transport, g.handleSeeds)
	instanceMethod.Handle(g.Transport, g.handleInstance)
	g.Routines.Go(g.enforceExclusions)
	g.diskChecker.Listen(g.Transport)
	system.HandleAsCoordinator(g.Transport, getTerm, storedForkMethod, handleStoredFork)
}

// Start begins the work that follows the start of the host.
func (g *Guard) Start() { g.Routines.Go(g.reportStoredForks) }

// CheckSettled implements membership.InstanceChecker.
func (g *Guard) CheckSettled() error {
	if g.isRelocating() {
		return errRelocating
	}
	return nil
}

// CheckMemberInstance implements membership.InstanceChecker.
func (g *Guard) CheckMemberInstance(ctx context.Context, address string) error {
	_, err := g.checkInstance(ctx, address)
	return err
}

// AllowsInvitation implements membership.InstanceChecker.
func (g *Guard) AllowsInvitation(inviterAddress string, inviterSeeds []string) bool {
	return g.formerMembership.allowsInvitation(g.Config, inviterAddress, inviterSeeds)
}
