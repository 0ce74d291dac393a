package timeline

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// maxProposalCount bounds the handshake. Only the last proposal, or a concurrent one, can still be committed.
const maxProposalCount = 16

// Observation is the result of ObserveHead.
type Observation struct {
	witness.Head
	// Incarnation is the newest one of the head.
	Incarnation witness.Incarnation
	// IsRunning is set if the head's coordinator renews Incarnation.
	IsRunning bool
}

// ObserveHead finds the head of the register of current, and observes its incarnation. With an error it returns the last head that it has found.
func (k *Keeper) ObserveHead(ctx context.Context, current *topology.Topology) (Observation, error) {
	return observeHead(ctx, k.Witness.GetStore(current))
}

// isOriginal reports whether the running coordinator has the cluster id and the node id of one of nodes, which are then its copies.
func (o Observation) isOriginal(current *topology.Topology, nodes []base.NodeID) bool {
	return o.Chain.GetHead().ClusterID == current.ClusterID && slices.Contains(nodes, o.Incarnation.Coordinator)
}

func observeHead(ctx context.Context, store witness.Store) (Observation, error) {
	head, err := store.FindHead(ctx)
	for err == nil {
		observed := Observation{Head: head}
		// The store has no topology. Stops of the disk's voters prove nothing, because later nodes may have replaced them.
		if observed.Incarnation, observed.IsRunning, err = observeTimeline(ctx, store, head.Chain.GetHead()); err != nil {
			break
		}
		if head, err = store.FindHead(ctx); err == nil && head.Chain.GetHead() == observed.Chain.GetHead() {
			return observed, nil
		}
	}
	return Observation{Head: head}, err
}

// observeTimeline needs two renewals for isRunning, because one can be the delayed claim of a coordinator that has stopped.
func observeTimeline(ctx context.Context, store witness.Store, entry witness.Timeline) (newest witness.Incarnation, isRunning bool, err error) {
	store = store.WithTimeline(entry)
	isQuiet, err := store.ObserveIncarnation(ctx)
	if err == nil && !isQuiet {
		isQuiet, err = store.ObserveIncarnation(ctx)
	}
	if err == nil {
		newest, err = store.ReadIncarnation(ctx)
	}
	return newest, !isQuiet, err
}

func (k *Keeper) handlePrepare(_ context.Context, proposed proposal) (struct{}, error) {
	current := k.GetTopology()
	if current == nil || current.GetTimeline() != proposed.Parent {
		return struct{}{}, fmt.Errorf("the node is not in timeline %s, the parent of the proposal", proposed.Parent)
	}
	return struct{}{}, k.updateState(func(stored *storedState) {
		stored.Proposals = append(slices.Clone(stored.Proposals[max(0, len(stored.Proposals)+1-maxProposalCount):]), proposed)
	})
}

// Branch is a timeline that its members have prepared, and that no topology has yet.
type Branch struct {
	chain witness.Chain
	// needsWait is set while the superseded head may have leases.
	needsWait bool
}

// prepareBranch returns once each of members has stored a new timeline, which continues current and follows chain.
func (k *Keeper) prepareBranch(ctx context.Context, current *topology.Topology, chain witness.Chain, register string, members []base.NodeID, cause witness.Cause) (Branch, error) {
	entry := witness.GetChain(current).GetHead()
	entry = witness.Timeline{
		ID: strings.ToLower(rand.Text()), Parent: entry.ID, Cause: cause, TimeMillis: fault.Now().UnixMilli(),
		ClusterID: entry.ClusterID, Repository: entry.Repository, Register: cmp.Or(register, entry.Register), Scope: entry.Scope,
	}
	if register == "" && !current.ClusterVersion.Supports(base.FeatureTimelines) {
		entry.LegacyFence = k.Witness.GetStore(current).GetFenceName()
	}
	_, errs := syncutil.CallConcurrently(members, func(id base.NodeID) (struct{}, error) {
		if _, err := callNode(ctx, k, id, prepareMethod, proposal{entry.ID, entry.Parent}); err != nil {
			return struct{}{}, fmt.Errorf("prepare timeline %s on node %d: %w", entry.ID, id, err)
		}
		return struct{}{}, nil
	})
	return Branch{chain: chain.WithEntry(entry)}, errors.Join(errs...)
}

// prepareCloneBranch is prepareBranch for accepted disks that start a register of their own, and so supersede nothing.
func (k *Keeper) prepareCloneBranch(ctx context.Context, current *topology.Topology, members []base.NodeID) (Branch, error) {
	chain := newCloneChain(current)
	return k.prepareBranch(ctx, current, chain, chain.GetHead().Register, members, witness.CauseAcceptance)
}

// StartBranch prepares a timeline on members, and appends it after head, whose incarnation the caller has observed. With
// ignoresRepository it also succeeds if the repository fails. The coordinator then appends it later. It also supersedes legacySuccessors.
func (k *Keeper) StartBranch(ctx context.Context, current *topology.Topology, head witness.Head, members []base.NodeID, cause witness.Cause, ignoresRepository bool,
	legacySuccessors ...witness.Store,
) (Branch, error) {
	branch, err := k.prepareBranch(ctx, current, head.Chain, "", members, cause)
	if err != nil || current.RepositoryURL == "" {
		return branch, err
	}
	_, headErr := head.AppendTimeline(ctx, branch.chain.GetHead())
	if errors.Is(headErr, witness.ErrHeadChanged) || headErr != nil && !ignoresRepository {
		return branch, &RepositoryError{headErr}
	}
	// The nodes that have missed a move of the head read this register.
	store := k.Witness.GetStore(current)
	if _, err = store.PublishChain(ctx, branch.chain); err == nil {
		err = store.WriteLegacyFence(ctx, branch.chain)
	}
	branch.needsWait = headErr == nil || err == nil
	for _, successor := range legacySuccessors {
		err = cmp.Or(err, supersedeLegacySuccessor(ctx, successor, branch.chain.GetHead()))
	}
	if errors.Is(err, witness.ErrHeadChanged) || err != nil && !ignoresRepository {
		return branch, &RepositoryError{err}
	}
	if err := cmp.Or(headErr, err); err != nil {
		k.Logger.Warn("the repository has not recorded the new timeline, so absent nodes that run can serve their own data", "error", err)
	}
	if branch.needsWait && !current.ClusterVersion.Supports(base.FeatureTimelines) {
		// A node of release 0.3.1 would not obey a wait in the topology, and as the coordinator would never end it.
		branch.needsWait = false
		return branch, syncutil.Sleep(ctx, k.leaseTimeout)
	}
	return branch, nil
}

// RepositoryError is a failure of StartBranch to append.
type RepositoryError struct{ error }

func (e *RepositoryError) Error() string {
	return "record the new timeline in the repository, which stops nodes that are cut off: " + e.error.Error()
}

func (e *RepositoryError) Unwrap() error { return e.error }

// EditTopology makes the topology the first one of the timeline. The caller marks the other nodes than its members as lost.
func (b Branch) EditTopology(editor *topology.Editor) {
	editor.SetDocument(topology.TimelineKey, []byte(b.chain.GetHead().ID))
	editor.SetDocument(topology.TimelineChainKey, b.chain.Encode())
	if b.needsWait {
		editor.SetDocument(topology.TimelineWaitKey, []byte{1})
	}
	// Fences compare topology versions, which only one timeline orders.
	scope, _ := json.Marshal(witness.GetScope(editor.Topology).WithNewID()) // Its times were decoded from JSON.
	editor.SetDocument(witness.ScopeKey, scope)
}

// NewCloneDocument returns the chain of a cluster that leaves the register of current to its original.
func NewCloneDocument(current *topology.Topology) system.Put {
	return system.Put{Key: topology.TimelineChainKey, Value: newCloneChain(current).Encode()}
}

func newCloneChain(current *topology.Topology) witness.Chain {
	chain := witness.GetChain(current)
	head := chain.GetHead()
	return chain.WithEntry(witness.Timeline{
		ID: head.ID, Cause: witness.CauseClone, ClusterID: head.ClusterID, Repository: head.Repository, Register: rand.Text(), Scope: head.Scope,
	})
}
