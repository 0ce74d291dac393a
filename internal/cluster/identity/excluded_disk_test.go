package identity

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// The excluded nodes have removed the survivor, node 9, so all nodes that they list answer.
func TestAcceptanceOfAnExcludedDiskFencesARemovedSurvivor(t *testing.T) {
	for _, isAcceptedInAdvance := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, store := newCheckerWithPeers(t, 0)
			c.start.isBehind, c.isAcceptedInAdvance = false, isAcceptedInAdvance
			recoveryVersion := writeRecoveryFence(t, store, 9)
			c.compareWithFence(t.Context())
			expectWait(t, pollAdmission(c, time.Minute), "")
			version, _, err := store.ReadAuthoredFence(t.Context())
			if err != nil || version > recoveryVersion != isAcceptedInAdvance {
				t.Errorf("fence has version %d with error %v, expected it to exceed %d: %t", version, err, recoveryVersion, isAcceptedInAdvance)
			}
		})
	}
}

func TestCopyOfAnExcludedDiskIsBehindOnceItsSurvivorIsRemoved(t *testing.T) {
	for author, expected := range map[base.NodeID]bool{2: false, 9: true} {
		synctest.Test(t, func(t *testing.T) {
			c, store := newCheckerWithPeers(t, 0)
			c.start.isBehind, c.start.isCopy = false, true
			writeRecoveryFence(t, store, author)
			if c.compareWithFence(t.Context()); c.start.isBehind != expected {
				t.Errorf("isBehind = %t with a fence of node %d, expected %t", c.start.isBehind, author, expected)
			}
		})
	}
}

func TestDiskThatIsAcceptedAfterItsPeersIsNotBehindTheirFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 0)
		c.start.isBehind, c.isAcceptedInAdvance = false, true
		writeRecoveryFence(t, store, 2)
		if c.compareWithFence(t.Context()); c.start.isBehind {
			t.Error("isBehind = true with a fence of node 2, which is up, expected false")
		}
	})
}

// The disk has not run since the recovery, and so lists the survivor, node 2, as up.
func TestAcceptedDiskThatHasMissedARecoveryIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 0)
		c.start.isBehind, c.isAcceptedInAdvance = false, true
		claimed := witness.Incarnation{Claim: witness.Claim{Number: 2, Token: "claim"}, HolderID: "survivor", Coordinator: 2, RecoveryTerm: writeRecoveryFence(t, store, 2)}
		if _, err := store.ClaimIncarnation(t.Context(), claimed); err != nil {
			t.Fatal(err)
		}
		if c.compareWithFence(t.Context()); !c.start.isBehind || c.fenceAuthor != 2 {
			t.Errorf("isBehind = %t with the author %d, expected true with 2", c.start.isBehind, c.fenceAuthor)
		}
	})
}

// The disk is that of a survivor, which the acceptance of its lost node 2 has fenced.
func TestKnownIssueAcceptedSurvivorIsNotBehindTheFenceOfALostNode(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 0)
		editor := c.diskTopology.Edit()
		editor.MarkAsLost(2)
		editor.Version = writeRecoveryFence(t, store, 2) - 1<<16
		c.diskTopology, c.start.isBehind, c.isAcceptedInAdvance = editor.Topology, false, true
		if c.compareWithFence(t.Context()); !c.start.isBehind {
			violation = errors.New("the disk starts without observing or fencing the other side")
		}
	})
	testkit.ExpectFailure(t, violation, "^the disk starts without observing or fencing the other side$")
}
