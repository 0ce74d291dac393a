package lease

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	// A caller waits for fenceReadTimeout for the read that it starts. The next starts reformCheckInterval later.
	fenceReadTimeout    = time.Second
	reformCheckInterval = time.Second
	// maxReformCheckAge is the longest time from the start of a check to that of a lease that relies on it.
	maxReformCheckAge = witness.Timeout + 2*leaseRenewalInterval
	// One read at a time continues after witness.Timeout, for up to lateFenceReadTimeout.
	lateFenceReadTimeout = time.Minute
)

// exclusionError means that the fence of the scope scopeID stems from another history, whose author does not answer.
type exclusionError struct {
	published fence
	scopeID   string
}

func (e *exclusionError) Error() string {
	return fmt.Sprintf("%v: node %d has fenced these nodes after `shard recover` or `node accept-disk`, and does not answer; "+
		"replacing or removing it does not lift the fence; start that node, or, if it is lost or was a copy, give up its later writes: "+
		"stop all nodes, run `stillpoint node accept-disk` on each of these, and start them", errFenced, e.published.author)
}

func (e *exclusionError) Unwrap() error { return errFenced }

// IsFenceOfLaterHistory reports whether only a recovery of the system group or a start from copies leads from current to fenceVersion.
func IsFenceOfLaterHistory(fenceVersion uint64, current *topology.Topology) bool {
	return fenceVersion > current.Version+reform.RecoveryGap/2
}

// isExcludedBy reports whether published forbids this node's history to serve. An author that answers has not left this
// history, so a copy of it has written the fence. No change of membership is such a proof.
func (h *Holder) isExcludedBy(published fence) bool {
	current := h.GetTopology()
	// The fence of an acceptance has no failure time. That of a lost node cannot belong to this history, however close its version is.
	if published.failureTimeMillis == 0 && published.version > current.Version && slices.Contains(current.LostNodes, published.author) {
		return true
	}
	return IsFenceOfLaterHistory(published.version, current) && !h.prober.ReachesNodes(published.author)
}

// reformCheck holds the last result of CheckFence.
type reformCheck struct {
	mutex     sync.Mutex
	checkTime time.Time
	// isReading is set during the read that has lateFenceReadTimeout.
	isReading atomic.Bool

	// resultMutex guards err, and resultTime, which is the start of the check that produced it.
	resultMutex sync.Mutex
	resultTime  time.Time
	err         error
	// endedCheckTime is the start of the newest check that has a result, has failed or has exceeded witness.Timeout.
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

// needsRead reports whether even a whole cluster must read the fence. An accepted disk waits for a coordinator that runs,
// but may have abandoned it before its first check, or during a gap between two. Only a read ends a refusal.
func (r *reformCheck) needsRead(now time.Time) bool {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	return !r.endedCheckTime.After(now.Add(-maxReformCheckAge)) || r.err != nil
}

func (r *reformCheck) getResult() error {
	r.resultMutex.Lock()
	defer r.resultMutex.Unlock()
	return r.err
}

// GetFenceError returns the last result of CheckFence, and does no I/O.
func (g *Grantor) GetFenceError() error { return g.holder.reformCheck.getResult() }

// IsSeparatedFrom reports whether coordinator may be running in a part of the cluster that this node cannot reach.
func (h *Holder) IsSeparatedFrom(coordinator base.NodeID) bool {
	return !h.prober.ReachesNodes(coordinator) && !h.isClusterWhole()
}

// isClusterWhole proves that no listed node has re-formed the system group. That survivor would refuse this node, and
// stays listed as down after another node has taken its vote. It proves nothing about a node that was replaced or removed.
func (h *Holder) isClusterWhole() bool {
	current := h.GetTopology()
	shard := current.GetShard(topology.SystemShard)
	return !hasDownNode(current) && h.prober.ReachesNodes(system.ListNodes(slices.Concat(shard.Replicas, shard.Departing))...)
}

// CheckFence fails if the repository shows that `shard recover` has re-formed the system group from
// a voter that this node cannot reach, or that `node accept-disk` has abandoned this history. It waits for a check
// that is at most maxReformCheckAge old. An unreachable repository keeps the last result, because its outage together
// with that of one voter must not stop the cluster.
func (g *Grantor) CheckFence() error {
	check, minStartTime := &g.holder.reformCheck, time.Now().Add(-maxReformCheckAge)
	g.holder.startReformCheck()
	for ended := check.endedChecks.Changes(); !check.hasEndedCheck(minStartTime); ended = check.endedChecks.Changes() {
		select {
		case <-ended:
		case <-g.Context().Done():
			return system.ErrNotCoordinator
		}
	}
	return g.GetFenceError()
}

// prepareReformChecks keeps the check of each voter recent, which in a whole cluster takes only pings. If the repository
// hangs, a new coordinator can then grant leases without waiting for witness.Timeout.
func (h *Holder) prepareReformChecks() {
	for syncutil.Sleep(h.Context, leaseRetryInterval) == nil {
		if h.GetTopology().GetShard(topology.SystemShard).FindReplica(h.GetID()) != 0 {
			h.startReformCheck()
		}
	}
}

func hasDownNode(current *topology.Topology) bool {
	return slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool { return node.IsDown })
}

// startReformCheck starts a check that ends within witness.Timeout and two pings, unless one has just started.
func (h *Holder) startReformCheck() {
	check := &h.reformCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.checkTime) < reformCheckInterval {
		return
	}
	startTime := time.Now()
	defer func() {
		// After a freeze of the process, this check is too old for the next caller.
		check.checkTime = startTime.Add(min(time.Since(startTime), health.DirectPingTimeout+fenceReadTimeout))
	}()
	if !check.needsRead(startTime) && h.isClusterWhole() {
		check.markAsEnded(startTime)
		return
	}
	if check.isReading.Swap(true) {
		go h.readReformFence(startTime, witness.Timeout)
		return
	}
	ctx, cancel := context.WithTimeout(h.Context, fenceReadTimeout)
	go func() {
		defer cancel()
		defer check.isReading.Store(false)
		h.readReformFence(startTime, lateFenceReadTimeout)
	}()
	<-ctx.Done()
}

// readReformFence completes the check of startTime.
func (h *Holder) readReformFence(startTime time.Time, timeout time.Duration) {
	check, current := &h.reformCheck, h.GetTopology()
	defer check.markAsEnded(startTime)
	timer := time.AfterFunc(witness.Timeout, func() { check.markAsEnded(startTime) })
	published, err := h.readFenceWithTimeout(h.Context, current, timeout)
	timer.Stop()
	if h.recordExclusion(startTime, current, published) == nil && (err == nil || h.hasExclusionEnded()) {
		check.storeResult(startTime, nil)
	}
}

// CheckExclusion fails if value, the fence in the store of current, forbids this node's history to serve. The cluster must
// then not leave that scope. The error also becomes the result of CheckFence, which reads nothing in a whole cluster.
func (h *Holder) CheckExclusion(current *topology.Topology, value witness.Value) error {
	published, _ := parseFence(value) // A fence without a version excludes nothing.
	return h.recordExclusion(time.Now(), current, published)
}

// recordExclusion stores and returns an exclusionError if published, from the store of current, excludes this node's history.
func (h *Holder) recordExclusion(readTime time.Time, current *topology.Topology, published fence) error {
	if !h.isExcludedBy(published) {
		return nil
	}
	err := &exclusionError{published, witness.GetScope(current).ID}
	h.reformCheck.storeResult(readTime, err)
	return err
}

// hasExclusionEnded reports, without the repository, whether the last result is an exclusion that no longer applies. This node
// may have read the fence of its own cluster before it had that topology.
func (h *Holder) hasExclusionEnded() bool {
	var last *exclusionError
	return errors.As(h.reformCheck.getResult(), &last) && (last.scopeID != witness.GetScope(h.GetTopology()).ID || !h.isExcludedBy(last.published))
}
