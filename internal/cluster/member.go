// Package cluster composes one node's part in the cluster from its subpackages. Each imports only earlier ones:
//
//   - placement plans where replicas and leaders belong.
//   - system stores the topology and the documents, distributes the topology, and commits the coordinator's changes.
//   - health decides which nodes and links work.
//   - membership adds, drains and removes nodes, and moves replicas.
//   - timeline lets only one history of the cluster serve after an acceptance or a recovery.
//   - identity decides whether a process may act as the node whose data directory it has.
//   - reform re-forms groups that have lost their majority.
//   - incarnation decides whether the cluster or a clone of it may change the repository.
//   - lease stops nodes that have missed a restore or a recovery.
//   - reconcile makes the local replicas match the topology.
//
// docs/membership.md describes the behaviour.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/incarnation"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/reconcile"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// Member is one node's view of the cluster. The life cycle is Open, Listen, Join, Attach, Start, Close.
type Member struct {
	*system.Node
	gossiper   *system.Gossiper
	prober     *health.Prober
	reporter   *health.Reporter
	joiner     *membership.Joiner
	timelines  *timeline.Keeper
	guard      *identity.Guard
	reformer   *reform.Service
	lease      *lease.Holder
	reconciler *reconcile.Reconciler
	// readErr is set by deferReadError.
	readErr error

	coordinator      atomic.Pointer[Coordinator]
	coordinatorTasks []func(context.Context, *Coordinator)
	statusSections   map[string]StatusSection
	finalizeHandler  FinalizeHandler
}

// newMember connects the parts of node.
func newMember(node *system.Node) *Member {
	m := &Member{Node: node, prober: health.NewProber(node), statusSections: make(map[string]StatusSection)}
	node.ChooseRelay, node.TrackLink = m.prober.FindRelay, m.prober.TrackLink
	m.timelines = timeline.NewKeeper(node, lease.ReformedFenceDuration)
	m.guard = identity.NewGuard(node, m.timelines)
	m.joiner = membership.NewJoiner(node, m.prober)
	m.joiner.VerifyAddress = m.guard.VerifyAddress
	m.lease = lease.NewHolder(node, m.prober, m.timelines)
	m.lease.WriteLastRecord = m.guard.WriteLastRecord
	m.reporter = health.NewReporter(m.prober, m.joiner.RegisterAgain, m.lease.RenewIfExpired)
	m.gossiper = &system.Gossiper{Node: node, ReportSuspect: m.prober.ReportSuspect, CheckRefusal: m.guard.CheckRefusal}
	m.gossiper.VisitRing = membership.NewInviter(m.gossiper).SendDueInvitations
	m.reconciler = &reconcile.Reconciler{Node: node, CheckMembership: m.guard.CheckMembership}
	m.reformer = &reform.Service{Node: node, Prober: m.prober, Timelines: m.timelines, CheckInviter: m.joiner.CheckInviter, ListLocalLogs: m.reconciler.ListLogs}
	m.reformer.HasAbandonedHistory = m.guard.HasAbandonedHistory
	return m
}

// Open loads the identity and the cached topology. The error wraps base.ErrCorrupt if they are damaged.
func Open(config system.Config) (*Member, error) {
	stored, identityErr := config.Directory.LoadIdentity()
	if identityErr != nil {
		stored.Token = cmp.Or(stored.Token, datadir.QuarantinedState{Path: config.Directory.GetPath("")}.ReadOwnerToken())
	}
	if err := identity.CheckName(config, stored); err != nil {
		return nil, err
	}
	if identityErr != nil {
		stored = datadir.Identity{Token: stored.Token}
	}
	if stored.IsRemoved {
		return nil, system.ErrRemoved
	}
	quarantine, err := config.Directory.ListQuarantine()
	if err != nil {
		return nil, err
	}
	m := newMember(system.NewNode(config, stored, quarantine))
	if err = identityErr; err == nil {
		err = m.guard.LoadState()
	}
	if err := m.deferReadError(err); err != nil {
		return nil, err
	}
	return m, nil
}

// A node that cannot read its identity or its topology may be rebuilt only if no group needs it, because the error may
// pass. So Open succeeds, and Join fails once it has learned enough for WaitUntilRedundant. Neither changes the state.

// deferReadError returns err unless it stems from a failed read, which Join then reports.
func (m *Member) deferReadError(err error) error {
	if !errors.Is(err, syscall.EIO) || m.Identity.Token == "" {
		return err
	}
	m.readErr = fmt.Errorf("%w: %w", err, base.ErrCorrupt)
	m.ResetTopology(nil)
	m.IsChecking.Store(true)
	return nil
}

// Listen serves the cluster's control calls on peers, which must use ResolveAddress and CheckPeer.
func (m *Member) Listen(peers *transport.Transport) {
	m.Transport = peers
	if m.readErr != nil {
		m.joiner.ListenAsUnreadable(m.readErr)
		return
	}
	if current := m.GetTopology(); current != nil {
		peers.SetIdentity(current.ClusterID, m.GetID())
		m.Routines.Go(m.reporter.ReportAwaitedNodes)
	}
	m.joiner.Listen()
	m.gossiper.Listen()
	m.timelines.Listen(selectTermPart(m, func(c *Coordinator) *timeline.Term { return c.timelineTerm }))
	m.guard.Listen()
	health.Listen(m.Node, selectTermPart(m, func(c *Coordinator) *health.Monitor { return c.Monitor }))
	m.reformer.Listen()
	incarnation.Listen(m.Node)
	membership.Listen(peers, selectTermPart(m, func(c *Coordinator) *membership.Controller { return c.controller }))
	lease.Listen(peers, selectTermPart(m, func(c *Coordinator) *lease.Grantor { return c.Grantor }))
}

// Join blocks until this node belongs to a cluster, through init or through an existing member.
func (m *Member) Join(ctx context.Context) error {
	if m.readErr != nil {
		m.joiner.BorrowTopology(ctx)
		return m.readErr
	}
	return m.joiner.WaitUntilJoined(ctx)
}

// Attach connects the opened storage, before host starts. It blocks and fails as identity.Guard.CheckDisk does.
func (m *Member) Attach(ctx context.Context, host *multiraft.Host, engine *storage.Engine) error {
	m.Host = host
	m.Engine.Store(engine)
	err := m.guard.CheckDisk(ctx)
	if current := m.GetTopology(); err == nil && current != nil {
		m.reconciler.SuspendUnlistedReplicas(current)
	}
	return err
}

// Start begins the background work, after the host has started.
func (m *Member) Start() {
	m.registerMetrics()
	m.gossiper.Start()
	m.reconciler.Start()
	m.lease.Start()
	m.Routines.Go(m.guard.FinishAcceptance)
	m.Routines.Go(func() { incarnation.FollowOwnership(m.Node) })
	m.Routines.Go(m.prober.WatchLinks)
	m.Routines.Go(m.prober.WatchReturnedLeaders)
	m.Routines.Go(func() { m.RunCoordinatorTerms(m.beginTerm) })
	m.Routines.Go(func() {
		if m.joiner.RegisterSelf() {
			m.reporter.SendReports()
		}
	})
}

// Close stops the background work and saves the topology.
func (m *Member) Close() error {
	m.Stop()
	if m.GetTopology() != nil && m.readErr == nil {
		return m.SaveTopology()
	}
	return nil
}
