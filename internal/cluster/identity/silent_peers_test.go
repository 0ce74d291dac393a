package identity

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// newCheckerWithPeers returns the accepted disk of node 1 of five, with three replicas and no later node. The last silentCount nodes are silent.
func newCheckerWithPeers(t *testing.T, silentCount int) (*checker, witness.Store) {
	c, store, _ := newAcceptedChecker(t, base.MaxClusterVersion)
	editor := c.diskTopology.Edit()
	editor.ReplicationFactor = 3
	for index := range 4 {
		if id := editor.AddNode(topology.Endpoint{Token: fmt.Sprint("peer", index)}); index < 4-silentCount {
			c.start.answers[id], c.start.peers = answerBehind, append(c.start.peers, id)
		}
	}
	c.ResetTopology(editor.Topology)
	c.diskTopology, c.recordedNodes = editor.Topology, nil
	c.laterNodes.excludingVersion.Store(editor.Version)
	claimIncarnation(t, store, 1, 2)
	return c, store
}

// expectAcceptanceFence checks whether store has a fence of c above the version of its disk.
func expectAcceptanceFence(t *testing.T, c *checker, store witness.Store, expected bool) {
	t.Helper()
	fence, err := store.ReadValue(t.Context(), store.GetFenceName())
	requireNoError(t, err)
	var version uint64
	var author base.NodeID
	_, _ = fmt.Sscanf(fence.Version, "%d-0-%d", &version, &author) // A failure leaves version 0.
	if isFenced := version > c.diskTopology.Version && author == c.GetID(); isFenced != expected || !expected && fence.Version != "" {
		t.Fatalf("fence = %+v, expected one of node %d: %t", fence, c.GetID(), expected)
	}
}

func TestAcceptedDiskFencesASilentMajorityOfAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 2)
		expectWait(t, pollAdmission(c, witness.ObservationDuration+lease.ReformedFenceDuration-time.Second), reasonLaterNodes)
		expectAcceptanceFence(t, c, store, true)
		expectWait(t, pollAdmission(c, 5*time.Second), "")
	})
}

func TestAcceptedDiskDoesNotWaitForASilentMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store := newCheckerWithPeers(t, 1)
		expectWait(t, pollAdmission(c, time.Second), "")
		expectAcceptanceFence(t, c, store, false)
	})
}

func TestAcceptedPartialCloneDoesNotFenceItsRunningOriginal(t *testing.T) {
	for coordinator, expected := range map[base.NodeID]waitReason{2: "", 5: reasonLaterCoordinator} {
		synctest.Test(t, func(t *testing.T) {
			c, store := newCheckerWithPeers(t, 2)
			for number := range uint64(4) {
				claimIncarnation(t, store, number+2, coordinator)
				pollAdmission(c, witness.ClaimInterval)
			}
			expectWait(t, pollAdmission(c, time.Minute), expected) // The original has an outage.
			expectAcceptanceFence(t, c, store, false)
		})
	}
}

func TestSecondAcceptanceEndsTheWaitForALostRepositoryBesideSilentPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newCheckerWithPeers(t, 2)
		pollAdmission(c, time.Second)
		requireNoError(t, os.RemoveAll(c.diskTopology.RepositoryURL))
		requireNoError(t, os.WriteFile(c.diskTopology.RepositoryURL, nil, 0o600))
		expectWait(t, pollAdmission(c, time.Minute), reasonLaterRepository)
		acceptDisk(t, c)
		expectWait(t, pollAdmission(c, time.Minute), "")
	})
}
