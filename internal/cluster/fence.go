package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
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
	return path.Join(GetRelocation(current).ID, fenceName)
}

func (m *Member) readFence(ctx context.Context, current *topology.Topology) (fence, error) {
	return m.readFenceWithTimeout(ctx, current, witnessTimeout)
}

func (m *Member) readFenceWithTimeout(ctx context.Context, current *topology.Topology, timeout time.Duration) (published fence, err error) {
	ctx, cancel := context.WithTimeout(driver.WithStallTimeout(ctx, timeout), timeout)
	defer cancel()
	var value string
	err = m.witness.accessKey(ctx, current, getFenceName(current), func(_ context.Context, store *repository.Repository, key repository.WitnessKey) (err error) {
		value, err = store.ReadWitnessValue(ctx, key)
		return err
	})
	if value != "" {
		_, err = fmt.Sscanf(value, "%d-%d-%d", &published.version, &published.failureTimeMillis, &published.author)
	}
	return published, err
}

// publishFence writes the fence of the current topology to the repository of target.
func (c *Coordinator) publishFence(ctx context.Context, target *topology.Topology) (fence, error) {
	published := newFence(c.GetTopology())
	published.author = c.member.GetID()
	_, err := c.member.witness.writeValue(ctx, target, getFenceName(target), fmt.Sprintf("%020d-%d-%d", published.version, published.failureTimeMillis, published.author))
	return published, err
}

// FenceAbsentNodes returns once no node answers clients by an older topology than the current one, and
// none of lostNodes does at all. With ignoresRepository it also succeeds if the fence cannot be published,
// although an absent node that reaches the repository then keeps serving.
func (c *Coordinator) FenceAbsentNodes(ctx context.Context, lostNodes []base.NodeID, ignoresRepository bool) error {
	if !usesLeases(c.GetTopology()) {
		return nil
	}
	isUnrecorded := func(id base.NodeID) bool {
		node := c.GetTopology().GetNode(id)
		return node != nil && (!node.IsDown || node.FailureTimeMillis == 0)
	}
	for deadline := time.Now().Add(leaseDuration); slices.ContainsFunc(lostNodes, isUnrecorded) && time.Now().Before(deadline); {
		if err := syncutil.Sleep(ctx, leaseRetryInterval); err != nil {
			return err
		}
	}
	c.fenceFormerRepositories(ctx)
	published, err := c.publishFence(ctx, c.GetTopology())
	if err != nil && !ignoresRepository {
		return fmt.Errorf("record the fence in the repository, which stops nodes that are cut off: %w", err)
	}
	duration := fenceDuration
	if c.GetTopology().GetShard(topology.SystemShard).RecoveredReplica != 0 {
		duration = reformedFenceDuration
	}
	if err := syncutil.Sleep(ctx, duration); err != nil {
		return err
	}
	for _, id := range lostNodes {
		if !published.excludesNode(c.GetTopology(), id) {
			return admin.Errorf(admin.ErrConflict, "node %d has returned since the plan was made; run the command again", id)
		}
	}
	return nil
}

// maintainFence keeps the fence consistent with changes other than those that call FenceAbsentNodes.
func (c *Coordinator) maintainFence() {
	markNewCluster := func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		return store.MarkNewCluster(ctx, key.ClusterID)
	}
	// The first lease of this term needs a check, which takes witnessTimeout if the repository hangs.
	go func() { _ = c.CheckFence() }()
	if c.term == 1 && usesLeases(c.GetTopology()) {
		// The first statement has the same effect, and init reports an unusable repository.
		_ = c.member.witness.accessKey(c.ctx, c.GetTopology(), fenceName, markNewCluster)
	}
	var alignmentTime time.Time
	isPauseAligned := false
	for syncutil.Sleep(c.ctx, retryInterval) == nil {
		if !usesLeases(c.GetTopology()) {
			continue
		}
		c.fenceFormerRepositories(c.ctx)
		if time.Since(alignmentTime) >= fenceAlignmentInterval && c.alignFence() == nil {
			alignmentTime, isPauseAligned = time.Now(), isPauseAligned || c.alignPause() == nil
		}
	}
}

// alignFence publishes a re-forming of the system group, and leaves the fence of a copy, or of a history that
// the whole cluster has abandoned by starting from older copies of its disks.
func (c *Coordinator) alignFence() error {
	published, err := c.member.readFence(c.ctx, c.GetTopology())
	switch current := c.GetTopology(); {
	case err != nil:
	case published.version > current.Version && !c.member.reachesNodes(published.author) && !c.member.isClusterWhole():
		err = errFenced
	case published.version > current.Version:
		relocation := GetRelocation(current)
		relocation.ID = rand.Text()
		err = c.Update(relocation.buildUpdate())
	case published.version < current.GetShard(topology.SystemShard).RecoveryTerm:
		_, err = c.publishFence(c.ctx, current)
	}
	return err
}
