package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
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
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// fenceName is the witness value with the topology version that a node needs for a lease from the repository.
	fenceName = "fence"
	// A check for a re-formed system group takes up to voterPingTimeout plus fenceReadTimeout, and holds for reformCheckInterval.
	voterPingTimeout    = 500 * time.Millisecond
	fenceReadTimeout    = time.Second
	reformCheckInterval = time.Second
	// fenceDuration also covers the leases of a replaced coordinator, and clock rates that differ by 5%.
	fenceDuration = leaseDuration + leaseDuration/20 + fenceReadTimeout + reformCheckInterval
)

func (m *Member) readFence(ctx context.Context, current *topology.Topology) (uint64, error) {
	value, err := m.witness.readValue(ctx, current, fenceName)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(cmp.Or(value, "0"), 10, 64)
}

func (m *Member) writeFence(ctx context.Context, target *topology.Topology, version uint64) error {
	_, err := m.witness.writeValue(ctx, target, fenceName, fmt.Sprintf("%020d", version))
	return err
}

// publishFence returns the topology whose version it has published.
func (c *Coordinator) publishFence(ctx context.Context) (*topology.Topology, error) {
	current := c.GetTopology()
	return current, c.member.writeFence(ctx, current, current.Version)
}

// FenceAbsentNodes returns once no node answers clients by an older topology than the current one, and
// none of lostNodes does at all. With ignoresRepository it also succeeds if the fence cannot be published,
// although an absent node that reaches the repository then keeps serving.
func (c *Coordinator) FenceAbsentNodes(ctx context.Context, lostNodes []base.NodeID, ignoresRepository bool) error {
	if !usesLeases(c.GetTopology()) {
		return nil
	}
	// The entry of a lost node must not change after the fence, so its failure has to be recorded first.
	isUnrecorded := func(id base.NodeID) bool {
		node := c.GetTopology().GetNode(id)
		return node != nil && (!node.IsDown || node.FailureTimeMillis == 0)
	}
	for deadline := time.Now().Add(leaseDuration); slices.ContainsFunc(lostNodes, isUnrecorded) && time.Now().Before(deadline); {
		if err := syncutil.Sleep(ctx, leaseRetryInterval); err != nil {
			return err
		}
	}
	fenced, err := c.publishFence(ctx)
	if err != nil && !ignoresRepository {
		return fmt.Errorf("record the fence in the repository, which stops nodes that are cut off: %w", err)
	}
	if err := syncutil.Sleep(ctx, fenceDuration); err != nil {
		return err
	}
	for _, id := range lostNodes {
		if !isFenced(c.GetTopology(), id, fenced.Version) {
			return admin.Errorf(admin.ErrConflict, "node %d has returned or changed since the plan was made; run the command again", id)
		}
	}
	return nil
}

// reformCheck holds the last result of checkNotReformed.
type reformCheck struct {
	mutex     sync.Mutex
	checkTime time.Time
	err       error
}

// reachesAllVoters proves that the system group was not re-formed, because its survivor would refuse this node.
func (c *Coordinator) reachesAllVoters() bool {
	ctx, cancel := context.WithTimeout(c.ctx, voterPingTimeout)
	defer cancel()
	var pings errgroup.Group
	system := c.GetTopology().GetShard(topology.SystemShard)
	for _, node := range listNodes(slices.Concat(system.Replicas, system.Departing)) {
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
		return check.err
	}
	defer func() { check.checkTime = time.Now() }()
	if c.reachesAllVoters() {
		check.err = nil
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, fenceReadTimeout)
	defer cancel()
	if fenceVersion, err := c.member.readFence(ctx, c.GetTopology()); err == nil {
		if check.err = nil; fenceVersion > c.GetTopology().Version+recoveryGap/2 {
			check.err = errFenced
		}
	}
	return check.err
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
	for previous, isAligned := c.GetTopology(), false; syncutil.Sleep(c.ctx, retryInterval) == nil; {
		current := c.GetTopology()
		if !usesLeases(current) {
			continue
		}
		// A node that has missed a change of repository would never see a later fence.
		if current.RepositoryURL == previous.RepositoryURL || c.member.writeFence(c.ctx, previous, current.Version) == nil {
			previous = current
		}
		isAligned = isAligned || c.alignFence() == nil
	}
}

// alignFence publishes a re-forming of the system group, and leaves the fence of a history that the whole
// cluster has abandoned by starting from older copies of its disks.
func (c *Coordinator) alignFence() error {
	fenceVersion, err := c.member.readFence(c.ctx, c.GetTopology())
	switch current := c.GetTopology(); {
	case err != nil:
	case fenceVersion > current.Version && !c.reachesAllVoters():
		err = errFenced
	case fenceVersion > current.Version:
		err = c.Update(Relocation{ID: rand.Text(), CopyTime: GetRelocation(current).CopyTime}.buildUpdate())
	case fenceVersion < current.GetShard(topology.SystemShard).RecoveryTerm:
		_, err = c.publishFence(c.ctx)
	}
	return err
}
