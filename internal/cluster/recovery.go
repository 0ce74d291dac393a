package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// absenceTimeout is how long a node must be silent before a recovery plans without it.
const absenceTimeout = txn.AbandonmentTimeout + time.Second

// PendingRecoveryKey names a document that exists from the re-forming of shards until they have decided
// their pending transactions.
const PendingRecoveryKey = "recovery/pending"

// WritePauseKey names the document, in every node's topology, that exists while writes are paused.
const WritePauseKey = SharedPrefix + "write-pause"

// ErrRestoreRunning refuses to re-form shards during a restore. Their states may lack its fence, so they
// would acknowledge writes that the restore then discards.
var ErrRestoreRunning = admin.Errorf(admin.ErrConflict, "a restore is running; wait until it has ended, or run `stillpoint restore cancel`, and then run the command again")

// adoptedTermKey names a document with the RecoveryTerm of the system group at the last MarkSettingsAsAdopted.
const adoptedTermKey = "recovery/adopted"

// IsRecovering reports whether PendingRecoveryKey may exist, or MayLackSettings holds.
func (c *Coordinator) IsRecovering() bool {
	_, isFound, err := c.member.readDocument(PendingRecoveryKey)
	return isFound || err != nil || c.MayLackSettings()
}

func (c *Coordinator) formatRecoveryTerm() string {
	return strconv.FormatUint(c.GetTopology().GetShard(topology.SystemShard).RecoveryTerm, 10)
}

// MayLackSettings reports whether the system group has been re-formed since the last MarkSettingsAsAdopted.
func (c *Coordinator) MayLackSettings() bool {
	document, _, err := c.member.readDocument(adoptedTermKey)
	return err != nil || cmp.Or(string(document.Value), "0") != c.formatRecoveryTerm()
}

// MarkSettingsAsAdopted records that the system group has taken over the settings in the repository.
func (c *Coordinator) MarkSettingsAsAdopted() error {
	return c.Update(Update{Puts: []Put{{Key: adoptedTermKey, Value: []byte(c.formatRecoveryTerm())}}})
}

var (
	inventoryMethod = transport.Method[uint64, inventory]{Name: "cluster.inventory"}
	reformMethod    = transport.Method[reformRequest, struct{}]{Name: "cluster.reform"}
)

// inventory answers a call with the caller's topology version.
type inventory struct {
	Delta []byte
	Logs  []ReplicaLog
	// IsStarting is set while the node takes part in no group, possibly because it awaits AwaitedNodes.
	IsStarting   bool
	AwaitedNodes []base.NodeID
	// RepositoryError is set if it awaits them only because the repository is unavailable.
	RepositoryError string `json:",omitempty"`
}

// reformRequest asks the best surviving voter to re-form the system group.
type reformRequest struct {
	// Topology is the encoded topology that Plan was made for.
	Topology []byte
	Plan     RecoveryPlan
}

// unlistedInviter is a running member that this node's topology lacks, or has at another address.
type unlistedInviter struct {
	node           base.NodeID
	address        string
	invitationTime time.Time
}

func (i *unlistedInviter) isUnlistedIn(current *topology.Topology) bool {
	node := current.GetNode(i.node)
	return i.node > current.LastNodeID || node != nil && node.PeerAddress != i.address
}

// recordInviter takes the caller of a describeRequest to this member. A node whose known peers are all
// lost hears of the rest of its cluster in no other way.
func (n *localNode) recordInviter(node base.NodeID, address string) {
	if inviter := (&unlistedInviter{node, address, time.Now()}); address != "" && inviter.isUnlistedIn(n.GetTopology()) {
		n.unlistedInviter.Store(inviter)
	}
}

// checkInviter fails if a plan for current would leave out a running member, and so could re-form groups
// that have a majority.
func (n *localNode) checkInviter(ctx context.Context, current *topology.Topology) error {
	inviter := n.unlistedInviter.Load()
	if inviter == nil || !inviter.isUnlistedIn(current) || time.Since(inviter.invitationTime) > invitationLifetime {
		return nil
	}
	if current.GetNode(inviter.node) != nil {
		if isDirect, isIndirect := n.links.probeNode(ctx, inviter.node, callTimeout, callTimeout); isDirect || isIndirect {
			return nil
		}
	}
	return newInvalidRequestError("node %d has an outdated topology, which lacks the running node %d at the peer address %s; give --admin only the address of node %[2]d",
		n.GetID(), inviter.node, inviter.address)
}

func (r *reconciler) handleInventory(ctx context.Context, from base.NodeID, knownVersion uint64) (inventory, error) {
	current := r.GetTopology()
	if from == 0 || current == nil {
		return inventory{}, errCallerNotMember
	}
	if r.engine.Load() == nil || r.isChecking.Load() {
		repositoryError, _ := r.repositoryError.Load().(string)
		return inventory{IsStarting: true, AwaitedNodes: r.listAwaitedNodes(), RepositoryError: repositoryError}, nil
	}
	if knownVersion <= current.Version {
		if err := r.checkInviter(ctx, current); err != nil {
			return inventory{}, err
		}
	}
	if err := r.checkSeparatedNodes(ctx, current); err != nil {
		return inventory{}, err
	}
	result := inventory{Delta: current.EncodeDelta(knownVersion)}
	for _, replica := range r.host.ListReplicas() {
		if description, exists := r.host.DescribeLog(replica.Group); exists {
			description.IsProposer = description.IsProposer && current.ClusterVersion >= base.ClusterVersion3
			result.Logs = append(result.Logs, NewReplicaLog(replica, description))
		}
	}
	for group, hasFailed := range r.loading.Range {
		result.Logs = append(result.Logs, ReplicaLog{Group: group.(base.GroupID), IsActive: !hasFailed.(bool)})
	}
	saved, err := r.findSavedSystemState()
	if saved != nil {
		result.Logs = append(result.Logs, saved.describeLog(current.GetShard(topology.SystemShard)))
	}
	return result, err
}

// CollectLogs returns the replicas of each node that responds, and merges those nodes' topologies. It
// needs no coordinator.
func (m *Member) CollectLogs(ctx context.Context) (map[base.NodeID][]ReplicaLog, error) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	var present []base.NodeID
	current := m.GetTopology()
	refusals := make([]error, len(current.Nodes))
	for index, node := range current.Nodes {
		probes.Go(func() { refusals[index] = m.checkNodeStopped(ctx, node, m.ResolveAddress(node.ID)) })
		probes.Go(func() {
			for deadline := time.Now().Add(absenceTimeout); node.Mode != topology.ModeLost && time.Now().Before(deadline); {
				if isDirect, isIndirect := m.links.probeNode(ctx, node.ID, callTimeout, callTimeout); isDirect || isIndirect {
					mutex.Lock()
					defer mutex.Unlock()
					present = append(present, node.ID)
					return
				}
				if syncutil.Sleep(ctx, linkCheckInterval) != nil {
					return
				}
			}
		})
	}
	probes.Wait()
	for index, node := range current.Nodes {
		if refusals[index] != nil && !slices.Contains(present, node.ID) {
			return nil, refusals[index]
		}
	}
	logs := make(map[base.NodeID][]ReplicaLog)
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, node := range present {
		calls.Go(func() error {
			result, err := inventoryMethod.Call(ctx, m.transport, node, current.Version)
			switch {
			case errors.Is(err, ErrInvalidRequest):
				return err
			case err != nil:
				return fmt.Errorf("node %d is running, but does not list its replicas: %w", node, err)
			case result.RepositoryError != "":
				return newInvalidRequestError("node %d needs the repository to confirm its disk (%s); mount or repair the repository, or, "+
					"only if it is lost, run `stillpoint node accept-disk` on that node", node, result.RepositoryError)
			case len(result.AwaitedNodes) > 0:
				return newInvalidRequestError("node %d waits for nodes %v to confirm its disk; if they are lost, run `stillpoint node accept-disk` on it first", node, result.AwaitedNodes)
			case result.IsStarting:
				return admin.Errorf(admin.ErrUnavailable, "node %d is starting", node)
			}
			mutex.Lock()
			defer mutex.Unlock()
			logs[node] = result.Logs
			return m.mergeTopology(result.Delta, nil)
		})
	}
	if err := cmp.Or(calls.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	for _, node := range m.GetTopology().Nodes {
		if probed := current.GetNode(node.ID); probed == nil || probed.PeerAddress != node.PeerAddress {
			return nil, admin.Errorf(admin.ErrUnavailable, "node %d has joined or moved", node.ID)
		}
	}
	return logs, nil
}

// ReformSystemGroup carries out the result of RecoveryPlan.SelectSystemGroup, which was made for current.
func (m *Member) ReformSystemGroup(ctx context.Context, current *topology.Topology, plan RecoveryPlan) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	_, err := reformMethod.Call(ctx, m.transport, plan.Shards[0].Node, reformRequest{current.EncodeDelta(0), plan})
	return err
}

// handleReform writes a topology that no system group has committed. That write is the only commit point:
// the reconciler then re-forms the group, and its first coordinator stores the topology in it.
func (r *reconciler) handleReform(_ context.Context, from base.NodeID, request reformRequest) (struct{}, error) {
	planned, err := topology.Decode(request.Topology)
	if from == 0 || err != nil {
		return struct{}{}, cmp.Or(err, errCallerNotMember)
	}
	editor := planned.Edit()
	request.Plan.EditTopology(editor)
	excludeUnknownNodes(editor)
	r.topologyMutex.Lock()
	defer r.topologyMutex.Unlock()
	if status, _ := r.host.GetStatus(base.SystemGroup); status.Leader != 0 || r.GetTopology().Version > planned.Version {
		return struct{}{}, errors.New("the system group has changed since the recovery was planned")
	}
	next, err := r.GetTopology().ApplyDelta(editor.EncodeDelta(0))
	if err == nil {
		err = r.saveTopology(next)
	}
	if err == nil {
		r.logger.Warn("re-forming the system group from this node's replica", "lost_nodes", request.Plan.LostNodes)
		r.storeTopology(next)
	}
	return struct{}{}, err
}
