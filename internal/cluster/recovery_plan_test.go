package cluster

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestRecoveryChoosesTheMostRecentState(t *testing.T) {
	editor := newTestTopology(5).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3, 4, 5}}})
	voters := editor.GetShard(1).Replicas
	for name, test := range map[string]struct {
		// survivors[i] is the end of the log on node i+1.
		survivors      []LogPosition
		saved          LogPosition
		expectedNode   base.NodeID
		expectedSource string
	}{
		"majority that is electing": {[]LogPosition{{1, 9}, {1, 9}, {1, 9}}, LogPosition{1, 5}, 0, ""},
		"longer log":                {[]LogPosition{{1, 8}, {1, 9}}, LogPosition{1, 5}, 2, ""},
		"later term":                {[]LogPosition{{2, 7}, {1, 9}}, LogPosition{1, 5}, 1, ""},
		"equal backup":              {[]LogPosition{{1, 9}}, LogPosition{1, 9}, 1, ""},
		"backup of a later term":    {[]LogPosition{{1, 9}}, LogPosition{2, 7}, 1, "point"},
	} {
		logs := map[base.NodeID][]ReplicaLog{}
		for index, last := range test.survivors {
			description := multiraft.LogDescription{Term: last.Term, LastTerm: last.Term, LastIndex: last.Index}
			logs[voters[index].Node()] = []ReplicaLog{{Group: base.SystemGroup, IsActive: true}, {LogDescription: description, Group: editor.GetGroupID(1), Replica: voters[index], Voters: voters}}
		}
		plan, err := PlanRecovery(editor.Topology, logs, Backup{ID: "point", Positions: map[base.ShardID]LogPosition{1: test.saved}})
		actual := append(plan.Shards, ShardRecovery{})[0]
		if err != nil || actual.Node != test.expectedNode || actual.Source != test.expectedSource || actual.IsComplete {
			t.Errorf("%s: recovery = %+v, %v; expected node %d and source %q, without a proof", name, actual, err, test.expectedNode, test.expectedSource)
		}
	}
}

// A move that supersedes another replaces two voters in one change.
func TestRecoveryNeedsAMajorityInBothVoterSetsOfAJointMembership(t *testing.T) {
	editor := newTestTopology(5).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	outgoing := editor.GetShard(1).Replicas
	editor.MoveReplica(1, 2, 4)
	editor.MoveReplica(1, 3, 5)
	incoming, logs := editor.GetShard(1).Replicas, map[base.NodeID][]ReplicaLog{}
	for _, replica := range incoming {
		status := multiraft.ReplicaStatus{Group: editor.GetGroupID(1), Replica: replica,
			Voters: slices.Concat(incoming, outgoing[1:]), VoterSets: [2][]base.ReplicaID{incoming, outgoing}}
		logs[replica.Node()] = []ReplicaLog{{Group: base.SystemGroup, IsActive: true}, NewReplicaLog(status, multiraft.LogDescription{LastTerm: 1, LastIndex: 9})}
	}
	if plan, err := PlanRecovery(editor.Topology, logs, Backup{}); err != nil || len(plan.Shards) != 1 {
		t.Errorf("plan = %+v, %v; expected shard 1, which cannot elect a leader without nodes 2 and 3", plan, err)
	}
}
