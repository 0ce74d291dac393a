package reform

import (
	"errors"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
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
