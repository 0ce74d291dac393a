package identity

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// isSurvivorFenced admits an accepted disk beside silentCount silent nodes. After the state of that disk, `shard recover` has made one of them
// the only voter of a shard, and has written its fence if hasRepository. It reports whether the repository now denies that node a lease.
func isSurvivorFenced(t *testing.T, silentCount int, hasRepository bool) (isFenced bool) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, silentCount)
		survivorTopology := *c.diskTopology
		survivorTopology.Version += 10
		fenceVersion := c.diskTopology.Version - 1
		if hasRepository {
			fenceVersion = survivorTopology.Version - 1
		}
		requireNoError(t, store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(fenceVersion, 1, 2)))
		expectWait(t, pollAdmission(c, time.Minute), "")
		fence, err := store.ReadValue(t.Context(), store.GetFenceName())
		requireNoError(t, err)
		var version uint64
		_, err = fmt.Sscanf(fence.Version, "%d-", &version)
		requireNoError(t, err)
		isFenced = version > survivorTopology.Version || fence.AbandonsTopology(&survivorTopology)
	})
	return isFenced
}

func TestAcceptanceFencesTheSilentSurvivorOfARecovery(t *testing.T) {
	if !isSurvivorFenced(t, 1, true) {
		t.Error("the accepted disk is admitted, and the fence leaves the survivor its lease")
	}
}

func TestAcceptanceWaitsForASurvivorOnlyIfANodeIsSilent(t *testing.T) {
	for silentCount, expected := range []waitReason{"", reasonLaterNodes} {
		synctest.Test(t, func(t *testing.T) {
			c, store := newCheckerWithPeers(t, silentCount)
			requireNoError(t, store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(c.diskTopology.Version, 1, 2)))
			expectWait(t, pollAdmission(c, time.Second), expected)
			expectWait(t, pollAdmission(c, witness.ObservationDuration+lease.ReformedFenceDuration-2*time.Second), expected)
			expectWait(t, pollAdmission(c, 5*time.Second), "")
		})
	}
}

func TestKnownIssueAcceptanceDoesNotFenceTheSurvivorOfARecoveryWithoutTheRepository(t *testing.T) {
	if !isSurvivorFenced(t, 2, false) {
		t.Fatal("two silent nodes are not fenced, although they are enough for the majority of three replicas")
	}
	var violation error
	if !isSurvivorFenced(t, 1, false) {
		violation = errors.New("the accepted disk is admitted, and the fence leaves the survivor its lease")
	}
	testkit.ExpectFailure(t, violation, "^the accepted disk is admitted, and the fence leaves the survivor its lease$")
}
