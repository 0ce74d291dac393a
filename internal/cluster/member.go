// Package cluster runs one node's part in membership and placement.
//
// The system group is a Raft group that stores the topology and the documents of other packages.
// Its leader is the Coordinator. Every node is a Member, which caches the topology, exchanges it
// with a constant number of other nodes, and makes its local replicas match it. Nothing here is on
// the read or write path. docs/membership.md describes the behaviour.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const (
	// callTimeout bounds one control call that does not wait for an event.
	callTimeout   = 2 * time.Second
	retryInterval = time.Second
)

var (
	// ErrRemoved means that an operator removed this node from the cluster.
	ErrRemoved = base.NewError("removed", "this node was removed from the cluster")
	// ErrLost means that `shard recover` has re-formed groups of the node without it.
	ErrLost = base.NewError("lost", "`shard recover` has excluded the node for good; its data directory may hold writes that the cluster lacks, so read it with `stillpoint node dump` before deleting it")
	// ErrRevoked means that a certificate belongs to a node that an operator removed.
	ErrRevoked = errors.New("`node remove` has revoked the certificate; issue one with a new key")
	// ErrNotMember means that the cluster dropped this data directory's node while it was absent.
	ErrNotMember       = errors.New("the cluster no longer has this data directory's node")
	errCallerNotMember = errors.New("the caller is not a member of the cluster")
	// ErrNotInitialized means that this node has not joined a cluster.
	ErrNotInitialized = errors.New("this server has not joined a cluster; run `stillpoint init`, or check its --join addresses")
)

// Config configures a Member.
type Config struct {
	Directory *datadir.Directory
	// Endpoint holds the advertised addresses and the zone. Open fills in its Token.
	Endpoint topology.Endpoint
	// JoinAddresses are peer addresses of other servers. They may include this one.
	JoinAddresses []string
	// ClusterID, if set, is the only cluster that the server may belong to.
	ClusterID string
	// Certificates is nil without TLS.
	Certificates *auth.Certificates
	// RebuildDelay is how long a node stays down before this node, as coordinator, rebuilds its replicas.
	RebuildDelay time.Duration
	Logger       *slog.Logger
}

// Member is one node's view of the cluster. The life cycle is Open, Listen, Join, Attach, Start, Close.
type Member struct {
	*localNode
	diskState
	joiner      *joiner
	gossiper    *gossiper
	reconciler  *reconciler
	reporter    *reporter
	addresses   *addressBook
	lease       lease
	witness     witnessClient
	reformCheck reformCheck

	coordinator      atomic.Pointer[Coordinator]
	coordinatorTasks []func(context.Context, *Coordinator)
	statusSections   map[string]StatusSection
	finalizeHandler  FinalizeHandler
}

// Open loads the identity and the cached topology. The error wraps base.ErrCorrupt if they are damaged.
func Open(config Config) (*Member, error) {
	identity, identityErr := config.Directory.LoadIdentity()
	if identityErr != nil {
		identity = datadir.Identity{Token: datadir.QuarantinedState{Path: config.Directory.GetPath("")}.ReadOwnerToken()}
	}
	if identity.IsRemoved {
		return nil, ErrRemoved
	}
	quarantine, err := config.Directory.ListQuarantine()
	if err != nil {
		return nil, err
	}
	config.Endpoint.Token, config.Endpoint.MaxClusterVersion = identity.Token, base.MaxClusterVersion
	n := &localNode{config: config, logger: config.Logger, identity: identity, quarantine: quarantine, incarnation: rand.Uint64(), failures: make(chan error, 1)}
	m := &Member{
		localNode: n, joiner: &joiner{localNode: n, openTime: time.Now()}, gossiper: &gossiper{localNode: n}, reconciler: &reconciler{localNode: n},
		reporter: &reporter{localNode: n}, statusSections: make(map[string]StatusSection),
	}
	m.addresses = &addressBook{localNode: n, claims: make(addressClaims), overrides: make(map[base.NodeID]addressOverride)}
	m.gossiper.addresses, m.reporter.addresses, n.checkSuccessor = m.addresses, m.addresses, n.checkSameCopy
	m.lease.Member, m.lease.originTime, m.reporter.lease = m, time.Now(), &m.lease
	n.links.node, n.links.links = n, make(map[base.NodeID]linkState)
	m.reporter.isSequenceReportDue = m.isSequenceReportDue
	if err = identityErr; err == nil {
		err = m.loadState()
	}
	if err := m.deferReadError(err); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return m, nil
}

func (m *Member) loadState() error {
	if err := m.inspectDirectory(); err != nil {
		return err
	}
	if err := m.loadTopology(m.config.Directory, m.identity); err != nil {
		return err
	}
	switch cached := m.GetTopology(); {
	case cached == nil:
		m.joiner.formerMembership = readFormerMembership(m.config, m.quarantine)
	case m.config.ClusterID != "" && cached.ClusterID != m.config.ClusterID:
		return fmt.Errorf("the data directory belongs to cluster %s, but --cluster is %s", cached.ClusterID, m.config.ClusterID)
	}
	return m.addresses.loadRelocation(m.diskChecker.IsCopy)
}

// Join blocks until this node belongs to a cluster, through init or through an existing member.
func (m *Member) Join(ctx context.Context) error {
	if m.readErr != nil {
		return m.reportReadError(ctx)
	}
	return m.joiner.waitUntilJoined(ctx)
}

// Listen serves the cluster's control calls on peerTransport, whose resolver must be ResolveAddress.
func (m *Member) Listen(peerTransport *transport.Transport) {
	m.transport = peerTransport
	if m.readErr != nil {
		describeMethod.Handle(peerTransport, m.refuseDescription)
		return
	}
	if current := m.GetTopology(); current != nil {
		peerTransport.SetIdentity(current.ClusterID, m.GetID())
		m.routines.Go(m.addresses.exchangeAddresses)
		m.routines.Go(m.addresses.watchForOriginals)
		m.routines.Go(m.reporter.reportAwaitedNodes)
	}
	announceMethod.Handle(peerTransport, m.joiner.handleAnnounce)
	describeMethod.Handle(peerTransport, m.joiner.handleDescribe)
	foundMethod.Handle(peerTransport, m.joiner.handleFound)
	joinMethod.Handle(peerTransport, m.handleJoin)
	pollMethod.Handle(peerTransport, m.gossiper.handlePoll)
	addressMethod.Handle(peerTransport, m.addresses.handleClaims)
	seedsMethod.Handle(peerTransport, m.addresses.handleSeeds)
	instanceMethod.Handle(peerTransport, m.addresses.handleInstance)
	pingMethod.Handle(peerTransport, func(context.Context, base.NodeID, struct{}) (struct{}, error) { return struct{}{}, nil })
	serveRelay(peerTransport, pingMethod)
	m.routines.Go(m.enforceExclusions)
	inventoryMethod.Handle(peerTransport, m.reconciler.handleInventory)
	reformMethod.Handle(peerTransport, m.reconciler.handleReform)
	m.serveDiskChecks()
	handleAsCoordinator(m, registerMethod, (*Coordinator).handleRegister)
	handleAsCoordinator(m, reportMethod, (*Coordinator).handleReport)
	handleAsCoordinator(m, storedForkMethod, (*Coordinator).handleStoredFork)
	handleAsCoordinator(m, leaseMethod, (*Coordinator).handleLease)
	handleAsCoordinator(m, suspectMethod, (*Coordinator).handleSuspect)
}

// Start begins the background work, after the host has started.
func (m *Member) Start() {
	m.registerMetrics()
	m.RunAsCoordinator(func(_ context.Context, c *Coordinator) { c.maintainFence() })
	for ring := range ringCount {
		m.routines.Go(func() { m.gossiper.followRing(uint64(ring)) })
	}
	m.routines.Go(m.reconciler.reconcileReplicas)
	HandleFromMember(m.transport, majorityMethod, m.reconciler.handleMajorityCheck)
	m.routines.Go(m.reconciler.freeQuarantineSpace)
	m.routines.Go(m.gossiper.publishLeaders)
	m.routines.Go(m.gossiper.watchReturnedLeaders)
	m.routines.Go(m.runCoordinatorTerms)
	m.routines.Go(m.reporter.sendReports)
	m.routines.Go(m.reportStoredForks)
	m.routines.Go(m.lease.renewFromCoordinator)
	m.routines.Go(m.lease.renewFromRepository)
	m.routines.Go(m.links.watchLinks)
	m.routines.Go(m.saveTopologyLazily)
}

// Close stops the background work and saves the topology.
func (m *Member) Close() error {
	m.cancel()
	m.routines.Wait()
	m.engine.Store(nil)
	if current := m.GetTopology(); current != nil && m.readErr == nil {
		return m.saveTopology(current)
	}
	return nil
}

// Failed delivers ErrRemoved, ErrNotMember or multiraft.ErrOutdatedDisk. The node must then stop.
func (m *Member) Failed() <-chan error { return m.failures }

// CheckServing returns why this node must not answer clients, or nil.
func (m *Member) CheckServing() error {
	if m.addresses.isRelocating() {
		return errRelocating
	}
	if m.lease.getRemainingTime() <= 0 && usesLeases(m.GetTopology()) {
		return errNoLease
	}
	return nil
}

// CheckReady returns nil if every replica of this node has found its leader and can take writes, so that
// its groups tolerate the stop of another node.
func (m *Member) CheckReady() error {
	if awaited := m.listAwaitedNodes(); len(awaited) > 0 {
		if repositoryError, _ := m.repositoryError.Load().(string); repositoryError != "" {
			return fmt.Errorf("this node waits for nodes %v, or the repository, to confirm that its disk is current; mount or repair the repository, or, "+
				"only if it is lost, run `stillpoint node accept-disk` on this node", awaited)
		}
		return fmt.Errorf("this node waits for nodes %v to confirm that its disk is current; start them, or, only if they are lost "+
			"and this disk was not rolled back, run `stillpoint node accept-disk` on this node", awaited)
	}
	if !m.hasFoundLeaders.Load() {
		return errors.New("some replicas of this node have not found their leader yet")
	}
	if err := m.CheckServing(); err != nil {
		return err
	}
	switch health := m.reporter.measureHealth(); {
	case health.DiskError != "":
		return fmt.Errorf("the disk of this node does not work: %s", health.DiskError)
	case health.IsDiskFull:
		return errors.New("the disk of this node is nearly full")
	}
	current := m.GetTopology()
	for _, replica := range m.host.ListReplicas() {
		if !current.HasGroup(replica.Group) {
			continue
		}
		// A group does not depend on the receiver of a move while its old voters are intact.
		switch shard := current.GetShard(replica.Group.Shard()); {
		case shard.IsArriving(replica.Replica) && !isRebuilding(current, shard):
		case replica.IsCatchingUp:
			return fmt.Errorf("the replica of %s is catching up", replica.Group)
		case replica.Group != base.SystemGroup && shard.HasTarget(m.GetID()) && !m.hasLeaderWithMajority(replica):
			return fmt.Errorf("%s has no leader with a majority", replica.Group)
		}
	}
	return nil
}

func (m *Member) hasLeaderWithMajority(replica multiraft.ReplicaStatus) bool {
	if replica.Leader != m.GetID() {
		return replica.Leader != 0 && m.host.IsPeerUp(replica.Leader)
	}
	return 2*len(slices.DeleteFunc(listNodes(replica.Voters), m.host.IsPeerUp)) < len(replica.Voters)
}
