package repository

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// expectTimeResult checks selector for a reader and for a restore. An empty expectedAdvice means that it must select last.
func (c *modelCluster) expectTimeResult(selector string, last Manifest, expectedAdvice string) {
	c.t.Helper()
	// The bubble shortens the observation of the incarnation.
	synctest.Test(c.t.(*testing.T), func(t *testing.T) {
		selected, restoreErr := NewSelector(c.target).ResolveRestoreSource(t.Context(), selector, "")
		for _, err := range []error{restoreErr, NewSelector(c.target).CheckTimeIsCovered(t.Context(), selector, last)} {
			isRefused := errors.Is(err, ErrTimeInGap) && strings.Contains(err.Error(), expectedAdvice) && strings.Contains(err.Error(), last.ID)
			if expectedAdvice == "" && (err != nil || selected.ID != last.ID) || expectedAdvice != "" && !isRefused {
				t.Errorf("%s = %q with error %v, expected %s with the advice %q", selector, selected.ID, err, last.ID, expectedAdvice)
			}
		}
	})
}

func TestTimeAfterTheLastUseOfARepositoryIsRefused(t *testing.T) {
	c, store := newMapCluster(t)
	last := c.publishCutAt(KindScheduled, c.now.Add(time.Hour), func(*Cut) {})
	formatSelector := func(offset time.Duration) string { return formatTimeSelector(last.CutTime.Add(offset)) }
	client := witness.Client{OpenDriver: func(context.Context, string, *memory.Account) (driver.Driver, error) { return store, nil }}
	registers := client.GetReaderStore("/former", c.id)
	claimIncarnation := func(topologyVersion uint64, offset time.Duration) {
		claim := witness.Incarnation{Claim: witness.Claim{Number: topologyVersion}, HolderID: "holder", Time: last.CutTime.Add(offset), TopologyVersion: topologyVersion}
		if _, err := registers.ClaimIncarnation(t.Context(), claim); err != nil {
			t.Fatal(err)
		}
	}
	c.expectTimeResult(formatSelector(time.Minute), last, "")
	c.now = last.CutTime.Add(3 * time.Hour)
	c.publish(Change{isRetired: true}) // An operator's statement says nothing of the cluster.
	c.expectTimeResult(formatSelector(time.Hour), last, "@now")
	retired, err := OpenRetiredCluster(t.Context(), c.target, c.id, "operator")
	if err == nil {
		err = retired.AddHold(t.Context(), formatSelector(time.Hour), "audit")
	}
	if !errors.Is(err, ErrTimeInGap) {
		t.Errorf("error of a hold = %v, expected %v", err, ErrTimeInGap)
	}

	claimIncarnation(1, time.Hour)
	c.expectTimeResult(formatSelector(time.Hour+witness.ClaimInterval), last, "")
	c.expectTimeResult(formatSelector(time.Hour+maxPointDelay+time.Second), last, "@now")
	c.expectTimeResult("@now", last, "")

	if err := registers.WriteNotice(t.Context(), witness.Notice{ClusterID: c.id, TopologyVersion: 2, Repository: "/current", StoredIn: "/former"}); err != nil {
		t.Fatal(err)
	}
	c.expectTimeResult(formatSelector(time.Hour), last, "")
	c.expectTimeResult(formatSelector(time.Hour+time.Second), last, "/current")
	c.expectTimeResult("@now", last, "/current")

	claimIncarnation(2, 2*time.Hour) // Both locations are the same repository.
	c.expectTimeResult(formatSelector(2*time.Hour+time.Second), last, "")
	c.expectTimeResult("@now", last, "")
}

// A repository that could not record the move has the same objects as one whose cluster is lost.
func TestKnownIssueNowSelectsTheLastCutAfterAnUnrecordedMove(t *testing.T) {
	former, _ := newMapCluster(t)
	other, _ := newMapCluster(t)
	startTime := former.now.Add(time.Hour)
	last := former.publishCutAt(KindScheduled, startTime, func(*Cut) {})
	newModelCluster(t, other.target, NewForkID(former.id, 1), 2).publishCutAt(KindScheduled, startTime.Add(time.Minute), func(*Cut) {})
	former.expectTimeResult(formatTimeSelector(startTime.Add(time.Hour)), last, "another one")
	var violation error
	if selected, err := NewSelector(former.target).ResolveRestoreSource(t.Context(), "@now", ""); err == nil {
		violation = fmt.Errorf("@now selects %s", selected.ID)
	}
	testkit.ExpectFailure(t, violation, "^@now selects "+last.ID+"$")
}
