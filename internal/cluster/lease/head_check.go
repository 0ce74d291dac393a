package lease

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	// maxHeadCheckAge is the longest time from the start of a check to that of a lease that relies on it.
	maxHeadCheckAge = witness.Timeout + 2*leaseRenewalInterval
	// One check at a time continues after witness.Timeout, for up to lateHeadCheckTimeout.
	lateHeadCheckTimeout = time.Minute
)

// headCheck holds the last result of CheckFence.
type headCheck struct {
	// isReading is set during the check that has lateHeadCheckTimeout.
	isReading atomic.Bool

	mutex sync.Mutex
	// resultTime is the start of the check that produced err.
	resultTime time.Time
	err        error
	// endedCheckTime is the start of the newest check that has a result, has failed or has exceeded witness.Timeout.
	endedCheckTime time.Time
	endedChecks    syncutil.Notifier
}

func (c *headCheck) storeResult(startTime time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime.After(c.resultTime) {
		c.resultTime, c.err = startTime, err
	}
}

func (c *headCheck) markAsEnded(startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime.After(c.endedCheckTime) {
		c.endedCheckTime = startTime
		c.endedChecks.Notify()
	}
}

func (c *headCheck) hasEndedCheck(minStartTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.endedCheckTime.After(minStartTime)
}

func (c *headCheck) getResult() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// GetFenceError returns the last result of CheckFence, and does no I/O.
func (g *Grantor) GetFenceError() error {
	result := g.holder.headCheck.getResult()
	if last, isRefusal := errors.AsType[*refusalError](result); isRefusal && errors.Is(last, timeline.ErrNotAdopted) && last.scopeID != witness.GetScope(g.holder.GetTopology()).ID {
		result = nil // The node has entered that timeline since.
	}
	return cmp.Or(g.holder.timelines.GetSupersession(), result)
}

// CheckFence fails unless the cluster's timeline is the head. It waits for a check that is at most maxHeadCheckAge old. An
// unreachable repository keeps the last result, because its outage must not stop the cluster.
func (g *Grantor) CheckFence() error {
	if err := g.timelineTerm.CheckTimelineConfirmed(system.CallTimeout); err != nil {
		return err
	}
	check, minStartTime := &g.holder.headCheck, time.Now().Add(-maxHeadCheckAge)
	for ended := check.endedChecks.Changes(); !check.hasEndedCheck(minStartTime); ended = check.endedChecks.Changes() {
		select {
		case <-ended:
		case <-g.Context().Done():
			return system.ErrNotCoordinator
		}
	}
	return g.GetFenceError()
}

// repeatHeadChecks keeps the check of each voter recent. If the repository hangs, a new coordinator can then grant leases
// without waiting for witness.Timeout.
func (h *Holder) repeatHeadChecks() {
	var startTime time.Time
	for delay := time.Duration(0); syncutil.Sleep(h.Context, delay) == nil; delay = leaseRetryInterval {
		status, _ := h.Host.GetStatus(base.SystemGroup)
		if isDue := time.Since(startTime) >= leaseRenewalInterval; isDue && (status.IsServing || h.GetTopology().GetShard(topology.SystemShard).FindReplica(h.GetID()) != 0) {
			startTime = time.Now()
			go h.runHeadCheck(startTime)
		}
	}
}

// runHeadCheck completes the check of startTime.
func (h *Holder) runHeadCheck(startTime time.Time) {
	check, current, timeout := &h.headCheck, h.GetTopology(), witness.Timeout
	if !check.isReading.Swap(true) {
		timeout = lateHeadCheckTimeout
		defer check.isReading.Store(false)
	}
	defer check.markAsEnded(startTime)
	defer time.AfterFunc(witness.Timeout, func() { check.markAsEnded(startTime) }).Stop()
	var refusal error
	var chainRead errgroup.Group
	chainRead.Go(func() (err error) {
		if refusal, err = h.readHead(h.Context, current, timeout); refusal != nil {
			check.storeResult(startTime, refusal)
		}
		return err
	})
	published, fenceErr := h.readFenceWithTimeout(h.Context, current, timeout)
	isExcluded := errors.Is(fenceErr, witness.ErrAbandoned) || h.recordExclusion(startTime, current, published) != nil
	if err := cmp.Or(chainRead.Wait(), fenceErr); refusal == nil && !isExcluded && (err == nil || h.hasRefusalEnded()) {
		check.storeResult(startTime, nil)
	}
}

// readHead returns the result of timeline.Keeper.CheckChain for the register of current. A refusal counts even with an error.
func (h *Holder) readHead(ctx context.Context, current *topology.Topology, timeout time.Duration) (refusal, err error) {
	read, err := h.Witness.GetStore(current).WithTimeout(timeout).ReadChain(driver.WithStallTimeout(ctx, timeout))
	if refusal = h.timelines.CheckChain(current, read); refusal != nil {
		refusal = newRefusal(current, refusal)
	}
	return refusal, err
}

// refusalError is a result of a check that applies only while the node reads the same fence. Each timeline has its own.
type refusalError struct {
	error
	scopeID string
	// published is set for a result of recordExclusion.
	published *fence
}

func newRefusal(current *topology.Topology, cause error) *refusalError {
	return &refusalError{error: cause, scopeID: witness.GetScope(current).ID}
}

func (e *refusalError) Unwrap() error { return e.error }

// hasRefusalEnded reports, without the repository, whether the last result is a refusal that no longer applies. This node
// may have read the timeline or the fence of its own cluster before it had that topology.
func (h *Holder) hasRefusalEnded() bool {
	last, isRefusal := errors.AsType[*refusalError](h.headCheck.getResult())
	return isRefusal && (last.scopeID != witness.GetScope(h.GetTopology()).ID || last.published != nil && !h.isExcludedBy(*last.published))
}
