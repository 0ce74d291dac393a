package lease

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

var (
	errNoPairedLease = errors.New("this node has the role FENCED until the standby or the repository confirms that the standby was not promoted; see `stillpoint standby status`")
	errPromoted      = errors.New("the standby was promoted")
	errFirstLease    = errors.New("a standby is registered, so the repository cannot grant the first lease after a restart of all nodes")
)

var renewMethod = transport.Method[struct{}, struct{}]{Name: "cluster.renew_lease"}

// siteView is the decoded site state of one topology.
type siteView struct {
	topology *topology.Topology
	state    site.State
	roleErr  error
}

// getSiteView decodes each topology once.
func (h *Holder) getSiteView(current *topology.Topology) *siteView {
	view := h.siteView.Load()
	if view == nil || view.topology != current {
		view = &siteView{topology: current}
		if current != nil {
			view.state = site.ReadState(current)
		}
		view.roleErr = view.state.CheckRole()
		h.siteView.Store(view)
	}
	return view
}

// HasStandby reports whether this node knows of a registered standby. It is cheap.
func (h *Holder) HasStandby() bool {
	return h.getSiteView(h.GetTopology()).state.Phase == site.PhasePaired
}

// CheckServing fails unless this node has a lease, and the cluster has site.RolePrimary. It is cheap.
func (h *Holder) CheckServing() error {
	// A lease begins after the topology of its grant is stored, so it must be read first.
	leaseErr := h.CheckLease()
	if err := h.getSiteView(h.GetTopology()).roleErr; err != nil {
		return err
	}
	return leaseErr
}

// CheckReply fails if a result that is already decided must not be sent, because another site or generation may be
// serving without it. The final cut of a switchover includes all such results. It is cheap.
func (h *Holder) CheckReply() error {
	leaseErr := h.CheckLease()
	if view := h.getSiteView(h.GetTopology()); view.roleErr != nil && !view.state.IsPrimary() {
		return view.roleErr
	}
	return leaseErr
}

// checkRegistrations must succeed before a lease from the repository begins. `standby promote --source-stopped` may
// leave no trace there, so it gives none to a primary with a standby whose nodes have all been stopped.
func (h *Holder) checkRegistrations(current *topology.Topology) error {
	state := h.getSiteView(current).state
	recorded, err := h.Witness.GetStore(current).ReadRegistrations(h.Context)
	hasStandby := state.Phase == site.PhasePaired || recorded.HasUnknownStandby(state.Registration)
	switch {
	case state.IsPrimary() && recorded.FencesPrimary(state.Registration):
		return errPromoted
	case hasStandby && !h.hasServed.Load():
		return errFirstLease
	}
	return err
}

// hasHadLease reports whether this process has ever had a lease.
func (h *Holder) hasHadLease() bool { return h.expiryNanoseconds.Load() != 0 }

// getGrantDuration returns how long a lease may last that is granted now with current.
func (g *Grantor) getGrantDuration(current *topology.Topology) time.Duration {
	if g.holder.getSiteView(current).state.Phase == site.PhasePaired {
		return g.holder.getRemainingTime()
	}
	return leaseDuration
}

// RenewFromStandby extends the coordinator's own lease from the start of requestLease, if that succeeds.
func (g *Grantor) RenewFromStandby(requestLease func() error) error {
	return g.holder.renewWith(func() (time.Duration, error) {
		if err := requestLease(); err != nil {
			return 0, err
		}
		return leaseDuration, g.confirmAuthority()
	})
}

// RenewFromRepository extends the coordinator's own lease early, so that the other nodes need not ask the repository.
func (g *Grantor) RenewFromRepository() error { return g.holder.renewWith(g.holder.askRepository) }

// DistributeLeases makes the nodes that are up renew their leases now, which also gives them the current topology. A
// node that misses the call does so within leaseRenewalInterval.
func (g *Grantor) DistributeLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range g.GetTopology().Nodes {
		if !node.IsDown {
			calls.Go(func() { _, _ = renewMethod.Call(ctx, g.holder.Transport, node.ID, struct{}{}) })
		}
	}
	calls.Wait()
}

func (h *Holder) handleRenewal(context.Context, struct{}) (struct{}, error) {
	if h.GetTopology() == nil || !h.IsRegistered.Load() {
		return struct{}{}, system.ErrNotInitialized
	}
	return struct{}{}, h.renewWith(h.askCoordinator)
}

// WaitForExpiry returns once every lease that was requested before the call has expired.
func WaitForExpiry(ctx context.Context) error { return syncutil.Sleep(ctx, fenceDuration) }
