package cluster

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// A node answers clients only for leaseDuration after the coordinator or the repository has confirmed that
// no restore or recovery is replacing its shards. models/backup/lease.pml checks the protocol.
const (
	leaseDuration        = 10 * time.Second
	leaseRenewalInterval = 2 * time.Second
	// minRemainingLease is the remaining time below which a node asks the repository too.
	minRemainingLease  = 7 * time.Second
	leaseRetryInterval = 250 * time.Millisecond
)

// leaseMethod takes the caller's topology version, and returns the delta since then.
var leaseMethod = transport.Method[leaseRequest, []byte]{Name: "cluster.lease"}

type leaseRequest struct{ KnownVersion uint64 }

var (
	errNoLease = errors.New("neither the coordinator nor the repository confirms that this node's shards are current")
	errFenced  = errors.New("a restore or a recovery has replaced shards in this node's absence")
)

type lease struct {
	*Member
	// expiryNanoseconds counts from originTime. mutex serializes its changes.
	originTime        time.Time
	expiryNanoseconds atomic.Int64
	mutex             sync.Mutex
	// missedPause holds the result of readMissedPause until the coordinator grants a lease.
	missedPause atomic.Pointer[MissedPause]
}

func (l *lease) getRemainingTime() time.Duration {
	return time.Duration(l.expiryNanoseconds.Load()) - time.Since(l.originTime)
}

func usesLeases(current *topology.Topology) bool {
	return current.ClusterVersion >= base.ClusterVersion3
}

// renewWith extends the lease from the start of confirm, if that succeeds.
func (l *lease) renewWith(confirm func() error) error {
	expiry := time.Since(l.originTime) + leaseDuration
	if usesLeases(l.GetTopology()) {
		if err := confirm(); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expiryNanoseconds.Store(max(l.expiryNanoseconds.Load(), int64(expiry)))
	return nil
}

func (l *lease) askCoordinator() error {
	ctx, cancel := context.WithTimeout(l.ctx, leaseDuration/2)
	defer cancel()
	pause := l.missedPause.Load()
	delta, err := callCoordinator(ctx, l.localNode, leaseMethod, leaseRequest{l.GetTopology().Version})
	if err == nil {
		err = l.mergeTopology(delta, nil)
	}
	if err == nil && !l.GetTopology().IsUp(l.GetID()) {
		return errFenced
	}
	if err == nil {
		l.missedPause.CompareAndSwap(pause, nil) // It may stem from a copy, or from a history that the cluster has abandoned.
	}
	return err
}

func (l *lease) askRepository() error {
	current := l.GetTopology()
	var pauseRead errgroup.Group
	pauseRead.Go(func() error { return l.readMissedPause(current) })
	published, err := l.readFence(l.ctx, current)
	if err == nil && published.excludesNode(current, l.GetID()) {
		err = errFenced
	}
	return cmp.Or(err, pauseRead.Wait())
}

func (l *lease) renewFromCoordinator() {
	l.routines.Go(l.prepareReformChecks)
	l.routines.Go(l.reportMissingLease)
	for delay := time.Duration(0); syncutil.Sleep(l.ctx, delay) == nil; {
		if delay = leaseRenewalInterval; l.renewWith(l.askCoordinator) != nil {
			delay = max(leaseRetryInterval, computeSpread(l.GetTopology()))
		}
	}
}

// reportMissingLease keeps leaderships away from a node that would refuse their clients. The first lease of an ordinary
// start precedes the first check, and that of a new node is awaited, so that neither moves a leadership.
func (l *lease) reportMissingLease() {
	for wasMissing := false; syncutil.Sleep(l.ctx, leaseRetryInterval) == nil; {
		isNewNode := l.identity.ClusterID == "" && l.expiryNanoseconds.Load() == 0
		if isMissing := usesLeases(l.GetTopology()) && l.getRemainingTime() <= 0 && !isNewNode; isMissing != wasMissing {
			l.host.SetLeaseMissing(isMissing)
			wasMissing = isMissing
		}
	}
}

func (l *lease) renewFromRepository() {
	warning := rate.Sometimes{Interval: leaseDuration}
	for delay := time.Duration(0); syncutil.Sleep(l.ctx, delay) == nil; delay = max(leaseRetryInterval, l.getRemainingTime()-minRemainingLease) {
		if l.getRemainingTime() > minRemainingLease {
			continue
		}
		if err := l.renewWith(l.askRepository); err != nil && l.getRemainingTime() < 0 && time.Since(l.originTime) > leaseDuration {
			warning.Do(func() { l.logger.Warn("refusing clients, because "+errNoLease.Error(), "repository_error", err) })
		}
	}
}

func (c *Coordinator) handleLease(from base.NodeID, request leaseRequest) ([]byte, error) {
	if from == 0 {
		return nil, errCallerNotMember
	}
	if err := errors.Join(c.checkNotReformed(), c.Confirm()); err != nil {
		return nil, err
	}
	return c.GetTopology().EncodeDelta(request.KnownVersion), nil
}
