package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// stopWarningDelay is how long a cluster must claim no incarnation before a waiting feed says so.
const stopWarningDelay = time.Minute

// errNoAnswer means that a read of a register has timed out, as in an outage.
var errNoAnswer = errors.New("a register in witness/ was not read in time")

// writerObserver tells from the incarnations whether the writer of a series runs.
type writerObserver struct {
	client witness.Client
	// claim is the last one that was read for the series seriesID, at readTime. It was first read at claimTime, and had
	// replaced another, which was read just before, if isFresh.
	seriesID            string
	claim               witness.Claim
	claimTime, readTime time.Time
	isFresh             bool
}

func wrapObservationError(ctx context.Context, err error) error {
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	return fmt.Errorf("cannot tell whether the cluster runs; permit reads of %s, or choose a series with --source-cluster: %w", witness.Prefix, err)
}

// observeScope reports whether nobody claims incarnations of scope in the store of s. An unknown scope counts as quiet.
func (w *writerObserver) observeScope(ctx context.Context, s *series, scope *int64) (isQuiet bool, err error) {
	if scope == nil {
		return true, nil
	}
	isQuiet, err = s.getRegisters(&w.client).WithScopeNumber(*scope).ObserveIncarnation(ctx)
	return isQuiet, wrapObservationError(ctx, err)
}

// hasReplaced reports whether the writer of predecessor has claimed no incarnation since successor started.
func (w *writerObserver) hasReplaced(ctx context.Context, successor *series, predecessor *repository.Predecessor) (bool, error) {
	if predecessor.Scope == nil {
		return false, nil
	}
	isUnchanged := func() (bool, error) {
		newest, err := successor.getRegisters(&w.client).WithScopeNumber(*predecessor.Scope).ReadIncarnation(ctx)
		return err == nil && newest.Number == predecessor.Incarnation, wrapObservationError(ctx, err)
	}
	if isSame, err := isUnchanged(); !isSame {
		return false, err
	}
	if isQuiet, err := w.observeScope(ctx, successor, predecessor.Scope); !isQuiet {
		return false, err
	}
	return isUnchanged()
}

func (w *writerObserver) readClaim(ctx context.Context, s *series, scope int64) error {
	newest, err := s.getRegisters(&w.client).WithScopeNumber(scope).ReadIncarnation(ctx)
	if err != nil {
		return wrapObservationError(ctx, err)
	}
	if isSameSeries := w.seriesID == s.Series; !isSameSeries || w.claim != newest.Claim {
		w.isFresh = isSameSeries && time.Since(w.readTime) < witness.ObservationDuration
		w.seriesID, w.claim, w.claimTime = s.Series, newest.Claim, time.Now()
	}
	w.readTime = time.Now()
	return nil
}

// isRunning reports whether the writer of s claims incarnations. It waits for a claim only if it has seen none recently.
func (w *writerObserver) isRunning(ctx context.Context, s *series, scope *int64) (bool, error) {
	if scope == nil {
		return false, nil
	}
	if err := w.readClaim(ctx, s, *scope); err != nil || w.isFresh && time.Since(w.claimTime) < witness.ObservationDuration {
		return err == nil, err
	}
	isQuiet, err := w.observeScope(ctx, s, scope)
	return !isQuiet && err == nil, err
}

// isLongStopped reports whether its calls have read the same claim for stopWarningDelay.
func (w *writerObserver) isLongStopped(ctx context.Context, s *series, scope *int64) bool {
	return scope != nil && w.readClaim(ctx, s, *scope) == nil && w.claim.Number > 0 && time.Since(w.claimTime) >= stopWarningDelay
}
