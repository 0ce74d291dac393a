package reform

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestPlanNeedsEachReplicaOfAShardWithoutAState(t *testing.T) {
	editor, logs := newOutdatedSurvivor()
	systemLog, shardLog := logs[1][0], logs[1][1]
	backup := Backup{ID: "cut", Positions: map[base.ShardID]LogPosition{1: {Term: 2, Index: 6}}}
	emptyLog := func(node base.NodeID) ReplicaLog {
		return ReplicaLog{Group: shardLog.Group, Replica: editor.GetShard(1).FindReplica(node)}
	}
	// Node 3 has not created its replica.
	planWith := func(first ReplicaLog, third ...ReplicaLog) (RecoveryPlan, error) {
		return PlanRecovery(editor.Topology, map[base.NodeID][]ReplicaLog{1: {systemLog, first}, 2: {emptyLog(2)}, 3: third}, backup, time.Now())
	}
	if plan, err := planWith(emptyLog(1)); !errors.Is(err, admin.ErrConflict) {
		t.Errorf("plan without the replica of node 3 = %+v with error %v, expected ErrConflict", plan, err)
	}
	if plan, err := planWith(emptyLog(1), emptyLog(3)); err != nil || len(plan.Shards) != 1 {
		t.Errorf("plan with three empty replicas = %+v with error %v, expected one shard", plan, err)
	}
	if plan, err := planWith(shardLog); err != nil || len(plan.Shards) != 0 {
		t.Errorf("plan with a state on node 1 = %+v with error %v, expected no shard", plan, err)
	}
	systemLog.IsDamaged, backup.Positions[0] = true, LogPosition{Term: 2, Index: 6}
	if plan, err := planWith(emptyLog(1)); err != nil || len(plan.Shards) != 1 || plan.Shards[0].ID != 0 {
		t.Errorf("plan with a lost system group = %+v with error %v, expected only that group", plan, err)
	}
}

func TestLogsAreCollectedAgainUntilEachReplicaExists(t *testing.T) {
	for _, test := range []struct {
		creationDelay, expectedDuration time.Duration
		expectedErr                     error
	}{{0, 0, nil}, {14 * time.Second, 14 * time.Second, nil}, {time.Hour, 15*time.Second + absenceProbeInterval, admin.ErrConflict}} {
		synctest.Test(t, func(t *testing.T) {
			editor, survivor := newOutdatedSurvivor()
			startTime := time.Now()
			queryLogs := func(context.Context) (map[base.NodeID][]ReplicaLog, error) {
				logs := map[base.NodeID][]ReplicaLog{1: {survivor[1][0]}, 2: nil, 3: nil}
				for _, replica := range editor.GetShard(1).Replicas {
					if replica.Node() != 3 || time.Since(startTime) >= test.creationDelay {
						logs[replica.Node()] = append(logs[replica.Node()], ReplicaLog{Group: editor.GetGroupID(1), Replica: replica})
					}
				}
				return logs, nil
			}
			logs, err := waitForReplicas(t.Context(), func() *topology.Topology { return editor.Topology }, queryLogs)
			if duration := time.Since(startTime); err != nil || duration != test.expectedDuration {
				t.Fatalf("wait for a replica that takes %v = %v with error %v, expected %v", test.creationDelay, duration, err, test.expectedDuration)
			}
			if err := checkReplicasExist(editor.Topology, logs); !errors.Is(err, test.expectedErr) {
				t.Errorf("check of the logs with a replica that takes %v = %v, expected %v", test.creationDelay, err, test.expectedErr)
			}
		})
	}
}
