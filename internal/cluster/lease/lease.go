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
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// A node answers clients only for leaseDuration after the coordinator or the repository has confirmed that
// no restore, recovery or promotion is replacing its shards. models/backup/lease.pml and models/sites/standby.pml check the protocol.
const (
	leaseDuration        = 10 * time.Second
	leaseRenewalInterval = 2 * time.Second
	// minRemainingLease is the remaining time below which a node asks the repository too.
	minRemainingLease  = 7 * time.Second
	leaseRetryInterval = 250 * time.Millisecond
)

var grantMethod = transport.Method[leaseRequest, grant]{Name: "cluster.grant_lease"}

// leaseMethod replaces grantMethod without base.FeatureStandby. It returns only the delta.
var leaseMethod = transport.Method[leaseRequest, []byte]{Name: "cluster.lease"}

type leaseRequest struct {
	KnownVersion uint64
	// HasServed is the sender's Holder.hasServed. It needs base.FeatureStandby.
	HasServed bool `json:",omitempty"`
}

type grant struct {
	// Delta has the changes of the topology since leaseRequest.KnownVersion.
	Delta []byte
	// Duration counts from the request. It is not positive if the coordinator has no lease to pass on.
	Duration time.Duration
}

var (
	errNoLease = errors.New("neither the coordinator nor the repository confirms that this node's shards are current")
	errFenced  = errors.New("a restore or a recovery has replaced shards in this node's absence")
)

// Holder maintains this node's lease.
type Holder struct {
	*system.Node
	prober      *health.Prober
	reformCheck reformCheck
	// expiryNanoseconds counts from originTime. mutex serializes its changes.
	originTime        time.Time
	expiryNanoseconds atomic.Int64
	mutex             sync.Mutex
	// hasServed is set once this process has had a lease, or was asked for one by a process that has it set. The nodes
	// have then never all been stopped since the cluster last served.
	hasServed atomic.Bool
	// missedPause holds the result of readMissedPause until the coordinator grants a lease.
	missedPause atomic.Pointer[MissedPause]
	siteView    atomic.Pointer[siteView]
}

// Grantor grants leases and publishes fences during one coordinator term.
type Grantor struct {
	*system.Coordinator
	holder   *Holder
	claimant *incarnation.Claimant
}

// NewHolder returns a Holder without a lease.
func NewHolder(node *system.Node, prober *health.Prober) *Holder {
	return &Holder{Node: node, prober: prober, originTime: time.Now()}
}

// BeginTerm returns the Grantor of term.
func (h *Holder) BeginTerm(term *system.Coordinator, claimant *incarnation.Claimant) *Grantor {
	return &Grantor{term, h, claimant}
}

// Listen serves requests for leases on peers. getGrantor returns nil unless this node is the coordinator.
func (h *Holder) Listen(peers *transport.Transport, getGrantor func() *Grantor) {
	system.HandleFromMember(peers, renewMethod, h.handleRenewal)
	system.HandleAsCoordinator(peers, getGrantor, grantMethod, (*Grantor).grantLease)
	system.HandleAsCoordinator(peers, getGrantor, leaseMethod, func(g *Grantor, from base.NodeID, request leaseRequest) ([]byte, error) {
		granted, err := g.grantLease(from, request)
		return granted.Delta, err
	})
}

// Start begins to renew the lease.
func (h *Holder) Start() {
	h.Routines.Go(h.renewFromCoordinator)
	h.Routines.Go(h.renewFromRepository)
	h.Routines.Go(h.prepareReformChecks)
	h.Routines.Go(h.reportMissingLease)
}

// CheckLease fails while this node has no lease.
func (h *Holder) CheckLease() error {
	switch {
	case h.getRemainingTime() > 0:
		return nil
	case h.HasStandby():
		return errNoPairedLease
	}
	return errNoLease
}

// RenewIfExpired asks the coordinator once, if this node has no lease.
func (h *Holder) RenewIfExpired() {
	if h.getRemainingTime() <= 0 {
		_ = h.renewWith(h.askCoordinator) // renewFromCoordinator repeats it.
	}
}

func (h *Holder) getRemainingTime() time.Duration {
	return time.Duration(h.expiryNanoseconds.Load()) - time.Since(h.originTime)
}

// renewWith extends the lease to the duration that requestLease returns, counted from its start.
func (h *Holder) renewWith(requestLease func() (time.Duration, error)) error {
	requestTime := time.Since(h.originTime)
	duration, err := requestLease()
	if err != nil || duration <= 0 {
		return cmp.Or(err, errNoPairedLease)
	}
	expiry := requestTime + duration
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.expiryNanoseconds.Store(max(h.expiryNanoseconds.Load(), int64(expiry)))
	h.hasServed.Store(true)
	return nil
}

func (h *Holder) askCoordinator() (time.Duration, error) {
	ctx, cancel := context.WithTimeout(h.Context, leaseDuration/2)
	defer cancel()
	pause := h.missedPause.Load()
	duration, err := h.requestGrant(ctx)
	if err == nil && !h.GetTopology().IsUp(h.GetID()) {
		return 0, errFenced
	}
	if err == nil {
		h.missedPause.CompareAndSwap(pause, nil) // It may stem from a copy, or from a history that the cluster has abandoned.
	}
	return duration, err
}

// requestGrant merges the coordinator's topology, and returns the duration of its grant.
func (h *Holder) requestGrant(ctx context.Context) (_ time.Duration, err error) {
	known := h.GetTopology()
	granted, hasDuration := grant{Duration: leaseDuration}, known.ClusterVersion.Supports(base.FeatureStandby)
	if hasDuration {
		granted, err = system.CallCoordinator(ctx, h.Node, grantMethod, leaseRequest{known.Version, h.hasServed.Load()})
	} else {
		granted.Delta, err = system.CallCoordinator(ctx, h.Node, leaseMethod, leaseRequest{KnownVersion: known.Version})
	}
	if err == nil {
		err = h.MergeTopology(granted.Delta, nil)
	}
	if err == nil && !hasDuration && h.GetTopology().ClusterVersion.Supports(base.FeatureStandby) {
		return h.requestGrant(ctx)
	}
	return granted.Duration, err
}

func (h *Holder) askRepository() (time.Duration, error) {
	current := h.GetTopology()
	var reads errgroup.Group
	reads.Go(func() error { return h.readMissedPause(current) })
	reads.Go(func() error { return h.checkRegistrations(current) })
	published, err := h.readFence(h.Context, current)
	if err == nil && published.excludesNode(current, h.GetID()) {
		err = errFenced
	}
	return leaseDuration, cmp.Or(err, reads.Wait())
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
		isNewNode := h.Identity.ClusterID == "" && !h.hasHadLease()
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

// confirmAuthority must succeed between each request for a lease and its grant.
func (g *Grantor) confirmAuthority() error { return errors.Join(g.CheckFence(), g.Confirm()) }

func (g *Grantor) grantLease(from base.NodeID, request leaseRequest) (grant, error) {
	if from == 0 {
		return grant{}, system.ErrCallerNotMember
	}
	if request.HasServed {
		g.holder.hasServed.Store(true)
	}
	if err := g.confirmAuthority(); err != nil {
		return grant{}, err
	}
	current := g.GetTopology()
	return grant{current.EncodeDelta(request.KnownVersion), g.getGrantDuration(current)}, nil
}
