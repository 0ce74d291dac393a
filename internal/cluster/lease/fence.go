package lease

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	fenceAlignmentInterval = 10 * time.Second
	// fenceDuration also covers clock rates that differ by 5%, with a margin.
	fenceDuration = leaseDuration*21/20 + 2*time.Second
	// ReformedFenceDuration replaces it if the absent nodes may have a coordinator of their own.
	ReformedFenceDuration = (maxHeadCheckAge + leaseDuration) * 21 / 20
)

// fence says which nodes get no lease from the repository.
type fence struct {
	version uint64
	// failureTimeMillis is the highest of the nodes that were down in that topology version.
	failureTimeMillis int64
	// author is the coordinator that published the fence.
	author base.NodeID
}

func newFence(current *topology.Topology) fence {
	result := fence{version: current.Version}
	for _, node := range current.Nodes {
		if node.IsDown {
			result.failureTimeMillis = max(result.failureTimeMillis, node.FailureTimeMillis)
		}
	}
	return result
}

// excludesNode reports whether the node id, whose topology is current, may have been absent since the fence.
// Only a registration with the coordinator ends an absence.
func (f fence) excludesNode(current *topology.Topology, id base.NodeID) bool {
	node := current.GetNode(id)
	return current.Version < f.version || node == nil || node.Mode == topology.ModeLost ||
		node.IsDown && node.FailureTimeMillis != 0 && node.FailureTimeMillis <= f.failureTimeMillis
}

func (h *Holder) readFence(ctx context.Context, current *topology.Topology) (fence, error) {
	return h.readFenceWithTimeout(ctx, current, witness.Timeout)
}

// readFenceWithTimeout may return an earlier fence than the newest together with an error. That is
// witness.ErrAbandoned if the fence has given up the history of current.
func (h *Holder) readFenceWithTimeout(ctx context.Context, current *topology.Topology, timeout time.Duration) (published fence, err error) {
	store := h.Witness.GetStore(current).WithTimeout(timeout)
	value, err := store.ReadValue(driver.WithStallTimeout(ctx, timeout), store.GetFenceName())
	if value.AbandonsTopology(current) {
		h.headCheck.storeResult(time.Now(), newRefusal(current, witness.ErrAbandoned))
		return fence{}, witness.ErrAbandoned
	}
	published, scanErr := parseFence(value)
	return published, cmp.Or(err, scanErr)
}

func parseFence(value witness.Value) (published fence, err error) {
	if value.Version != "" {
		_, err = fmt.Sscanf(value.Version, "%d-%d-%d", &published.version, &published.failureTimeMillis, &published.author)
	}
	return published, err
}

// publishFence writes the fence of the current topology, once the cluster holds the incarnation.
func (g *Grantor) publishFence(ctx context.Context) (fence, error) {
	err := g.claimant.RequireIncarnation(ctx)
	current := g.GetTopology()
	if err == nil {
		err = g.writeFence(ctx, current, current.RepositoryURL)
	}
	return newFence(current), err
}

func (g *Grantor) writeFence(ctx context.Context, current *topology.Topology, location string) error {
	written, store := newFence(current), g.holder.Witness.GetStore(current).WithLocation(location)
	return store.WriteValue(ctx, store.GetFenceName(), witness.NewFenceValue(written.version, written.failureTimeMillis, g.holder.GetID()))
}

// FenceAbsentNodes returns once no node answers clients by an older topology than the current one, and
// none of lostNodes does at all. With ignoresRepository it also succeeds if the fence cannot be published,
// although an absent node that reaches the repository then keeps serving.
func (g *Grantor) FenceAbsentNodes(ctx context.Context, lostNodes []base.NodeID, ignoresRepository bool) error {
	isUnrecorded := func(id base.NodeID) bool {
		node := g.GetTopology().GetNode(id)
		return node != nil && (!node.IsDown || node.FailureTimeMillis == 0)
	}
	for deadline := time.Now().Add(leaseDuration); slices.ContainsFunc(lostNodes, isUnrecorded) && time.Now().Before(deadline); {
		if err := syncutil.Sleep(ctx, leaseRetryInterval); err != nil {
			return err
		}
	}
	published, err := g.publishFence(ctx)
	g.fenceFormerRepositories(ctx)
	if err != nil && !ignoresRepository && !errors.Is(err, witness.ErrNoRepository) {
		return fmt.Errorf("record the fence in the repository, which stops nodes that are cut off: %w", err)
	}
	duration := fenceDuration
	if g.GetTopology().GetShard(topology.SystemShard).RecoveredReplica != 0 {
		duration = ReformedFenceDuration
	}
	if err := syncutil.Sleep(ctx, duration); err != nil {
		return err
	}
	for _, id := range lostNodes {
		if !published.excludesNode(g.GetTopology(), id) {
			return admin.Errorf(admin.ErrConflict, "node %d has returned since the plan was made; run the command again", id)
		}
	}
	return nil
}

// MaintainFence keeps the fence consistent with changes other than those that call FenceAbsentNodes.
func (g *Grantor) MaintainFence() {
	if g.GetTerm() == 1 {
		// The first statement has the same effect, and init reports an unusable repository.
		_ = g.holder.Witness.GetStore(g.GetTopology()).MarkCluster(g.Context())
	}
	var alignmentTime time.Time
	isPauseAligned := false
	for syncutil.Sleep(g.Context(), system.RetryInterval) == nil {
		g.fenceFormerRepositories(g.Context())
		if time.Since(alignmentTime) >= fenceAlignmentInterval && g.alignFence() == nil {
			alignmentTime, isPauseAligned = time.Now(), isPauseAligned || g.alignPause() == nil
		}
	}
}

// alignFence publishes a re-forming of the system group, and leaves the fence of a history that the whole cluster
// has abandoned without losing its incarnation.
func (g *Grantor) alignFence() error {
	if err := g.claimant.RequireIncarnation(g.Context()); err != nil {
		return err
	}
	readTopology := g.GetTopology()
	published, err := g.holder.readFence(g.Context(), readTopology)
	if err == nil {
		err = g.holder.recordExclusion(time.Now(), readTopology, published)
	}
	switch current := g.GetTopology(); {
	case err != nil:
	case published.version > current.Version && g.holder.IsSeparatedFrom(published.author):
		err = errFenced
	case published.version > current.Version:
		document, _ := json.Marshal(witness.GetScope(current).WithNewID()) // Its times were decoded from JSON.
		err = g.Update(system.Update{Puts: []system.Put{{Key: witness.ScopeKey, Value: document}}})
	case published.version < current.GetShard(topology.SystemShard).RecoveryTerm:
		_, err = g.publishFence(g.Context())
	}
	return err
}

// fenceFormerRepositories reports no failure, because a former repository may be lost for good.
func (g *Grantor) fenceFormerRepositories(ctx context.Context) {
	current := g.GetTopology()
	if !g.holder.Witness.IsOwner(current) {
		return
	}
	var writes sync.WaitGroup
	for _, location := range system.ListFormerRepositories(current) {
		writes.Go(func() {
			store := g.holder.Witness.GetStore(current).WithLocation(location)
			// The fence is the first write, so that no other failure delays it.
			if store.RequireFormerOwnership(ctx) != nil || g.writeFence(ctx, current, location) != nil || g.holder.WriteLastRecord(location) != nil {
				return
			}
			// Another head there stems from earlier disks, which could not find this cluster.
			if _, err := store.PublishChain(ctx, witness.GetChain(current)); err != nil && !errors.Is(err, witness.ErrHeadChanged) {
				return
			}
			// After a failure, the next term publishes the fence again.
			_ = g.EditTopology(func(editor *topology.Editor) error {
				system.EditFormerRepositories(editor, location)
				return nil
			})
		})
	}
	writes.Wait()
}
