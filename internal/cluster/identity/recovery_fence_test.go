package identity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// writeRecoveryFence returns the version at which author has re-formed a system group whose terms had followed the clock.
func writeRecoveryFence(t *testing.T, store witness.Store, author base.NodeID) uint64 {
	version := uint64(time.Now().UnixMilli()) + reform.RecoveryGap
	requireNoError(t, store.WriteValue(t.Context(), store.GetFenceName(), witness.NewFenceValue(version, 1, author)))
	return version
}

func TestAcceptanceSupersedesARecoveryFenceThatIsAheadOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 1)
		survivorVersion := writeRecoveryFence(t, store, 5) + 100
		expectWait(t, pollAdmission(c, time.Minute), "")
		version, author, err := store.ReadAuthoredFence(t.Context())
		if err != nil || version <= survivorVersion || author != c.GetID() {
			t.Errorf("fence has version %d and author %d with error %v, expected one of node %d above %d", version, author, err, c.GetID(), survivorVersion)
		}
		if firstVersion := c.AbandonedVersion.Load(); firstVersion < version {
			t.Errorf("AbandonedVersion = %d, expected at least the fence's %d", firstVersion, version)
		}
	})
}

func TestAbandonmentSupersedesARecoveryFenceThatIsAheadOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store, later := newAcceptedChecker(t, base.MaxClusterVersion)
		later.Version = writeRecoveryFence(t, store, 2) + 100
		writeLaterRecord(t, store, 1)
		expectWait(t, pollAdmission(c, 2*time.Minute), "")
		expectAbandonment(t, store, later.Topology, true)
		if firstVersion := c.AbandonedVersion.Load(); firstVersion <= later.Version {
			t.Errorf("AbandonedVersion = %d, expected more than %d", firstVersion, later.Version)
		}
	})
}
