package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The last cut of a repository stands for no time after the cluster has left that repository. A notice shows the move,
// and the statements and the claims of incarnations show until when the cluster had not made it.

// registerTimeout bounds a read of a register by a selector.
const registerTimeout = time.Minute

// lastUse is the newest claim of one writer in a repository, and the newest notice of its series.
type lastUse struct {
	claim  witness.Incarnation
	notice witness.Notice
}

// hasLeft reports whether the writer has moved from the repository at location to another one.
func (u lastUse) hasLeft(location string) bool {
	isMove := u.notice.StoredIn != "" && u.notice.StoredIn != u.notice.Repository
	// A claim that follows the move shows that the new location is another name of this repository, or that the cluster has returned.
	return isMove && u.claim.TopologyVersion < u.notice.TopologyVersion && !IsSameLocation(u.notice.Repository, location)
}

// checkRepositoryInUse returns ErrTimeInGap if the repository records a move of the cluster that may precede limit.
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
	use, err := source.readLastUse(ctx, selected.GetSeries())
	if err != nil || !use.hasLeft(source.location) || !limit.After(use.claim.Time) {
		return err
	}
	// A later series in this repository says where the cluster was in between, and Resolve has checked that.
	if next, err := s.findNextCutInGap(ctx, selected, limit); err != nil || next.ID != "" {
		return err
	}
	return fmt.Errorf("%w: the last cut before it in this repository is %s, cut at %s, but the cluster has moved to the repository %.200q; give that repository, or the id",
		ErrTimeInGap, selected.ID, selected.CutTime.Format(time.RFC3339), use.notice.Repository)
}

// readLastUse reads the registers of series and of its successors, which may have no cut. Those of another scope are of a
// rollback or of a clone, so the result is that of the scope with the latest claim.
func (r *Repository) readLastUse(ctx context.Context, series string) (lastUse, error) {
	successorIDs, err := r.ListSuccessors(ctx, series)
	if err != nil {
		return lastUse{}, err
	}
	registers := r.getRegisters(series)
	uses := map[int64]lastUse{}
	var firstScope, latestScope int64
	for _, id := range append([]string{series}, successorIDs...) {
		start, err := r.readSeriesStart(ctx, id)
		if ignoreUnusable(err) != nil {
			return lastUse{}, err
		}
		scope := *cmp.Or(start.Scope, &firstScope)
		if id == series {
			firstScope, latestScope = scope, scope
		}
		use, isRead := uses[scope]
		var claimErr error
		if !isRead {
			use.claim, claimErr = registers.WithScopeNumber(scope).ReadIncarnation(ctx)
		}
		notice, noticeErr := registers.ReadNotice(ctx, id)
		if err := cmp.Or(ignoreAbsentRegister(claimErr), ignoreAbsentRegister(noticeErr)); err != nil {
			return lastUse{}, err
		}
		if notice.TopologyVersion > use.notice.TopologyVersion {
			use.notice = notice
		}
		uses[scope] = use
		if use.claim.Time.After(uses[latestScope].claim.Time) {
			latestScope = scope
		}
	}
	return uses[latestScope], nil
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
