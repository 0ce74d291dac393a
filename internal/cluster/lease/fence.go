package lease

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// fenceName is the witness value of the newest fence.
	fenceName              = "fence"
	fenceAlignmentInterval = 10 * time.Second
	// fenceDuration also covers clock rates that differ by 5%, with a margin.
	fenceDuration = leaseDuration*21/20 + 2*time.Second
	// reformedFenceDuration replaces it if the absent nodes may have a coordinator of their own.
	reformedFenceDuration = (maxReformCheckAge + leaseDuration) * 21 / 20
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

func getFenceName(current *topology.Topology) string {
	return path.Join(identity.GetRelocation(current).ID, fenceName)
}

func (h *Holder) readFence(ctx context.Context, current *topology.Topology) (fence, error) {
	return h.readFenceWithTimeout(ctx, current, system.WitnessTimeout)
}

func (h *Holder) readFenceWithTimeout(ctx context.Context, current *topology.Topology, timeout time.Duration) (published fence, err error) {
	ctx, cancel := context.WithTimeout(driver.WithStallTimeout(ctx, timeout), timeout)
	defer cancel()
	var value string
	err = h.Witness.AccessKey(ctx, current, getFenceName(current), func(_ context.Context, store *repository.Repository, key repository.WitnessKey) (err error) {
		value, err = store.ReadWitnessValue(ctx, key)
		return err
	})
	if value != "" {
		_, err = fmt.Sscanf(value, "%d-%d-%d", &published.version, &published.failureTimeMillis, &published.author)
	}
	return published, err
}

// publishFence writes the fence of the current topology to the repository of target.
func (g *Grantor) publishFence(ctx context.Context, target *topology.Topology) (fence, error) {
	published := newFence(g.GetTopology())
	published.author = g.holder.GetID()
	_, err := g.holder.Witness.WriteValue(ctx, target, getFenceName(target), fmt.Sprintf("%020d-%d-%d", published.version, published.failureTimeMillis, published.author))
	return published, err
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
	g.fenceFormerRepositories(ctx)
	published, err := g.publishFence(ctx, g.GetTopology())
	if err != nil && !ignoresRepository {
		return fmt.Errorf("record the fence in the repository, which stops nodes that are cut off: %w", err)
	}
	duration := fenceDuration
	if g.GetTopology().GetShard(topology.SystemShard).RecoveredReplica != 0 {
		duration = reformedFenceDuration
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
	markNewCluster := func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		return store.MarkNewCluster(ctx, key.ClusterID)
	}
	// The first lease of this term needs a check, which takes WitnessTimeout if the repository hangs.
	go func() { _ = g.CheckFence() }()
	if g.GetTerm() == 1 {
		// The first statement has the same effect, and init reports an unusable repository.
		_ = g.holder.Witness.AccessKey(g.Context(), g.GetTopology(), fenceName, markNewCluster)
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

// alignFence publishes a re-forming of the system group, and leaves the fence of a copy, or of a history that
// the whole cluster has abandoned by starting from older copies of its disks.
func (g *Grantor) alignFence() error {
	published, err := g.holder.readFence(g.Context(), g.GetTopology())
	switch current := g.GetTopology(); {
	case err != nil:
	case published.version > current.Version && !g.holder.prober.ReachesNodes(published.author) && !g.holder.isClusterWhole():
		err = errFenced
	case published.version > current.Version:
		err = g.Update(identity.BuildNewIDUpdate(current))
	case published.version < current.GetShard(topology.SystemShard).RecoveryTerm:
		_, err = g.publishFence(g.Context(), current)
	}
	return err
}

// fenceFormerRepositories reports no failure, because a former repository may be lost for good.
func (g *Grantor) fenceFormerRepositories(ctx context.Context) {
	var writes sync.WaitGroup
	for _, location := range system.ListFormerRepositories(g.GetTopology()) {
		writes.Go(func() {
			target := g.GetTopology().Edit()
			target.RepositoryURL = location
			if _, err := g.publishFence(ctx, target.Topology); err != nil {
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
