package recovery

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestCutWithWritesThatAnEarlierRecoveryDiscardedIsDetected(t *testing.T) {
	current := &topology.Topology{Generation: 1}
	document := recordUncheckedRecoveries(current, cluster.RecoveryPlan{Shards: []cluster.ShardRecovery{{ID: 1, Term: 100, CommitIndex: 5}}})
	current.Documents = map[string][]byte{document.Key: document.Value}
	for _, test := range []struct {
		lost     cluster.ShardRecovery
		saved    cluster.LogPosition
		expected bool
	}{
		{cluster.ShardRecovery{ID: 1, Source: "cut"}, cluster.LogPosition{Term: 1, Index: 6}, true},
		{cluster.ShardRecovery{ID: 1, Source: "cut"}, cluster.LogPosition{Term: 1, Index: 5}, false},
		{cluster.ShardRecovery{ID: 1, Source: "cut"}, cluster.LogPosition{Term: 101, Index: 6}, false},
		{cluster.ShardRecovery{ID: 2, Source: "cut"}, cluster.LogPosition{Term: 1, Index: 6}, false},
		{cluster.ShardRecovery{ID: 1}, cluster.LogPosition{Term: 1, Index: 6}, false},
	} {
		backup := cluster.Backup{Positions: map[base.ShardID]cluster.LogPosition{1: test.saved, 2: test.saved}}
		if actual := loadsDiscardedWrites(current, cluster.RecoveryPlan{Shards: []cluster.ShardRecovery{test.lost}}, backup); actual != test.expected {
			t.Errorf("%+v: loadsDiscardedWrites = %t", test, actual)
		}
	}
}
