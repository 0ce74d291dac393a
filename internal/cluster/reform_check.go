package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	voterPingTimeout = 500 * time.Millisecond
	// A caller waits for fenceReadTimeout for the read that it starts. The next starts reformCheckInterval later.
	fenceReadTimeout    = time.Second
	reformCheckInterval = time.Second
	// maxReformCheckAge is the longest time from the start of a check to that of a lease that relies on it.
	maxReformCheckAge = witnessTimeout + 2*leaseRenewalInterval
	// One read at a time continues after witnessTimeout, for up to lateFenceReadTimeout.
	lateFenceReadTimeout = time.Minute
)

// reformCheck holds the last result of checkNotReformed.
type reformCheck struct {
	mutex     sync.Mutex
	checkTime time.Time
	// isReading is set during the read that has lateFenceReadTimeout.
	isReading atomic.Bool

	// resultMutex guards err, and resultTime, which is the start of the check that produced it.
	resultMutex sync.Mutex
	resultTime  time.Time
	err         error
	// endedCheckTime is the start of the newest check that has a result, has failed or has exceeded witnessTimeout.
	endedCheckTime time.Time
	endedChecks    syncutil.Notifier
}

func (r *reformCheck) storeResult(startTime time.Time, err error) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	if startTime.After(r.resultTime) {
		r.resultTime, r.err = startTime, err
	}
}

func (r *reformCheck) markAsEnded(startTime time.Time) {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	if startTime.After(r.endedCheckTime) {
		r.endedCheckTime = startTime
		r.endedChecks.Notify()
	}
}

func (r *reformCheck) hasEndedCheck(minStartTime time.Time) bool {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	return r.endedCheckTime.After(minStartTime)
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
func (m *Member) isClusterWhole() bool {
	current := m.GetTopology()
	system := current.GetShard(topology.SystemShard)
	return !hasDownNode(current) && m.reachesNodes(listNodes(slices.Concat(system.Replicas, system.Departing))...)
}

func (m *Member) reachesNodes(nodes ...base.NodeID) bool {
	ctx, cancel := context.WithTimeout(m.ctx, voterPingTimeout)
	defer cancel()
	var pings errgroup.Group
	for _, node := range nodes {
		pings.Go(func() error {
			_, err := pingMethod.Call(ctx, m.transport, node, struct{}{})
			return err
		})
	}
	return pings.Wait() == nil
}

// checkNotReformed fails if the repository shows that `shard recover` has re-formed the system group from
// a voter that this node cannot reach. It waits for a check that is at most maxReformCheckAge old. An
// unreachable repository keeps the last result, because its outage together with that of one voter must not
// stop the cluster.
func (c *Coordinator) checkNotReformed() error {
	check, minStartTime := &c.member.reformCheck, time.Now().Add(-maxReformCheckAge)
	c.member.startReformCheck()
	for ended := check.endedChecks.Changes(); !check.hasEndedCheck(minStartTime); ended = check.endedChecks.Changes() {
		select {
		case <-ended:
		case <-c.ctx.Done():
			return ErrNotCoordinator
		}
	}
	return c.GetFenceError()
}

// prepareReformChecks keeps the check of each voter recent while a node is down. If the repository hangs, a
// further coordinator can then grant leases without another witnessTimeout.
func (m *Member) prepareReformChecks() {
	for syncutil.Sleep(m.ctx, leaseRetryInterval) == nil {
		current := m.GetTopology()
		isVoter := current.GetShard(topology.SystemShard).FindReplica(m.GetID()) != 0
		if usesLeases(current) && isVoter && hasDownNode(current) {
			m.startReformCheck()
		}
	}
}

func hasDownNode(current *topology.Topology) bool {
	return slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.IsDown })
}

// startReformCheck starts a check that ends within witnessTimeout and two pings, unless one has just started.
func (m *Member) startReformCheck() {
	check := &m.reformCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.checkTime) < reformCheckInterval {
		return
	}
	startTime := time.Now()
	defer func() {
		// After a freeze of the process, this check is too old for the next caller.
		check.checkTime = startTime.Add(min(time.Since(startTime), voterPingTimeout+fenceReadTimeout))
	}()
	if m.isClusterWhole() {
		check.storeResult(startTime, nil)
		check.markAsEnded(startTime)
		return
	}
	if check.isReading.Swap(true) {
		go m.readReformFence(startTime, witnessTimeout)
		return
	}
	ctx, cancel := context.WithTimeout(m.ctx, fenceReadTimeout)
	go func() {
		defer cancel()
		defer check.isReading.Store(false)
		m.readReformFence(startTime, lateFenceReadTimeout)
	}()
	<-ctx.Done()
}

// readReformFence completes the check of startTime.
func (m *Member) readReformFence(startTime time.Time, timeout time.Duration) {
	check := &m.reformCheck
	defer check.markAsEnded(startTime)
	timer := time.AfterFunc(witnessTimeout, func() { check.markAsEnded(startTime) })
	published, err := m.readFenceWithTimeout(m.ctx, m.GetTopology(), timeout)
	timer.Stop()
	if err != nil {
		return
	}
	if published.version > m.GetTopology().Version+recoveryGap/2 && !m.reachesNodes(published.author) {
		err = errFenced
	}
	check.storeResult(startTime, err)
}
