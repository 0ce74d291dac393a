package repository

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// expectTimeResult checks selector for a reader and for a restore. An empty expectedAdvice means that it must select last.
func (c *modelCluster) expectTimeResult(selector string, last Manifest, expectedAdvice string) {
	c.t.Helper()
	selected, restoreErr := NewSelector(c.target).ResolveRestoreSource(c.t.Context(), selector, "")
	for _, err := range []error{restoreErr, NewSelector(c.target).CheckTimeIsCovered(c.t.Context(), selector, last)} {
		isRefused := errors.Is(err, ErrTimeInGap) && strings.Contains(err.Error(), expectedAdvice) && strings.Contains(err.Error(), last.ID)
		if expectedAdvice == "" && (err != nil || selected.ID != last.ID) || expectedAdvice != "" && !isRefused {
			c.t.Errorf("%s = %q with error %v, expected %s with the advice %q", selector, selected.ID, err, last.ID, expectedAdvice)
		}
	}
}

// formerRepository is the repository "/former" of a cluster with one snapshot.
type formerRepository struct {
	*modelCluster
	registers  witness.Store
	last       Manifest
	claimCount uint64
}

func newFormerRepository(t *testing.T) *formerRepository {
	c, store := newMapCluster(t)
	client := &witness.Client{OpenDriver: func(context.Context, string, *memory.Account) (driver.Driver, error) { return store, nil }}
	return &formerRepository{modelCluster: c, registers: client.GetReaderStore("/former", c.id), last: c.publishCutAt(KindScheduled, c.now.Add(time.Hour), func(*Cut) {})}
}

func (f *formerRepository) formatSelector(offset time.Duration) string {
	return formatTimeSelector(f.last.CutTime.Add(offset))
}

func (f *formerRepository) claimIncarnation(scope int64, topologyVersion uint64, offset time.Duration) {
	f.claimCount++
	claim := witness.Incarnation{Claim: witness.Claim{Number: f.claimCount}, HolderID: "holder", Time: f.last.CutTime.Add(offset), TopologyVersion: topologyVersion}
	if _, err := f.registers.WithScopeNumber(scope).ClaimIncarnation(f.t.Context(), claim); err != nil {
		f.t.Fatal(err)
	}
}

func (f *formerRepository) recordMove(series string, topologyVersion uint64) {
	if err := f.registers.WriteNotice(f.t.Context(), witness.Notice{ClusterID: series, TopologyVersion: topologyVersion, Repository: "/current", StoredIn: "/former"}); err != nil {
		f.t.Fatal(err)
	}
}

// startSuccessor returns the id of a series without a cut.
func (f *formerRepository) startSuccessor(scope int64) string {
	start := SeriesStart{Series: NewForkID(f.id, 1), Time: f.last.CutTime.Add(time.Minute), Scope: &scope}
	if err := errors.Join(f.target.WriteSeriesStart(f.t.Context(), start), f.target.MarkCluster(f.t.Context(), start.Series)); err != nil {
		f.t.Fatal(err)
	}
	return start.Series
}

func TestTimeIsAcceptedWithoutEvidenceOfAMove(t *testing.T) {
	f := newFormerRepository(t)
	f.expectTimeResult(f.formatSelector(time.Hour), f.last, "") // Release 0.3.0 dates no claim.
	f.claimIncarnation(0, 1, time.Second)
	for _, selector := range []string{f.formatSelector(30 * time.Second), f.formatSelector(time.Hour), "@now"} {
		f.expectTimeResult(selector, f.last, "")
	}
}

func TestTimeAfterTheLastUseOfARepositoryIsRefused(t *testing.T) {
	f := newFormerRepository(t)
	f.claimIncarnation(0, 1, time.Hour)
	f.recordMove(f.id, 2)
	f.now = f.last.CutTime.Add(3 * time.Hour)
	f.publish(Change{isRetired: true}) // An operator's statement says nothing of the cluster.
	f.expectTimeResult(f.formatSelector(time.Hour), f.last, "")
	f.expectTimeResult(f.formatSelector(time.Hour+time.Second), f.last, "/current")
	f.expectTimeResult("@now", f.last, "/current")
	retired, err := OpenRetiredCluster(t.Context(), f.target, f.id, "operator")
	if err == nil {
		err = retired.AddHold(t.Context(), f.formatSelector(2*time.Hour), "audit")
	}
	if !errors.Is(err, ErrTimeInGap) {
		t.Errorf("error of a hold = %v, expected %v", err, ErrTimeInGap)
	}

	f.claimIncarnation(0, 2, 2*time.Hour) // Both locations are the same repository.
	f.expectTimeResult(f.formatSelector(2*time.Hour+time.Second), f.last, "")
	f.expectTimeResult("@now", f.last, "")
}

func TestTimeIsRefusedAfterTheMoveOfASuccessorWithoutACut(t *testing.T) {
	for _, scope := range []int64{0, 7} { // The cluster has returned, in the second case with disks that were rolled back.
		f := newFormerRepository(t)
		f.recordMove(f.id, 2)
		successor := f.startSuccessor(scope)
		f.claimIncarnation(scope, 3, time.Hour)
		f.expectTimeResult("@now", f.last, "")
		f.recordMove(successor, 4)
		f.expectTimeResult(f.formatSelector(time.Hour), f.last, "")
		f.expectTimeResult(f.formatSelector(time.Hour+time.Second), f.last, "/current")
		f.expectTimeResult("@now", f.last, "/current")
	}
}

func TestTimeIsAcceptedAfterTheMoveOfAClone(t *testing.T) {
	f := newFormerRepository(t)
	f.claimIncarnation(7, 8, time.Hour)
	f.recordMove(f.startSuccessor(7), 9)
	f.claimIncarnation(0, 1, 2*time.Hour)
	f.expectTimeResult("@now", f.last, "")
}

// A repository that could not record the move has the same objects as one whose cluster is lost.
func TestKnownIssueNowSelectsTheLastCutAfterAnUnrecordedMove(t *testing.T) {
	former, _ := newMapCluster(t)
	other, _ := newMapCluster(t)
	startTime := former.now.Add(time.Hour)
	last := former.publishCutAt(KindScheduled, startTime, func(*Cut) {})
	newModelCluster(t, other.target, NewForkID(former.id, 1), 2).publishCutAt(KindScheduled, startTime.Add(time.Minute), func(*Cut) {})
	for _, selector := range []string{"@now", formatTimeSelector(startTime.Add(time.Hour))} {
		t.Run(selector, func(t *testing.T) {
			var violation error
			if selected, err := NewSelector(former.target).ResolveRestoreSource(t.Context(), selector, ""); err == nil {
				violation = fmt.Errorf("the time selects %s", selected.ID)
			}
			testkit.ExpectFailure(t, violation, "^the time selects "+last.ID+"$")
		})
	}
}
