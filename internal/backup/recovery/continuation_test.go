package recovery

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestSeriesIsContinuedOnlyByTheDataOfItsNewestCut(t *testing.T) {
	for name, test := range map[string]struct {
		cutGeneration, restoredGeneration base.Generation
		isShardComplete, expected         bool
	}{
		"same generation":              {2, 2, true, true},
		"unchecked recovery":           {2, 2, false, false},
		"missed restore with a cut":    {3, 2, true, false},
		"missed restore without a cut": {2, 3, true, false},
		"replaced generation":          {1, 2, true, false},
	} {
		current := &topology.Topology{Generation: 2}
		document := recordUncheckedRecoveries(current, reform.RecoveryPlan{Shards: []reform.ShardRecovery{{ID: 1, IsComplete: test.isShardComplete}}})
		current.Documents = map[string][]byte{document.Key: document.Value}
		history := repository.History{Events: []repository.Event{{Kind: repository.EventRestore, Generation: test.restoredGeneration}}}
		history.Head.Manifest = &repository.Manifest{Generation: test.cutGeneration}
		if actual := continuesHistory(current, history); actual != test.expected {
			t.Errorf("%s: continuesHistory = %t, expected %t", name, actual, test.expected)
		}
	}
}
