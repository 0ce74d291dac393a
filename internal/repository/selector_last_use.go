package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The last cut of a repository stands for a later time only if the cluster still used that repository then. Its statements and
// its claims of incarnations show that. A notice shows that it has moved, but may be absent, as in an outdated copy.

// registerTimeout bounds a read of a register by a selector.
const registerTimeout = time.Minute

// lastUse is what a repository records of the end of a series.
type lastUse struct {
	// registers has the incarnations of the writer of the series.
	registers witness.Store
	// recordTime is that of the newest statement or claim.
	recordTime    time.Time
	hasDatedClaim bool
	// nextLocation is the repository to which the cluster has moved, if a notice says so.
	nextLocation string
}

// checkRepositoryInUse returns ErrTimeInGap if the cluster may have cut in another repository between selected and limit.
// For maxTime, which asks for the newest state of a cluster that may be lost, it requires a notice of that.
func (s Selector) checkRepositoryInUse(ctx context.Context, selector string, selected Manifest, limit time.Time) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("resolve %s: %w", selector, err)
		}
	}()
	// A record can only cause a refusal here, so it needs no trusted signature.
	source := s.repository.withoutSignatureChecks()
	head, err := cutSearch{repository: source, limit: limit}.readHead(ctx, selected.GetSeries())
	recordTime := cmp.Or(head.Manifest, &selected).CutTime
	if !head.IsRetired {
		recordTime = getLaterTime(recordTime, head.Time)
	}
	if err != nil || !limit.After(recordTime) {
		return err
	}
	use, err := source.readLastUse(ctx, selected.GetSeries(), recordTime)
	if err != nil || !limit.After(use.recordTime) {
		return err
	}
	if use.nextLocation == "" {
		isWithin := func(interval time.Duration) bool { return limit.Sub(use.recordTime) <= interval+maxPointDelay }
		// Without a dated claim, the next record of a running cluster is its next recovery point.
		if limit.Equal(maxTime) || isWithin(0) || !use.hasDatedClaim && isWithin(max(s.readPointInterval(ctx, head), idlePointInterval)) {
			return nil
		}
	}
	// A later series in this repository says where the cluster was in between, and Resolve has checked that.
	if next, err := s.findNextCutInGap(ctx, selected, limit); err != nil || next.ID != "" {
		return err
	}
	lastCut := fmt.Sprintf("the last cut before it in this repository is %s, cut at %s", selected.ID, selected.CutTime.Format(time.RFC3339))
	if use.nextLocation != "" {
		return fmt.Errorf("%w: %s, but the cluster has moved to the repository %.200q; give that repository, or the id", ErrTimeInGap, lastCut, use.nextLocation)
	}
	// The cluster may still run here, if limit is in the future, its coordinator's clock is behind, or that is of release 0.3.0.
	isQuiet, err := use.registers.ObserveIncarnation(ctx)
	if err == nil && !isQuiet || ignoreAbsentRegister(err) != nil {
		return err
	}
	return fmt.Errorf("%w: %s, and nothing shows that the cluster has used this repository since %s; if it has continued in another one, give that, and otherwise @now or the id",
		ErrTimeInGap, lastCut, use.recordTime.Format(time.RFC3339))
}

// readLastUse reads the registers of series, whose newest statement is from headTime.
func (r *Repository) readLastUse(ctx context.Context, series string, headTime time.Time) (lastUse, error) {
	start, err := r.readSeriesStart(ctx, series)
	if ignoreUnusable(err) != nil {
		return lastUse{}, err
	}
	client := &witness.Client{OpenDriver: func(context.Context, string, *memory.Account) (driver.Driver, error) { return r.driver, nil }}
	registers := client.GetReaderStore(cmp.Or(r.location, series), GetClusterID(series)).WithScopeNumber(*cmp.Or(start.Scope, new(int64))).WithTimeout(registerTimeout)
	claim, claimErr := registers.ReadIncarnation(ctx)
	notice, noticeErr := registers.ReadNotice(ctx, series)
	use := lastUse{registers: registers, recordTime: getLaterTime(headTime, claim.Time), hasDatedClaim: !claim.Time.IsZero()}
	// A claim that follows the move shows that the new location is another name of this repository, or that the cluster has returned.
	isMove := notice.StoredIn != "" && notice.StoredIn != notice.Repository
	if isMove && claim.TopologyVersion < notice.TopologyVersion && !IsSameLocation(notice.Repository, r.location) {
		use.nextLocation = notice.Repository
	}
	return use, cmp.Or(ignoreAbsentRegister(claimErr), ignoreAbsentRegister(noticeErr))
}

// ignoreAbsentRegister returns nil for a lasting error, because a reader of cuts needs no access to the registers.
func ignoreAbsentRegister(err error) error {
	if errors.Is(err, witness.ErrNotMounted) {
		return nil
	}
	return ignoreUnusable(err)
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
