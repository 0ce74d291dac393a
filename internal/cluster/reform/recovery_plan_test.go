package reform

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestRecoveryChoosesTheMostRecentState(t *testing.T) {
	editor := placementtest.NewTopology(5).Edit()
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
		plan, err := PlanRecovery(editor.Topology, logs, Backup{ID: "point", Positions: map[base.ShardID]LogPosition{1: test.saved}}, time.Time{})
		actual := append(plan.Shards, ShardRecovery{})[0]
		if err != nil || actual.Node != test.expectedNode || actual.Source != test.expectedSource || actual.IsComplete {
			t.Errorf("%s: recovery = %+v, %v; expected node %d and source %q, without a proof", name, actual, err, test.expectedNode, test.expectedSource)
		}
	}
}

// A move that supersedes another replaces two voters in one change.
func TestRecoveryNeedsAMajorityInBothVoterSetsOfAJointMembership(t *testing.T) {
	editor := placementtest.NewTopology(5).Edit()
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
	if plan, err := PlanRecovery(editor.Topology, logs, Backup{}, time.Time{}); err != nil || len(plan.Shards) != 1 {
		t.Errorf("plan = %+v, %v; expected shard 1, which cannot elect a leader without nodes 2 and 3", plan, err)
	}
}

// newOutdatedSurvivor returns five nodes, of which only node 1 responds. It has the system group, of the
// voters 1 to 3, and shard 1.
func newOutdatedSurvivor() (*topology.Editor, map[base.NodeID][]ReplicaLog) {
	editor, logs := placementtest.NewTopology(5).Edit(), map[base.NodeID][]ReplicaLog{}
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1, 2, 3}))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	for id, shard := range editor.Groups {
		description := multiraft.LogDescription{Term: 2, LastTerm: 2, LastIndex: 9, CommitIndex: 6}
		logs[1] = append(logs[1], ReplicaLog{LogDescription: description, Group: editor.GetGroupID(id), Replica: shard.Replicas[0], Voters: shard.Replicas})
	}
	return editor, logs
}

func TestRecoverySkipsWhatOnlyTheLostNodesMayKnow(t *testing.T) {
	editor, logs := newOutdatedSurvivor()
	restartTime := time.Unix(2e9, 0)
	plan, err := PlanRecovery(editor.Topology, logs, Backup{}, restartTime.Add(absenceTimeout))
	if err != nil {
		t.Fatal(err)
	}
	if shard := plan.Shards[1]; shard.Term <= uint64(restartTime.UnixMilli()) || shard.CompleteIndex != 6 {
		t.Errorf("recovery = %+v, expected a term above that of a restart at %v, and only the committed entries to count", shard, restartTime)
	}
	plan.EditTopology(editor)
	editor.ExcludeUnknownNodes()
	// Nodes 4 and 5 may have received replicas, and nodes 6 and 7 may have joined.
	for id := base.NodeID(2); id <= 7; id++ {
		if !slices.Contains(editor.LostNodes, id) {
			t.Errorf("node %d is not excluded", id)
		}
	}
	if id := editor.AddNode(topology.Endpoint{}); id <= 7 || slices.Contains(editor.LostNodes, id) || editor.GetShard(1).RecoveredReplica.Serial() <= 7 {
		t.Errorf("new node = %d and recovered replica = %#x, expected unused ids", id, editor.GetShard(1).RecoveredReplica)
	}
}

func TestRecoveryRefusesSurvivorsThatTheRepositoryShowsToBeOutdated(t *testing.T) {
	for name, backup := range map[string]Backup{
		"missed restore":  {LastGeneration: 2},
		"missed node":     {LastGeneration: 1, LastNodeID: 6},
		"missed recovery": {LastGeneration: 1, Positions: map[base.ShardID]LogPosition{1: {2 + RecoveryGap, 20}}},
	} {
		editor, logs := newOutdatedSurvivor()
		logs[1][1].IsActive = true
		if plan, err := PlanRecovery(editor.Topology, logs, backup, time.Time{}); !errors.Is(err, system.ErrInvalidRequest) {
			t.Errorf("%s: plan = %+v, %v; expected a refusal", name, plan, err)
		}
	}
}

func TestBackupFromBeforeAnEarlierRecoveryProvesNoIndex(t *testing.T) {
	editor, logs := newOutdatedSurvivor()
	editor.UpdateShard(1, func(shard *topology.Shard) { shard.RecoveryTerm = RecoveryGap })
	logs[1] = logs[1][:1]
	plan, err := PlanRecovery(editor.Topology, logs, Backup{ID: "point", Positions: map[base.ShardID]LogPosition{1: {2, 20}}}, time.Time{})
	if err != nil || plan.Shards[1].Source != "point" || plan.Shards[1].CompleteIndex != 0 {
		t.Errorf("plan = %+v, %v; expected the backup with CompleteIndex 0", plan, err)
	}
}

func TestRecoveryPrefersTheProposerOfEqualLogs(t *testing.T) {
	follower := ReplicaLog{LogDescription: multiraft.LogDescription{LastTerm: 1, LastIndex: 9}, Replica: 1, Voters: []base.ReplicaID{1, 2, 3, 4, 5}}
	leader := follower
	leader.Replica, leader.IsProposer = 2, true
	for _, survivors := range [][]ReplicaLog{{follower, leader}, {leader, follower}} {
		if best := findBestLog(survivors); best.Replica != leader.Replica {
			t.Errorf("best log = %+v, expected that of the leader", best)
		}
	}
}

func TestSurvivorThatARecoveryDidNotChooseIsSaved(t *testing.T) {
	editor := placementtest.NewTopology(5).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3, 4, 5}}})
	voters := editor.GetShard(1).Replicas
	RecoveryPlan{Shards: []ShardRecovery{{ID: 1, Node: 1}}}.EditTopology(editor)
	if !system.MustSaveReplica(editor.Topology, multiraft.ReplicaStatus{Group: editor.GetGroupID(1), Replica: voters[1], Voters: voters}, false) {
		t.Error("mustSaveReplica = false, expected true")
	}
}

func TestShardIsLostIfAllItsReplicasAwaitAState(t *testing.T) {
	editor := placementtest.NewTopology(3).Edit()
	editor.SetLayout(topology.Layout{Generation: 2, Shards: [][]base.NodeID{{1, 2, 3}}})
	logs := map[base.NodeID][]ReplicaLog{}
	for _, node := range editor.Nodes {
		logs[node.ID] = []ReplicaLog{{Group: base.SystemGroup, IsActive: true}}
	}
	for index, replica := range editor.GetShard(1).Replicas {
		logs[replica.Node()] = append(logs[replica.Node()], ReplicaLog{Group: editor.GetGroupID(1), Replica: replica})
		plan, err := PlanRecovery(editor.Topology, logs, Backup{ID: "point", Positions: map[base.ShardID]LogPosition{1: {1, 5}}}, time.Time{})
		if isExpected := index == 2; (err == nil) != isExpected || (len(plan.Shards) == 1) != isExpected {
			t.Errorf("%d waiting replicas: plan = %+v, %v; expected a lost shard, and not an error: %t", index+1, plan, err, isExpected)
		}
	}
}

func TestDrainedSurvivorLoadsACutIfNoOtherNodeCan(t *testing.T) {
	for _, mode := range []topology.Mode{topology.ModeLeadersDrained, topology.ModeDrained, topology.ModeRemoving} {
		editor := placementtest.NewTopology(5).Edit()
		editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{3, 4, 5}}})
		editor.UpdateNode(1, func(node *topology.Node) { node.Mode = mode })
		logs := map[base.NodeID][]ReplicaLog{}
		for _, node := range []base.NodeID{1, 2} {
			logs[node] = []ReplicaLog{{Group: base.SystemGroup, IsActive: true}}
			plan, err := PlanRecovery(editor.Topology, logs, Backup{ID: "point", Positions: map[base.ShardID]LogPosition{1: {1, 9}}}, time.Time{})
			if err != nil || len(plan.Shards) != 1 || plan.Shards[0].Node != node {
				t.Errorf("mode %v: plan = %+v, %v; expected node %d to load shard 1", mode, plan, err, node)
			}
		}
	}
}
