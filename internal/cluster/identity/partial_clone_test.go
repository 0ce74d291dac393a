package identity

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The clone has nodes 1 to 3 of five, and the original's coordinator runs on node 5.
func TestKnownIssueAcceptedPartialCloneWaitsBesideItsRunningOriginal(t *testing.T) {
	const acceptanceCount, claimsPerAcceptance = 3, 20
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 2)
		claimNumber := uint64(1)
		for range acceptanceCount {
			acceptDisk(t, c)
			var pending wait
			for range claimsPerAcceptance {
				claimNumber++
				claimIncarnation(t, store, claimNumber, 5)
				pending = pollAdmission(c, witness.ClaimInterval)
			}
			expectAcceptanceFence(t, c, store, false)
			if pending.reason == "" {
				return
			}
			expectWait(t, pending, reasonLaterCoordinator)
			if hasAcceptance(c.Config.Directory) {
				t.Fatal("the node waits for an operator, but its acceptance was not revoked")
			}
		}
		violation = errors.New("the clone has revoked each acceptance")
	})
	testkit.ExpectFailure(t, violation, "^the clone has revoked each acceptance$")
}
