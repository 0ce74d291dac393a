package lease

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
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/incarnation"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/witness"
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
	errNoLease         = errors.New("neither the coordinator nor the repository confirms that this node's shards are current")
	errTimelineWaiting = errors.New("the cluster has started a new timeline, and waits until the leases of the former one have ended")
	errFenced          = errors.New("a restore or a recovery has replaced shards in this node's absence")
)

// lease applies only in the timeline in which it was requested.
type lease struct {
	timeline string
	// expiry counts from Holder.originTime.
	expiry time.Duration
}

// Holder maintains this node's lease.
type Holder struct {
	*system.Node
	// WriteLastRecord shows a disk that still uses the former repository at location that the cluster has run on.
	WriteLastRecord func(location string) error

	prober     *health.Prober
	timelines  *timeline.Keeper
	headCheck  headCheck
	originTime time.Time
	// lease is nil before the first renewal. mutex serializes its changes.
	lease atomic.Pointer[lease]
	mutex sync.Mutex
	// missedPause holds the result of readMissedPause until the coordinator grants a lease.
	missedPause atomic.Pointer[MissedPause]
}

// Grantor grants leases and publishes fences during one coordinator term.
type Grantor struct {
	*system.Coordinator
	holder       *Holder
	claimant     *incarnation.Claimant
	timelineTerm *timeline.Term
}

// NewHolder returns a Holder without a lease.
func NewHolder(node *system.Node, prober *health.Prober, timelines *timeline.Keeper) *Holder {
	return &Holder{Node: node, prober: prober, timelines: timelines, originTime: time.Now()}
}

// BeginTerm returns the Grantor of term.
func (h *Holder) BeginTerm(term *system.Coordinator, claimant *incarnation.Claimant, timelineTerm *timeline.Term) *Grantor {
	return &Grantor{term, h, claimant, timelineTerm}
}

// Listen serves requests for leases on peers. getGrantor returns nil unless this node is the coordinator.
func Listen(peers *transport.Transport, getGrantor func() *Grantor) {
	system.HandleAsCoordinator(peers, getGrantor, leaseMethod, (*Grantor).handleLease)
}

// Start begins to renew the lease.
func (h *Holder) Start() {
	h.Routines.Go(h.renewFromCoordinator)
	h.Routines.Go(h.renewFromRepository)
	h.Routines.Go(h.repeatHeadChecks)
	h.Routines.Go(h.reportMissingLease)
}

// CheckLease fails while this node has no lease, or its timeline waits for those of others.
func (h *Holder) CheckLease() error {
	switch {
	case h.getRemainingTime() <= 0:
		return errNoLease
	case h.GetTopology().IsTimelineWaiting():
		return errTimelineWaiting
	}
	return nil
}

// RenewIfExpired asks the coordinator once, if this node has no lease.
func (h *Holder) RenewIfExpired() {
	if h.getRemainingTime() <= 0 {
		_ = h.renewWith(h.askCoordinator) // renewFromCoordinator repeats it.
	}
}

func (h *Holder) getRemainingTime() time.Duration {
	held := h.lease.Load()
	if held == nil || !h.GetTopology().IsInTimeline(held.timeline) {
		return -time.Since(h.originTime)
	}
	return held.expiry - time.Since(h.originTime)
}

// renewWith extends the lease from the start of confirm, if that succeeds.
func (h *Holder) renewWith(confirm func() error) error {
	next := lease{h.GetTopology().GetTimeline(), time.Since(h.originTime) + leaseDuration}
	if err := confirm(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.timelines.CheckLeaseAllowed(); err != nil {
		return err
	}
	if !h.GetTopology().IsInTimeline(next.timeline) {
		return errors.New("the node has entered another timeline during the request")
	}
	if held := h.lease.Load(); held == nil || held.expiry < next.expiry {
		h.lease.Store(&next)
	}
	return nil
}

func (h *Holder) askCoordinator() error {
	ctx, cancel := context.WithTimeout(h.Context, leaseDuration/2)
	defer cancel()
	pause := h.missedPause.Load()
	delta, err := system.CallCoordinator(ctx, h.Node, leaseMethod, leaseRequest{h.GetTopology().Version})
	if err == nil {
		err = h.MergeTopology(delta, nil)
	}
	if err == nil && !h.GetTopology().IsUp(h.GetID()) {
		return errFenced
	}
	if err == nil {
		h.missedPause.CompareAndSwap(pause, nil) // It may stem from a copy, or from a history that the cluster has abandoned.
	}
	return err
}

func (h *Holder) askRepository() error {
	current := h.GetTopology()
	var reads errgroup.Group
	reads.Go(func() error { return h.readMissedPause(current) })
	reads.Go(func() error { return cmp.Or(h.readHead(h.Context, current, witness.Timeout)) })
	published, err := h.readFence(h.Context, current)
	if err == nil && published.excludesNode(current, h.GetID()) {
		err = errFenced
	}
	return cmp.Or(err, reads.Wait())
}

func (h *Holder) renewFromCoordinator() {
	for delay := time.Duration(0); syncutil.Sleep(h.Context, delay) == nil; {
		if delay = leaseRenewalInterval; h.renewWith(h.askCoordinator) != nil {
			delay = max(leaseRetryInterval, system.ComputeSpread(h.GetTopology()))
		}
	}
}

// reportMissingLease keeps leaderships away from a node that would refuse their clients. The first lease of an ordinary
// start precedes the first check, and that of a new node is awaited, so that neither moves a leadership.
func (h *Holder) reportMissingLease() {
	for wasMissing := false; syncutil.Sleep(h.Context, leaseRetryInterval) == nil; {
		isNewNode := h.Identity.ClusterID == "" && h.lease.Load() == nil
		if isMissing := h.getRemainingTime() <= 0 && !isNewNode; isMissing != wasMissing {
			h.Host.SetLeaseMissing(isMissing)
			wasMissing = isMissing
		}
	}
}

func (h *Holder) renewFromRepository() {
	warning := rate.Sometimes{Interval: leaseDuration}
	for delay := time.Duration(0); syncutil.Sleep(h.Context, delay) == nil; delay = max(leaseRetryInterval, h.getRemainingTime()-minRemainingLease) {
		if h.getRemainingTime() > minRemainingLease {
			continue
		}
		if err := h.renewWith(h.askRepository); err != nil && h.getRemainingTime() < 0 && time.Since(h.originTime) > leaseDuration {
			warning.Do(func() { h.Logger.Warn("refusing clients, because "+errNoLease.Error(), "repository_error", err) })
		}
	}
}

func (g *Grantor) handleLease(from base.NodeID, request leaseRequest) ([]byte, error) {
	if from == 0 {
		return nil, system.ErrCallerNotMember
	}
	if err := errors.Join(g.CheckFence(), g.Confirm()); err != nil {
		return nil, err
	}
	return g.GetTopology().EncodeDelta(request.KnownVersion), nil
}
