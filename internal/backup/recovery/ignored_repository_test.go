package recovery

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestCutWithWritesThatAnEarlierRecoveryDiscardedIsDetected(t *testing.T) {
	current := &topology.Topology{Generation: 1}
	document := recordUncheckedRecoveries(current, reform.RecoveryPlan{Shards: []reform.ShardRecovery{{ID: 1, Term: 100, CommitIndex: 5}}})
	current.Documents = map[string][]byte{document.Key: document.Value}
	for _, test := range []struct {
		lost     reform.ShardRecovery
		saved    reform.LogPosition
		expected bool
	}{
		{reform.ShardRecovery{ID: 1, Source: "cut"}, reform.LogPosition{Term: 1, Index: 6}, true},
		{reform.ShardRecovery{ID: 1, Source: "cut"}, reform.LogPosition{Term: 1, Index: 5}, false},
		{reform.ShardRecovery{ID: 1, Source: "cut"}, reform.LogPosition{Term: 101, Index: 6}, false},
		{reform.ShardRecovery{ID: 2, Source: "cut"}, reform.LogPosition{Term: 1, Index: 6}, false},
		{reform.ShardRecovery{ID: 1}, reform.LogPosition{Term: 1, Index: 6}, false},
	} {
		backup := reform.Backup{Positions: map[base.ShardID]reform.LogPosition{1: test.saved, 2: test.saved}}
		if actual := len(listRevivedShards(current, reform.RecoveryPlan{Shards: []reform.ShardRecovery{test.lost}}, backup)) > 0; actual != test.expected {
			t.Errorf("%+v: is revived = %t", test, actual)
		}
	}
}
