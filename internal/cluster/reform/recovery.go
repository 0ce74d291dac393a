package reform

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// absenceTimeout is how long a node must be silent before a recovery plans without it.
const absenceTimeout = txn.AbandonmentTimeout + time.Second

const absenceProbeInterval = 500 * time.Millisecond

// deadLinkTimeout exceeds the time in which the health.Prober finds a tracked link dead.
const deadLinkTimeout = 6 * time.Second

// Service is one node's part in the re-forming of groups.
type Service struct {
	*system.Node
	Prober    *health.Prober
	Timelines *timeline.Keeper
	// CheckInviter fails if current lacks a running member that has invited this node.
	CheckInviter func(ctx context.Context, current *topology.Topology) error
	// ListLocalLogs describes the replicas of this node.
	ListLocalLogs func(current *topology.Topology) ([]ReplicaLog, error)
	// HasAbandonedHistory reports whether an operator has given up a later state of this node's disk.
	HasAbandonedHistory func() bool
}

// Listen serves this package's calls.
func (s *Service) Listen() {
	inventoryMethod.Handle(s.Transport, s.handleInventory)
	reformMethod.Handle(s.Transport, s.handleReform)
	system.ServeRelay(s.Transport, inventoryMethod)
	system.ServeRelay(s.Transport, reformMethod)
}

// Records reads and writes the documents about recoveries during one coordinator term.
type Records struct{ *system.Coordinator }

// PendingRecoveryKey names a document that exists from the re-forming of shards until they have decided
// their pending transactions.
const PendingRecoveryKey = "recovery/pending"

// ErrRestoreRunning refuses to re-form shards during a restore. Their states may lack its fence, so they
// would acknowledge writes that the restore then discards.
var ErrRestoreRunning = admin.Errorf(admin.ErrConflict, "a restore is running; wait until it has ended, or run `stillpoint restore cancel`, and then run the command again")

// adoptedTermKey names a document with the RecoveryTerm of the system group at the last MarkSettingsAsAdopted.
const adoptedTermKey = "recovery/adopted"

// IsRecovering reports whether PendingRecoveryKey may exist, or MayLackSettings holds.
func (r *Records) IsRecovering() bool {
	_, isFound, err := r.Node.ReadDocument(PendingRecoveryKey)
	return isFound || err != nil || r.MayLackSettings()
}

func (r *Records) formatRecoveryTerm() string {
	return strconv.FormatUint(r.GetTopology().GetShard(topology.SystemShard).RecoveryTerm, 10)
}

// MayLackSettings reports whether the system group has been re-formed since the last MarkSettingsAsAdopted.
func (r *Records) MayLackSettings() bool {
	document, _, err := r.Node.ReadDocument(adoptedTermKey)
	return err != nil || cmp.Or(string(document.Value), "0") != r.formatRecoveryTerm()
}

// MarkSettingsAsAdopted records that the system group has taken over the settings in the repository.
func (r *Records) MarkSettingsAsAdopted() error {
	return r.Update(system.Update{Puts: []system.Put{{Key: adoptedTermKey, Value: []byte(r.formatRecoveryTerm())}}})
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
	// MayTakeIncarnation lets the re-formed group fence the lost nodes, even if they renew the incarnation meanwhile.
	MayTakeIncarnation bool `json:",omitempty"`
}

// newReformRequest leaves out the fields that the release of the node of plan would reject.
func newReformRequest(current *topology.Topology, plan RecoveryPlan, hasHeldIncarnation bool) reformRequest {
	receiver := current.GetNode(plan.Shards[0].Node)
	return reformRequest{current.EncodeDelta(0), plan, hasHeldIncarnation && receiver != nil && receiver.MaxClusterVersion.Supports(base.FeatureIncarnations)}
}

func (s *Service) handleInventory(ctx context.Context, from base.NodeID, knownVersion uint64) (inventory, error) {
	current := s.GetTopology()
	if from == 0 || current == nil {
		return inventory{}, system.ErrCallerNotMember
	}
	if s.Engine.Load() == nil || s.IsChecking.Load() {
		return inventory{IsStarting: true, AwaitedNodes: s.ListAwaitedNodes(), RepositoryError: s.GetRepositoryError()}, nil
	}
	if knownVersion <= current.Version {
		if err := s.CheckInviter(ctx, current); err != nil {
			return inventory{}, err
		}
	}
	logs, err := s.ListLocalLogs(current)
	if current.ClusterVersion.Supports(base.FeatureRolledBackLogs) && s.HasAbandonedHistory() {
		for index := range logs {
			logs[index].MayBeRolledBack = logs[index].LastContactTime.IsZero()
		}
	}
	return inventory{Delta: current.EncodeDelta(knownVersion), Logs: logs}, err
}

// waitForRelay returns once calls to node go around its link, or after deadLinkTimeout.
func (s *Service) waitForRelay(ctx context.Context, node base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, deadLinkTimeout)
	defer cancel()
	for s.TrackLink(node); s.ChooseRelay(node) == 0 && syncutil.Sleep(ctx, absenceProbeInterval) == nil; {
		s.TrackLink(node)
	}
}

// queryInventories is one attempt of CollectLogs.
func (s *Service) queryInventories(ctx context.Context) (map[base.NodeID][]ReplicaLog, error) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	var present []base.NodeID
	// ProbeNode may choose only lost intermediaries, because no node is marked as down without a coordinator.
	probeThroughPresentNode := func(peer base.NodeID) bool {
		mutex.Lock()
		relays := slices.DeleteFunc(slices.Clone(present), func(node base.NodeID) bool { return node == s.GetID() })
		mutex.Unlock()
		return len(relays) > 0 && s.Prober.ProbeThrough(ctx, relays[rand.IntN(len(relays))], peer)
	}
	current := s.GetTopology()
	for _, node := range current.Nodes {
		probes.Go(func() {
			for deadline := time.Now().Add(absenceTimeout); node.Mode != topology.ModeLost && time.Now().Before(deadline); {
				if isDirect, isIndirect := s.Prober.ProbeNode(ctx, node.ID, system.CallTimeout, system.CallTimeout); isDirect || isIndirect || probeThroughPresentNode(node.ID) {
					if !isDirect {
						s.waitForRelay(ctx, node.ID)
					}
					mutex.Lock()
					defer mutex.Unlock()
					present = append(present, node.ID)
					return
				}
				if syncutil.Sleep(ctx, absenceProbeInterval) != nil {
					return
				}
			}
		})
	}
	probes.Wait()
	logs := make(map[base.NodeID][]ReplicaLog)
	ctx, cancel := context.WithTimeout(ctx, system.LongCallTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, node := range present {
		calls.Go(func() error {
			result, err := system.CallAroundDeadLink(ctx, s.Node, node, inventoryMethod, current.Version)
			switch {
			case errors.Is(err, system.ErrInvalidRequest):
				return err
			case err != nil:
				return fmt.Errorf("node %d is running, but does not list its replicas: %w", node, err)
			case result.RepositoryError != "":
				return system.NewInvalidRequestError("node %d needs the repository to confirm its disk (%s); mount or repair the repository, or, "+
					"only if it is lost, run `stillpoint node accept-disk` on that node", node, result.RepositoryError)
			case len(result.AwaitedNodes) > 0:
				return system.NewInvalidRequestError("node %d waits for nodes %v to confirm its disk; if they are lost, run `stillpoint node accept-disk` on it first", node, result.AwaitedNodes)
			case result.IsStarting:
				return admin.Errorf(admin.ErrUnavailable, "node %d is starting", node)
			}
			mutex.Lock()
			defer mutex.Unlock()
			logs[node] = result.Logs
			return s.MergeTopology(result.Delta, nil)
		})
	}
	if err := cmp.Or(calls.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	for _, node := range s.GetTopology().Nodes {
		if probed := current.GetNode(node.ID); probed == nil || probed.PeerAddress != node.PeerAddress {
			return nil, admin.Errorf(admin.ErrUnavailable, "node %d has joined or moved", node.ID)
		}
	}
	return logs, nil
}

// ReformSystemGroup starts a timeline, and carries out the result of RecoveryPlan.SelectSystemGroup, which was made for current.
// With ignoresRepository it also succeeds if the repository cannot record that timeline.
func (s *Service) ReformSystemGroup(ctx context.Context, current *topology.Topology, plan RecoveryPlan, ignoresRepository bool) error {
	head, err := s.observeHead(ctx, current)
	if errors.Is(err, errHeadRuns) {
		return admin.Errorf(admin.ErrConflict, "%w", err)
	} else if err != nil && !ignoresRepository && !errors.Is(err, witness.ErrNoRepository) {
		return admin.Errorf(admin.ErrConflict, "%w; repair that repository, or keep the lost nodes stopped and give --ignore-repository", err)
	}
	var members []base.NodeID
	for _, node := range current.Nodes {
		if node.Mode != topology.ModeLost && !slices.Contains(plan.LostNodes, node.ID) {
			members = append(members, node.ID)
		}
	}
	branch, err := s.Timelines.StartBranch(ctx, current, head, members, witness.CauseRecovery, ignoresRepository)
	if err != nil {
		return admin.Errorf(admin.ErrConflict, "%w; run the command again", err)
	}
	editor := current.Edit()
	branch.EditTopology(editor)
	editor.Version = current.Version // handleReform compares it, and makes the edit part of the next version.
	ctx, cancel := context.WithTimeout(ctx, system.LongCallTimeout)
	defer cancel()
	_, err = system.CallAroundDeadLink(ctx, s.Node, plan.Shards[0].Node, reformMethod, newReformRequest(editor.Topology, plan, s.Witness.HasHeldIncarnation(current)))
	return err
}

var errHeadRuns = errors.New("a coordinator of this cluster still writes to the repository, so the lost nodes are running; " +
	"stop them and run the command again, or, if these nodes are copies, stop them and run `stillpoint node fork`")

// observeHead returns errHeadRuns if the survivors may be a copy of a cluster that runs.
func (s *Service) observeHead(ctx context.Context, current *topology.Topology) (witness.Head, error) {
	store := s.Witness.GetStore(current)
	head, err := store.FindHead(ctx)
	if err != nil {
		return head, err
	}
	if head.Chain.GetHead() != witness.GetChain(current).GetHead() {
		observed, err := s.Timelines.ObserveHead(ctx, current)
		if observed.IsRunning {
			err = errHeadRuns
		}
		if head = observed.Head; err != nil {
			return head, err
		}
	}
	if s.Witness.HasHeldIncarnation(current) {
		return head, nil
	}
	isQuiet, err := store.ObserveIncarnation(ctx)
	if isQuiet {
		s.Witness.SetOwnedScope(witness.GetScope(current))
	} else if err == nil {
		err = errHeadRuns
	}
	return head, err
}

// handleReform writes a topology that no system group has committed. That write is the only commit point:
// the reconciler then re-forms the group, and its first coordinator stores the topology in it.
func (s *Service) handleReform(_ context.Context, from base.NodeID, request reformRequest) (struct{}, error) {
	planned, err := topology.Decode(request.Topology)
	if from == 0 || err != nil {
		return struct{}{}, cmp.Or(err, system.ErrCallerNotMember)
	}
	if request.MayTakeIncarnation {
		s.Witness.SetOwnedScope(witness.GetScope(planned))
	}
	editor := planned.Edit()
	request.Plan.EditTopology(editor)
	editor.ExcludeUnknownNodes()
	return struct{}{}, s.ReplaceTopology(func(current *topology.Topology) (*topology.Topology, error) {
		if status, _ := s.Host.GetStatus(base.SystemGroup); status.Leader != 0 || current.Version > planned.Version {
			return nil, errors.New("the system group has changed since the recovery was planned")
		}
		next, err := current.ApplyDelta(editor.EncodeDelta(0))
		if err == nil {
			err = s.SaveVersion(next)
		}
		if err == nil {
			s.Logger.Warn("re-forming the system group from this node's replica", "lost_nodes", request.Plan.LostNodes)
		}
		return next, err
	})
}
