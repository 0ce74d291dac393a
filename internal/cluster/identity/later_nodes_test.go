package identity

import (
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

func TestAcceptedDiskWaitsForALaterNodeThatOnlyReachesTheRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		editor := topology.New("cluster", 1, t.TempDir())
		editor.ClusterVersion = base.MaxClusterVersion
		editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{editor.AddNode(topology.Endpoint{Token: "own"})}))
		node := system.NewNode(system.Config{}, datadir.Identity{Token: "own"}, nil)
		defer node.Stop()
		node.ResetTopology(editor.Topology)
		c := NewGuard(node).checker
		c.start, c.recordedNodes = newStart(disk{isBehind: true}), nodeIDs{1, 2}
		c.diskTopology = editor.Topology
		c.laterNodes.excludingVersion.Store(editor.Version) // The node has no transport to recheck.
		store := c.recorder.getStore()
		requireNoError(t, store.MarkCluster(t.Context()))
		for sequence := range uint64(20) {
			requireNoError(t, store.WriteRecord(t.Context(), "later", witness.Record{Start: witness.Claim{Number: 1, Token: "start"}, Sequence: sequence + 1}))
			if nodes := c.stopLaterNodes(); !slices.Equal(nodes, nodeIDs{2}) {
				t.Fatalf("awaited nodes = %v after %d records, expected node 2", nodes, sequence+1)
			}
			time.Sleep(absenceRecordInterval)
		}
		laterEditor := editor.Edit()
		laterEditor.AddNode(topology.Endpoint{Token: "later"})
		expectFence := func(current *topology.Topology, expected bool) {
			t.Helper()
			if fence, err := store.ReadValue(t.Context(), store.GetFenceName()); err != nil || fence.AbandonsTopology(current) != expected {
				t.Fatalf("fence = %+v with error %v, expected it to abandon version %d: %t", fence, err, current.Version, expected)
			}
		}
		expectFence(laterEditor.Topology, false)
		time.Sleep(laterRecordTimeout)
		c.start.voterQuorum = 1
		if nodes := c.stopLaterNodes(); len(nodes) > 0 {
			t.Errorf("awaited nodes = %v on a minority of the disks, expected none", nodes)
		}
		c.start.voterQuorum = 0
		c.stopLaterNodes()
		time.Sleep(lease.ReformedFenceDuration - time.Second)
		expectFence(laterEditor.Topology, true)
		expectFence(editor.Topology, false)
		if nodes := c.stopLaterNodes(); len(nodes) == 0 {
			t.Error("no node is awaited while node 2 may have a lease")
		}
		// A disk that is accepted later must not fence the accepted cluster, which has added a node.
		laterEditor.SkipVersions(system.ComputeVersionAfterCopy(editor.Topology))
		time.Sleep(time.Minute)
		c.fenceLaterNodes()
		expectFence(laterEditor.Topology, false)
		if nodes := c.stopLaterNodes(); len(nodes) > 0 {
			t.Errorf("awaited nodes = %v after the last record, expected none", nodes)
		}
	})
}
