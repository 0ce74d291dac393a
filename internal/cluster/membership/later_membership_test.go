package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// createTopologyWithShard returns a topology of cluster version 5, with shard 1 on the nodes 1, 2 and 3 of 6.
func createTopologyWithShard() *topology.Topology {
	editor := placementtest.NewTopology(6).Edit()
	editor.ClusterVersion = 5
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	editor.UpdateShard(1, func(shard *topology.Shard) { shard.IsPinned = true })
	return editor.Topology
}

// applyMoves returns current after shard 1 has finished each move, which is a source and a receiver.
func applyMoves(current *topology.Topology, moves ...[2]base.NodeID) *topology.Topology {
	for _, move := range moves {
		editor := current.Edit()
		editor.MoveReplica(1, move[0], move[1])
		editor = editor.Edit()
		editor.FinishMove(1)
		current = editor.Topology
	}
	return current
}

// reportMembership returns the report of a leader that has the topology known, and whose group has reached shard 1 of reached.
func reportMembership(known, reached *topology.Topology) health.GroupReport {
	shard := reached.GetShard(1)
	return health.ListGroupReports(known, []multiraft.ReplicaStatus{{
		Group: known.GetGroupID(1), Term: 1, IsServing: true, Voters: slices.Sorted(slices.Values(shard.Replicas)),
		TargetVersion: shard.Version, HighestReplica: slices.Max(shard.Replicas),
	}})[0]
}

// planWithReport returns current after one round of a Manager to which node 3 has sent report.
func planWithReport(current *topology.Topology, report health.GroupReport) *topology.Topology {
	editor, observed := current.Edit(), health.NewObservations(current, 1, time.Time{})
	observed.AddLeaderships(current, 3, []health.GroupReport{report})
	NewManager(time.Hour).PlanChanges(editor, observed, 0)
	return editor.Topology
}

func TestTargetSupersedesALaterMembership(t *testing.T) {
	for name, moves := range map[string][][2]base.NodeID{
		"one move": {{1, 4}}, "three moves": {{1, 4}, {4, 5}, {5, 6}}, "move and return": {{1, 4}, {4, 1}}, "removal": {{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			earlier := createTopologyWithShard()
			later := applyMoves(earlier, moves...)
			report := reportMembership(earlier, later)
			repaired := planWithReport(earlier, report)
			shard, used := repaired.GetShard(1), later.GetShard(1)
			if shard.Version < used.Version || shard.Version > repaired.Version || !shard.IsMoving {
				t.Errorf("shard = %+v in topology version %d, expected a move with version %d or later", shard, repaired.Version, used.Version)
			}
			if replica := shard.Replicas[0]; replica.Node() != 1 || replica.Serial() <= used.LastSerial || !slices.Equal(shard.Replicas[1:], earlier.GetShard(1).Replicas[1:]) {
				t.Errorf("replicas = %x, expected a serial number above %d on node 1, and no other change", shard.Replicas, used.LastSerial)
			}
			for _, report := range []health.GroupReport{report, reportMembership(repaired, later)} {
				if repeated := planWithReport(repaired, report).GetShard(1); repeated != shard {
					t.Errorf("report %+v changed the shard again, to %+v", report, repeated)
				}
			}
		})
	}
}

func TestLaggingTopologyOrStaleReportUndoesNoMove(t *testing.T) {
	versions := []*topology.Topology{createTopologyWithShard()}
	for _, move := range [][2]base.NodeID{{1, 4}, {2, 5}, {4, 1}} {
		versions = append(versions, applyMoves(versions[len(versions)-1], move))
	}
	current := versions[len(versions)-1]
	for _, known := range versions {
		for _, reached := range versions {
			report := reportMembership(known, reached)
			if shard := planWithReport(current, report).GetShard(1); shard != current.GetShard(1) {
				t.Errorf("report %+v changed the shard to %+v", report, shard)
			}
		}
	}
}

func TestLaterMembershipIsKeptDuringTheStartCheckAndAcrossAVersionGap(t *testing.T) {
	earlier := createTopologyWithShard()
	unchecked := reportMembership(earlier, applyMoves(earlier, [2]base.NodeID{1, 4}))
	afterGap := unchecked
	unchecked.AwaitsStartCheck, afterGap.LaterMembership.UsedVersion = true, earlier.Version+1<<16
	for _, report := range []health.GroupReport{unchecked, afterGap} {
		if shard := planWithReport(earlier, report).GetShard(1); !slices.Equal(shard.Replicas, earlier.GetShard(1).Replicas) || shard.Version > earlier.Version+1 {
			t.Errorf("report %+v changed the shard to %+v", report, shard)
		}
	}
}

func TestLaterMembershipIsNotReportedBeforeUpgradeFinalize(t *testing.T) {
	editor := createTopologyWithShard().Edit()
	editor.ClusterVersion = 4
	later := reportMembership(editor.Topology, applyMoves(editor.Topology, [2]base.NodeID{1, 4})).LaterMembership
	if later.UsedVersion != 0 || later.UsedSerial != 0 || later.RejectedReplicas != nil {
		t.Errorf("LaterMembership = %+v in cluster version 4, expected the zero value", later)
	}
}
