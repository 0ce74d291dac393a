package identity

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// newAcceptedChecker returns the checker of a rolled-back node 1, whose records have seen node 2, and the later topology with that node.
func newAcceptedChecker(t *testing.T, version base.ClusterVersion) (c *checker, store witness.Store, later *topology.Editor) {
	editor := topology.New("cluster", 1, t.TempDir())
	editor.ClusterVersion = version
	editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{editor.AddNode(topology.Endpoint{Token: "own"})}))
	node := system.NewNode(system.Config{Directory: createUnnamedDirectory(t)}, datadir.Identity{Token: "own"}, nil)
	t.Cleanup(node.Stop)
	node.Logger = slog.New(slog.DiscardHandler)
	node.ResetTopology(editor.Topology)
	c = NewGuard(node).checker
	c.start, c.recordedNodes = newStart(disk{self: 1, isBehind: true}), nodeIDs{1, 2}
	c.diskTopology, c.start.isRecordRead[c.GetID()] = editor.Topology, true
	acceptDisk(t, c)
	c.laterNodes.excludingVersion.Store(editor.Version) // The node has no transport to recheck.
	store, later = c.recorder.getStore(), editor.Edit()
	later.AddNode(topology.Endpoint{Token: "later"})
	requireNoError(t, store.MarkCluster(t.Context()))
	return c, store, later
}

func acceptDisk(t *testing.T, c *checker) {
	requireNoError(t, AcceptDisk(c.Config.Directory.GetFileSystem(), c.Config.Directory.GetRootPath()))
}

// pollAdmission calls stopLaterNodes in each round of duration, and returns its last result.
func pollAdmission(c *checker, duration time.Duration) (pending wait) {
	for range duration / roundInterval {
		pending = c.stopLaterNodes()
		time.Sleep(roundInterval)
	}
	return pending
}

func expectWait(t *testing.T, pending wait, expected waitReason) {
	t.Helper()
	if pending.reason != expected {
		t.Fatalf("reason of the wait = %q, expected %q", pending.reason, expected)
	}
}

func claimIncarnation(t *testing.T, store witness.Store, number uint64, coordinator base.NodeID) {
	_, err := store.ClaimIncarnation(t.Context(), witness.Incarnation{Claim: witness.Claim{Number: number, Token: "claim"}, HolderID: "original", Coordinator: coordinator})
	requireNoError(t, err)
}

func writeLaterRecord(t *testing.T, store witness.Store, sequence uint64) {
	requireNoError(t, store.WriteRecord(t.Context(), "later", witness.Record{Start: witness.Claim{Number: 1, Token: "start"}, Sequence: sequence}))
}

func expectAbandonment(t *testing.T, store witness.Store, current *topology.Topology, expected bool) {
	t.Helper()
	if fence, err := store.ReadValue(t.Context(), store.GetFenceName()); err != nil || fence.AbandonsTopology(current) != expected {
		t.Fatalf("fence = %+v with error %v, expected it to abandon version %d: %t", fence, err, current.Version, expected)
	}
}

func TestAcceptedDiskWaitsForALaterNodeThatOnlyReachesTheRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store, later := newAcceptedChecker(t, base.MaxClusterVersion)
		for sequence := range uint64(20) {
			writeLaterRecord(t, store, sequence+1)
			if nodes := c.stopLaterNodes().nodes; !slices.Equal(nodes, nodeIDs{2}) {
				t.Fatalf("awaited nodes = %v after %d records, expected node 2", nodes, sequence+1)
			}
			time.Sleep(absenceRecordInterval)
		}
		expectAbandonment(t, store, later.Topology, false)
		time.Sleep(laterRecordTimeout - absenceRecordInterval + lease.ReformedFenceDuration - time.Second)
		expectAbandonment(t, store, later.Topology, true)
		expectAbandonment(t, store, c.diskTopology, false)
		if nodes := c.stopLaterNodes().nodes; len(nodes) == 0 {
			t.Error("no node is awaited while node 2 may have a lease")
		}
		// A disk that is accepted later must not fence the accepted cluster, which has added a node.
		later.SkipVersions(system.ComputeVersionAfterCopy(c.diskTopology))
		time.Sleep(time.Minute)
		(&laterFence{checker: c, accepted: c.diskTopology, hasRecordedNodes: true}).fenceLaterNodes()
		expectAbandonment(t, store, later.Topology, false)
		if nodes := c.stopLaterNodes().nodes; len(nodes) > 0 {
			t.Errorf("awaited nodes = %v after the last record, expected none", nodes)
		}
	})
}

func TestAcceptedMinorityFencesNoLaterNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, store, later := newAcceptedChecker(t, base.MaxClusterVersion)
		c.start.voterQuorum = 1
		c.laterNodes.excludingVersion.Store(0)
		for sequence := range uint64(20) {
			writeLaterRecord(t, store, sequence+1)
			if nodes := c.stopLaterNodes().nodes; !slices.Equal(nodes, nodeIDs{2}) {
				t.Fatalf("awaited nodes = %v after %d records, expected node 2", nodes, sequence+1)
			}
			time.Sleep(absenceRecordInterval)
		}
		time.Sleep(laterRecordTimeout)
		if nodes := c.stopLaterNodes().nodes; len(nodes) > 0 {
			t.Errorf("awaited nodes = %v, expected none", nodes)
		}
		time.Sleep(time.Minute)
		expectAbandonment(t, store, later.Topology, false)
	})
}

// The original runs for a minute after the acceptance, and then has an outage.
func TestAcceptedCloneDoesNotFenceItsOriginal(t *testing.T) {
	for name, original := range map[string]struct{ isLegacy, renewsLaterRecord, hasStoppedVoter bool }{
		"Whole": {}, "WithAnAbsentNode": {renewsLaterRecord: true}, "WithReplacedVoters": {hasStoppedVoter: true}, "Release021": {isLegacy: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				version := base.MaxClusterVersion
				if original.isLegacy {
					version = base.MinClusterVersion
				}
				c, store, later := newAcceptedChecker(t, version)
				writeLaterRecord(t, store, 1)
				requireNoError(t, store.WriteRecord(t.Context(), "own", witness.Record{Start: witness.Claim{Number: 1, Token: "start"}, IsStopped: original.hasStoppedVoter}))
				for number := uint64(1); number <= 12; number++ {
					if !original.isLegacy {
						claimIncarnation(t, store, number, c.GetID())
					}
					if original.renewsLaterRecord {
						writeLaterRecord(t, store, number)
					}
					pollAdmission(c, witness.ClaimInterval)
				}
				expectWait(t, pollAdmission(c, time.Minute), "")
				expectAbandonment(t, store, later.Topology, false)
			})
		})
	}
}
