package identity

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// isSurvivorFenced admits an accepted disk beside silentCount silent nodes. After the state of that disk, `shard recover` has written its
// fence, and has made one of them the only voter of a shard. It reports whether the repository now denies that node a lease.
func isSurvivorFenced(t *testing.T, silentCount int) (isFenced bool) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, silentCount)
		survivorTopology := *c.diskTopology
		survivorTopology.Version += 10
		requireNoError(t, store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(survivorTopology.Version-1, 1, 2)))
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

func TestKnownIssueAcceptanceDoesNotFenceTheSilentSurvivorOfARecovery(t *testing.T) {
	if !isSurvivorFenced(t, 2) {
		t.Fatal("two silent nodes are not fenced, although they are enough for the majority of three replicas")
	}
	var violation error
	if !isSurvivorFenced(t, 1) {
		violation = errors.New("the accepted disk is admitted, and the fence leaves the survivor its lease")
	}
	testkit.ExpectFailure(t, violation, "^the accepted disk is admitted, and the fence leaves the survivor its lease$")
}
