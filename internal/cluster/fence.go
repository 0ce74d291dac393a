package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// fenceName is the witness value of the newest fence.
	fenceName = "fence"
	// The result of checkNotReformed holds for reformCheckInterval.
	voterPingTimeout       = 500 * time.Millisecond
	fenceReadTimeout       = time.Second
	reformCheckInterval    = time.Second
	fenceAlignmentInterval = 10 * time.Second
	// fenceDuration also covers the leases of a replaced coordinator, and clock rates that differ by 5%.
	fenceDuration = leaseDuration + leaseDuration/20 + fenceReadTimeout + reformCheckInterval
	// slowFenceDuration replaces it if the repository is slow, so that such a coordinator reads the fence late.
	slowFenceDuration = fenceDuration + leaseRenewalInterval + witnessTimeout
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

func (m *Member) readFence(ctx context.Context, current *topology.Topology) (published fence, err error) {
	value, err := m.witness.readValue(ctx, current, getFenceName(current))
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
	startTime, duration := time.Now(), fenceDuration
	published, err := c.publishFence(ctx, c.GetTopology())
	if err != nil && !ignoresRepository {
		return fmt.Errorf("record the fence in the repository, which stops nodes that are cut off: %w", err)
	}
	if err == nil && time.Since(startTime) > fenceReadTimeout {
		duration = slowFenceDuration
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

// reformCheck holds the last result of checkNotReformed.
type reformCheck struct {
	mutex     sync.Mutex
	checkTime time.Time

	// resultMutex guards err, and resultTime, which is the start of the check that produced it.
	resultMutex sync.Mutex
	resultTime  time.Time
	err         error
}

func (r *reformCheck) storeResult(startTime time.Time, err error) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	if startTime.After(r.resultTime) {
		r.resultTime, r.err = startTime, err
	}
}

// GetFenceError returns the last result of CheckFence, and does no I/O.
func (c *Coordinator) GetFenceError() error {
	check := &c.member.reformCheck
	check.resultMutex.Lock()
	defer check.resultMutex.Unlock()
	return check.err
}

// CheckFence fails if `shard recover` has replaced this coordinator's side of a partition.
func (c *Coordinator) CheckFence() error {
	if !usesLeases(c.GetTopology()) {
		return nil
	}
	return c.checkNotReformed()
}

// isClusterWhole proves that the system group was not re-formed. Its survivor would refuse this node, and
// stays listed as down after another node has taken its vote.
func (c *Coordinator) isClusterWhole() bool {
	current := c.GetTopology()
	system := current.GetShard(topology.SystemShard)
	return !slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.IsDown }) &&
		c.reachesNodes(listNodes(slices.Concat(system.Replicas, system.Departing))...)
}

func (c *Coordinator) reachesNodes(nodes ...base.NodeID) bool {
	ctx, cancel := context.WithTimeout(c.ctx, voterPingTimeout)
	defer cancel()
	var pings errgroup.Group
	for _, node := range nodes {
		pings.Go(func() error {
			_, err := pingMethod.Call(ctx, c.member.transport, node, struct{}{})
			return err
		})
	}
	return pings.Wait() == nil
}

// checkNotReformed fails if the repository shows that `shard recover` has re-formed the system group from
// a voter that this node cannot reach. An unreachable repository keeps the last result, because its outage
// together with that of one voter must not stop the cluster.
func (c *Coordinator) checkNotReformed() error {
	check := &c.member.reformCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.checkTime) < reformCheckInterval {
		return c.GetFenceError()
	}
	defer func() { check.checkTime = time.Now() }()
	startTime := time.Now()
	if c.isClusterWhole() {
		check.storeResult(startTime, nil)
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, fenceReadTimeout)
	// A read that outlasts ctx still counts for later calls.
	go func() {
		defer cancel()
		if published, err := c.member.readFence(c.ctx, c.GetTopology()); err == nil {
			if published.version > c.GetTopology().Version+recoveryGap/2 && !c.reachesNodes(published.author) {
				err = errFenced
			}
			check.storeResult(startTime, err)
		}
	}()
	<-ctx.Done()
	return c.GetFenceError()
}

// maintainFence keeps the fence consistent with changes other than those that call FenceAbsentNodes.
func (c *Coordinator) maintainFence() {
	markNewCluster := func(ctx context.Context, store *repository.Repository, key repository.WitnessKey) error {
		return store.MarkNewCluster(ctx, key.ClusterID)
	}
	if c.term == 1 && usesLeases(c.GetTopology()) {
		// The first statement has the same effect, and init reports an unusable repository.
		_ = c.member.witness.accessKey(c.ctx, c.GetTopology(), fenceName, markNewCluster)
	}
	var alignmentTime time.Time
	for syncutil.Sleep(c.ctx, retryInterval) == nil {
		if !usesLeases(c.GetTopology()) {
			continue
		}
		c.fenceFormerRepositories(c.ctx)
		if time.Since(alignmentTime) >= fenceAlignmentInterval && c.alignFence() == nil {
			alignmentTime = time.Now()
		}
	}
}

// alignFence publishes a re-forming of the system group, and leaves the fence of a copy, or of a history that
// the whole cluster has abandoned by starting from older copies of its disks.
func (c *Coordinator) alignFence() error {
	published, err := c.member.readFence(c.ctx, c.GetTopology())
	switch current := c.GetTopology(); {
	case err != nil:
	case published.version > current.Version && !c.reachesNodes(published.author) && !c.isClusterWhole():
		err = errFenced
	case published.version > current.Version:
		err = c.Update(Relocation{ID: rand.Text(), CopyTime: GetRelocation(current).CopyTime}.buildUpdate())
	case published.version < current.GetShard(topology.SystemShard).RecoveryTerm:
		_, err = c.publishFence(c.ctx, current)
	}
	return err
}
