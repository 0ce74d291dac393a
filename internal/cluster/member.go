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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const (
	// callTimeout bounds one control call that does not wait for an event.
	callTimeout   = 2 * time.Second
	retryInterval = time.Second
)

var (
	// ErrRemoved means that an operator removed this node from the cluster.
	ErrRemoved = errors.New("this node was removed from the cluster; delete its data directory to join as a new node")
	// ErrNotMember means that the cluster dropped this data directory's node while it was absent.
	ErrNotMember = errors.New("the cluster no longer has this data directory's node")
	// ErrNotInitialized means that this node has not joined a cluster.
	ErrNotInitialized = errors.New("this server has not joined a cluster; run `stillpoint init`, or check its --join addresses")
)

// Host is the part of *multiraft.Host that this package uses.
type Host interface {
	Propose(proposals ...*multiraft.Proposal)
	ConfirmTerm(group base.GroupID, term uint64) error
	GetStatus(group base.GroupID) (multiraft.ReplicaStatus, bool)
	ListReplicas() []multiraft.ReplicaStatus
	Changes() <-chan struct{}
	CreateReplica(group base.GroupID, replica base.ReplicaID, initialVoters []base.ReplicaID) error
	RemoveReplica(group base.GroupID, replica base.ReplicaID) error
	SetTarget(group base.GroupID, target multiraft.Target)
	GetLogSequence() uint64
	CheckLogSequence(seen uint64) error
	GetSeenSequence(node base.NodeID) uint64
	ListLastCommitted() []multiraft.EntryID
	FindNearestCommitted(entries []multiraft.EntryID) []multiraft.EntryID
	CheckCommitted(entries []multiraft.EntryID, isPeerRolledBack bool) error
}

// Config configures a Member.
type Config struct {
	Directory *datadir.Directory
	// Endpoint holds the advertised addresses and the zone. Open fills in its Token.
	Endpoint topology.Endpoint
	// JoinAddresses are peer addresses of other servers. They may include this one.
	JoinAddresses []string
	// RebuildDelay is how long a node stays down before this node, as coordinator, rebuilds its replicas.
	RebuildDelay time.Duration
	Logger       *slog.Logger
}

// Member is one node's view of the cluster. The life cycle is Open, Listen, Join, Attach, Start, Close.
type Member struct {
	config     Config
	logger     *slog.Logger
	identity   datadir.Identity
	quarantine []datadir.QuarantinedState
	// incarnation identifies this process, for cursors that do not survive a restart.
	incarnation uint64
	openTime    time.Time
	// isCopy is set if the data directory was a copy at Open.
	isCopy bool
	// isChecking is set until the disk has passed its checks. Meanwhile the topology is not gossiped.
	isChecking atomic.Bool
	// identityMutex serializes updateIdentity.
	identityMutex sync.Mutex

	transport *transport.Transport
	host      Host
	// engine is nil until Attach.
	engine atomic.Pointer[storage.Engine]

	ctx      context.Context
	cancel   context.CancelFunc
	routines sync.WaitGroup
	failures chan error

	id       atomic.Uint32
	topology atomic.Pointer[topology.Topology]
	// topologyMutex serializes changes of topology.
	topologyMutex sync.Mutex
	changes       syncutil.Notifier
	// saveMutex guards savedTopology and the cache file.
	saveMutex     sync.Mutex
	savedTopology *topology.Topology

	joinReply        compressionCache
	discovery        discovery
	coordinator      atomic.Pointer[Coordinator]
	coordinatorTasks []func(context.Context, *Coordinator)
	statusSections   map[string]StatusSection
	isReady          atomic.Bool
}

// Open loads the identity and the cached topology. The error wraps base.ErrCorrupt if they are damaged.
func Open(config Config) (*Member, error) {
	identity, err := config.Directory.LoadIdentity()
	if err != nil {
		return nil, err
	}
	if identity.IsRemoved {
		return nil, ErrRemoved
	}
	if identity.Divergence != "" {
		return nil, describeDivergence(identity.Divergence)
	}
	config.Endpoint.Token = identity.Token
	m := &Member{config: config, logger: config.Logger, identity: identity, incarnation: rand.Uint64(), failures: make(chan error, 1)}
	m.statusSections = make(map[string]StatusSection)
	if m.quarantine, err = config.Directory.ListQuarantine(); err != nil {
		return nil, err
	}
	if err := m.loadTopology(); err != nil {
		return nil, err
	}
	if m.isCopy, err = config.Directory.IsCopy(); err == nil && !m.isCopy {
		err = config.Directory.MarkAsOriginal()
	}
	if err != nil {
		return nil, fmt.Errorf("check the origin of the data directory: %w", err)
	}
	m.openTime = time.Now()
	m.isChecking.Store(identity.ClusterID != "")
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m, nil
}

// Listen serves the cluster's control calls on peerTransport, whose resolver must be ResolveAddress.
func (m *Member) Listen(peerTransport *transport.Transport) {
	m.transport = peerTransport
	if current := m.GetTopology(); current != nil {
		peerTransport.SetIdentity(current.ClusterID, m.GetID())
	}
	announceMethod.Handle(peerTransport, m.handleAnnounce)
	describeMethod.Handle(peerTransport, m.handleDescribe)
	foundMethod.Handle(peerTransport, m.handleFound)
	joinMethod.Handle(peerTransport, m.handleJoin)
	pollMethod.Handle(peerTransport, m.handlePoll)
	diskCheckMethod.Handle(peerTransport, m.handleDiskCheck)
	handleAsCoordinator(m, registerMethod, (*Coordinator).handleRegister)
	handleAsCoordinator(m, reportMethod, (*Coordinator).handleReport)
	handleAsCoordinator(m, suspectMethod, (*Coordinator).handleSuspect)
}

// Attach connects the opened storage, before host starts. It returns multiraft.ErrOutdatedDisk if
// another node has seen log writes that the disk lacks, multiraft.ErrDiverged if one has committed
// other entries, and ErrRemoved or ErrNotMember if one no longer lists the node. If the data
// directory is a copy, it blocks until all nodes that could object have answered.
func (m *Member) Attach(ctx context.Context, host Host, engine *storage.Engine) error {
	m.host = host
	m.engine.Store(engine)
	if m.identity.ClusterID == "" {
		if err := m.updateIdentity(func(identity *datadir.Identity) { identity.ClusterID = m.GetTopology().ClusterID }); err != nil {
			return err
		}
		// Before the first coordinator nothing is recorded, and all nodes would ask at once.
		if _, term := m.GetTopology().GetCoordinator(); term == 0 && !m.isCopy {
			return nil
		}
	}
	err := m.checkDisk(ctx)
	m.isChecking.Store(err != nil)
	return err
}

// updateIdentity changes the stored identity. The field identity keeps its value from Open.
func (m *Member) updateIdentity(update func(*datadir.Identity)) error {
	m.identityMutex.Lock()
	defer m.identityMutex.Unlock()
	identity, err := m.config.Directory.LoadIdentity()
	if err != nil {
		return err
	}
	update(&identity)
	return m.config.Directory.SaveIdentity(identity)
}

// RecordDivergence makes every later Open fail, so that the state is neither used nor erased. cause
// wraps multiraft.ErrDiverged. It returns the error for the operator.
func (m *Member) RecordDivergence(cause error) error {
	evidence, _, _ := strings.Cut(cause.Error(), "\n")
	return errors.Join(describeDivergence(evidence), m.updateIdentity(func(identity *datadir.Identity) { identity.Divergence = evidence }))
}

func describeDivergence(evidence string) error {
	return fmt.Errorf("%s; keep this data directory, which may hold the only copy of those writes, and follow \"Diverged node\" in docs/runbook.md", evidence)
}

// Start begins the background work, after the host has started.
func (m *Member) Start() {
	m.registerMetrics()
	for ring := range ringCount {
		m.routines.Go(func() { m.followRing(uint64(ring)) })
	}
	m.routines.Go(m.reconcileReplicas)
	m.routines.Go(m.publishLeaders)
	m.routines.Go(m.runCoordinatorTerms)
	m.routines.Go(m.sendReports)
	m.routines.Go(m.saveTopologyLazily)
}

// Close stops the background work and saves the topology.
func (m *Member) Close() error {
	m.cancel()
	m.routines.Wait()
	m.engine.Store(nil)
	if current := m.GetTopology(); current != nil {
		return m.saveTopology(current)
	}
	return nil
}

// Failed delivers ErrRemoved, ErrNotMember or multiraft.ErrOutdatedDisk. The node must then stop.
func (m *Member) Failed() <-chan error { return m.failures }

func (m *Member) fail(err error) {
	select {
	case m.failures <- err:
	default:
	}
}

// GetID returns this node's id, or 0 before it has joined.
func (m *Member) GetID() base.NodeID { return base.NodeID(m.id.Load()) }

// GetTopology returns the latest known topology without locking. It is nil before the node has joined.
func (m *Member) GetTopology() *topology.Topology { return m.topology.Load() }

// Changes returns a channel that is closed when GetTopology next changes. Call it before GetTopology.
func (m *Member) Changes() <-chan struct{} { return m.changes.Changes() }

// IsReady reports whether each local replica has known a leader at some time since Start.
func (m *Member) IsReady() bool { return m.isReady.Load() }

// ResolveAddress returns the peer address of id, or "" if it is unknown.
func (m *Member) ResolveAddress(id base.NodeID) string {
	if current := m.GetTopology(); current != nil {
		if node := current.GetNode(id); node != nil {
			return node.PeerAddress
		}
	}
	return ""
}

// mergeTopology applies an encoded delta and encoded leader reports, either of which may be empty.
func (m *Member) mergeTopology(delta, leaders []byte) error {
	reports, err := topology.DecodeLeaders(leaders)
	if err != nil {
		return err
	}
	m.topologyMutex.Lock()
	defer m.topologyMutex.Unlock()
	next := m.GetTopology()
	if len(delta) > 0 {
		if next, err = next.ApplyDelta(delta); err != nil {
			return err
		}
	}
	m.storeTopology(next.MergeLeaders(reports))
	return nil
}

// storeTopology publishes next. The caller holds topologyMutex.
func (m *Member) storeTopology(next *topology.Topology) {
	if m.topology.Swap(next) != next {
		m.changes.Notify()
	}
}
