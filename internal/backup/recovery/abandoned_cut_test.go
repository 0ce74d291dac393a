package recovery

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Shard 1 is healthy on node 1, and shard 2 has lost nodes 3 and 4. The cut has 20 entries of each.
func TestPlanPrefersSurvivorsToACutThatHealthyShardsLack(t *testing.T) {
	editor := topology.New("test", 3, "")
	for id := range base.NodeID(4) {
		editor.Nodes = append(editor.Nodes, &topology.Node{ID: id + 1, Mode: topology.ModeActive})
	}
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1}, {2, 3, 4}}})
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1}))
	current := editor.Topology
	describeLog := func(shard base.ShardID, lastIndex uint64) (log reform.ReplicaLog) {
		log.Group, log.Voters, log.IsActive = current.GetGroupID(shard), current.GetShard(shard).Replicas, shard != 2
		log.Replica, log.LastTerm, log.LastIndex = log.Voters[0], 1, lastIndex
		return log
	}
	for name, test := range map[string]struct {
		firstIndex, laterIndex uint64
		hasSurvivor            bool
		expectedSource         string
		isUnlistedExpected     bool
	}{
		"own cut":                         {20, 20, true, "cut", false},
		"cut after the first logs":        {10, 20, true, "cut", false},
		"later cut":                       {10, 10, true, "", false},
		"later cut, and no other replica": {10, 10, false, "cut", true},
	} {
		collectLogs := func(healthyIndex uint64) map[base.NodeID][]reform.ReplicaLog {
			logs := map[base.NodeID][]reform.ReplicaLog{1: {describeLog(topology.SystemShard, 1), describeLog(1, healthyIndex)}}
			if test.hasSurvivor {
				logs[2] = []reform.ReplicaLog{describeLog(2, 10)}
			}
			return logs
		}
		var report Report
		backup := reform.Backup{ID: "cut", Positions: map[base.ShardID]reform.LogPosition{1: {Term: 1, Index: 20}, 2: {Term: 1, Index: 20}}}
		err := report.planWithBackup(current, collectLogs(test.firstIndex), backup, func() (map[base.NodeID][]reform.ReplicaLog, error) { return collectLogs(test.laterIndex), nil })
		if err != nil || len(report.Shards) != 1 || report.Shards[0].Source != test.expectedSource || report.UnlistedUntil.IsZero() == test.isUnlistedExpected {
			t.Errorf("%s: report = %+v, error = %v, expected the source %q, and UnlistedUntil: %t", name, report, err, test.expectedSource, test.isUnlistedExpected)
		}
	}
}

func TestSearchFindsAHealthyShardThatHasReplacedAnEntryOfTheCut(t *testing.T) {
	for savedTerm, isUnlistedExpected := range map[uint64]bool{1: true, 2: false, 3: true} {
		c := newCommittedCluster(t, 2)
		report := Report{Generation: 1, cutPositions: map[base.ShardID]reform.LogPosition{1: {Term: savedTerm, Index: 1}}}
		report.Shards = []reform.ShardRecovery{{ID: 3, Source: "cut"}}
		if c.mustSucceed(c.search.searchAllShards(t.Context(), &report, testReaders)); report.UnlistedUntil.IsZero() == isUnlistedExpected {
			t.Errorf("term %d in the cut: UnlistedUntil = %v, expected one: %t", savedTerm, report.UnlistedUntil, isUnlistedExpected)
		}
	}
}
