package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	// outcomeInterval is the time between reads of the repository while the other site is silent.
	outcomeInterval = time.Second
	// repositoryFaultPoint fails a standby's access to the registrations of its primary.
	repositoryFaultPoint = "standby.repository"
)

var errCopy = errors.New("another cluster has used the repository under this cluster's id since the standby last answered, so this one may be a copy; a copy needs `stillpoint node fork`")

func (c *coordinator) getScopeNumber() int64 {
	return witness.GetScope(c.term.GetTopology()).GetNumber()
}

// getPrimaryStore returns the registers in the repository of the site that is the primary in state.
func (c *coordinator) getPrimaryStore(state site.State) (witness.Store, error) {
	if !state.IsStandby() {
		return c.Member.Witness.GetStore(c.term.GetTopology()), nil
	}
	stored, err := c.loadLink()
	return c.Member.Witness.GetReaderStore(stored.Source.Repository, state.PeerID), cmp.Or(err, fault.Inject(repositoryFaultPoint))
}

// readOutcomes reads the primary's repository, and commits what follows for the registration of state.
func (c *coordinator) readOutcomes(ctx context.Context, state site.State) (recorded witness.Registrations, err error) {
	store, err := c.getPrimaryStore(state)
	if err == nil {
		recorded, err = store.ReadRegistrations(ctx)
	}
	if err != nil {
		return recorded, fmt.Errorf("read the registrations in the primary's repository: %w", err)
	}
	return recorded, c.applyOutcomes(state, recorded)
}

// checkPrimaryRepository fails if the standby could not record its promotion.
func (c *coordinator) checkPrimaryRepository(ctx context.Context, state site.State) error {
	store, err := c.getPrimaryStore(state)
	if err == nil {
		err = store.RewriteRegistrations(ctx)
	}
	if err != nil {
		return fmt.Errorf("create an object under %s in the primary's repository: %w", witness.Prefix, err)
	}
	return nil
}

// checkRepositories fails if a switchover could not record its outcome, or the registration that follows it.
func (c *coordinator) checkRepositories(ctx context.Context, state site.State) error {
	var checks errgroup.Group
	checks.Go(func() error { return c.checkPrimaryRepository(ctx, state) })
	checks.Go(func() error {
		if err := c.Member.Witness.GetStore(c.term.GetTopology()).RewriteRegistrations(ctx); err != nil {
			return fmt.Errorf("write to the standby's own repository: %w", err)
		}
		return nil
	})
	return checks.Wait()
}

// recordOutcome gives the registration of state outcome, unless it has one, commits what follows, and returns the one it has.
func (c *coordinator) recordOutcome(ctx context.Context, state site.State, outcome witness.Outcome) (witness.Outcome, error) {
	var recorded witness.Registrations
	store, err := c.getPrimaryStore(state)
	if err == nil {
		recorded, err = store.RecordRegistration(ctx, state.Registration, outcome)
	}
	if err != nil {
		return witness.OutcomeUndecided, fmt.Errorf("record registration %d in the primary's repository: %w", state.Registration, err)
	}
	return recorded.GetOutcome(state.Registration), cmp.Or(fault.Inject("standby.recorded"), c.applyOutcomes(state, recorded))
}

func (c *coordinator) applyOutcomes(readState site.State, recorded witness.Registrations) error {
	_, err := c.editDocuments(func(state *site.State, _ *link) error {
		if state.Registration == readState.Registration && state.IsStandby() == readState.IsStandby() {
			state.ApplyOutcomes(recorded, c.getScopeNumber())
		}
		return nil
	})
	return err
}

// watchOutcomes uses the repository for whatever the other site does not deliver. A primary without a standby reads it
// too, because it has missed a registration if it has started from older copies of its disks, or re-formed its system group.
func (c *coordinator) watchOutcomes(ctx context.Context) {
	mayHaveUnknownStandby := true
	for delay := time.Duration(0); syncutil.Sleep(ctx, delay) == nil; delay = outcomeInterval {
		state, last := c.getState(), c.contact.getLastResult()
		isSilent := time.Since(cmp.Or(last.responseTime, c.term.ElectionTime)) > outcomeInterval
		var err error
		switch {
		case !c.term.GetTopology().ClusterVersion.Supports(base.FeatureStandby):
		case state.Phase == site.PhasePaired && (isSilent || !last.isGrant):
			_ = c.term.RenewFromRepository() // The node reports why it has no lease.
			_, err = c.readOutcomes(ctx, state)
		case state.Phase == site.PhasePaired:
			err = c.replaceState(state, func(state *site.State) { state.ScopeNumber = c.getScopeNumber() })
		case state.IsStandby() && isSilent:
			_, err = c.readOutcomes(ctx, state)
		case state.Phase == site.PhaseSingle && mayHaveUnknownStandby:
			_, err = c.readOutcomes(ctx, state)
			mayHaveUnknownStandby = err != nil
		}
		if err != nil {
			c.Logger.Debug("cannot check the registration of the standby", "error", err)
		}
	}
}
