package witness

import (
	"cmp"
	"context"
)

// registrationsName is the same in every scope, so that a promotion also fences the copies of a primary.
const registrationsName = "standby"

// Outcome is the end of the registration of a standby.
type Outcome string

// The outcomes.
const (
	OutcomeUndecided Outcome = ""
	OutcomePromoted  Outcome = "PROMOTED"
	OutcomeDetached  Outcome = "DETACHED"
)

// Registrations sums up the registrations of a primary. All are in one register, so that a node finds the promotion of a
// standby of which it knows nothing.
type Registrations struct {
	// Last is the highest registration number, and Outcome belongs to it.
	Last         uint64  `json:"last"`
	Outcome      Outcome `json:"outcome,omitempty"`
	LastPromoted uint64  `json:"last_promoted,omitempty"`
}

// GetOutcome returns the outcome of registration for a site that knows of no later one.
func (r Registrations) GetOutcome(registration uint64) Outcome {
	switch {
	case registration == 0 || registration > r.Last:
		return OutcomeUndecided
	case registration == r.Last:
		return r.Outcome
	case registration == r.LastPromoted:
		return OutcomePromoted
	}
	return OutcomeDetached
}

// FencesPrimary reports whether a primary whose newest registration is known, or 0, has been replaced.
func (r Registrations) FencesPrimary(known uint64) bool { return r.LastPromoted >= max(known, 1) }

// HasUnknownStandby reports whether a registration after known has no outcome.
func (r Registrations) HasUnknownStandby(known uint64) bool {
	return r.Last > known && r.Outcome == OutcomeUndecided
}

// ReadRegistrations returns zeros if the cluster has never had a standby.
func (s Store) ReadRegistrations(ctx context.Context) (recorded Registrations, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[Registrations](s, registrationsName)
		recorded = last.contents
		return cmp.Or(err, last.damage)
	})
	return recorded, err
}

// RecordRegistration records registration with outcome, unless it already has one, and returns the resulting value.
func (s Store) RecordRegistration(ctx context.Context, registration uint64, outcome Outcome) (recorded Registrations, err error) {
	err = s.runSession(ctx, func(s session) error {
		return updateRegister(s, registrationsName, func(last entry[Registrations]) error {
			recorded = last.contents
			next := Registrations{Last: registration, Outcome: outcome, LastPromoted: recorded.LastPromoted}
			if outcome == OutcomePromoted {
				next.LastPromoted = registration
			}
			if last.damage != nil || next == recorded || recorded.GetOutcome(registration) != OutcomeUndecided {
				return last.damage
			}
			recorded = next
			return last.appendNext(s, next)
		})
	})
	if err != nil {
		return Registrations{}, err
	}
	return recorded, nil
}

// RewriteRegistrations appends the present value again, and so shows that RecordRegistration would work.
func (s Store) RewriteRegistrations(ctx context.Context) error {
	return s.runSession(ctx, func(s session) error {
		return updateRegister(s, registrationsName, func(last entry[Registrations]) error {
			if last.damage != nil {
				return last.damage
			}
			return last.appendNext(s, last.contents)
		})
	})
}
