package snapshot

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestOnlyALargeBaseWithoutAMergeOutdatesTheCheckpoints(t *testing.T) {
	current := &topology.Topology{ClusterVersion: base.ClusterVersion(base.FeatureRestoreChecks)}
	oldChain, newChain := catalog.Chain{BaseTime: 1, MergeIndex: 5, Bytes: 1 << 30}, catalog.Chain{BaseTime: 2, MergeIndex: 9, Bytes: 1 << 30}
	mergedChain := catalog.Chain{BaseTime: 2, MergeIndex: 5, Bytes: 1 << 30} // The next merge starts at the previous cut.
	createMerge := func(shard base.ShardID, afterIndex uint64, isUrgent bool) []*catalog.FinishedMerge {
		return []*catalog.FinishedMerge{{IsUrgent: isUrgent, Results: []export.Result{{Shard: repository.Shard{ID: shard, AfterIndex: afterIndex, AppliedIndex: 9}}}}}
	}
	for name, change := range map[string]struct {
		previous, next catalog.Chain
		merges         []*catalog.FinishedMerge
		hasNoPoints    bool
		expectedCount  int
	}{
		"first base":           {next: newChain, expectedCount: 1},
		"base of an attempt":   {previous: oldChain, next: newChain, expectedCount: 1},
		"base of a merge":      {previous: oldChain, next: mergedChain, merges: createMerge(1, 0, false)},
		"same base":            {previous: oldChain, next: oldChain},
		"small base":           {next: catalog.Chain{BaseTime: 2, MergeIndex: 9, Bytes: 100}},
		"base of a parent cut": {next: catalog.Chain{BaseTime: 2, MergeIndex: 9, Bytes: 1 << 30, InheritsBase: true}},
		"merged increments":    {previous: oldChain, next: catalog.Chain{BaseTime: 1, MergeIndex: 9, MergeCount: 1, Bytes: 2 << 30}, merges: createMerge(1, 5, true)},

		"base of an attempt beside another shard's merge": {previous: oldChain, next: newChain, merges: createMerge(2, 0, false), expectedCount: 1},
		"base of an attempt after merged increments":      {previous: oldChain, next: newChain, merges: createMerge(1, 5, false), expectedCount: 1},
		"base of an attempt after that of a merge":        {previous: oldChain, next: newChain, merges: createMerge(1, 0, false), expectedCount: 1},
		"base of an urgent merge":                         {previous: oldChain, next: newChain, merges: createMerge(1, 0, true), expectedCount: 1},
		"two bases in one second":                         {previous: oldChain, next: catalog.Chain{BaseTime: 1, MergeIndex: 9, Bytes: 2 << 30}, expectedCount: 1},
		"base of a merge without recovery points":         {previous: oldChain, next: mergedChain, merges: createMerge(1, 0, false), hasNoPoints: true, expectedCount: 1},
	} {
		previous := catalog.Catalog{Chains: []catalog.Chain{change.previous}, DecidedIndexes: []uint64{change.previous.MergeIndex}, Merges: change.merges}
		if !change.hasNoPoints {
			previous.Settings.RecoveryInterval = catalog.Duration(time.Second)
		}
		var update system.Update
		if publishChainStart(&update, current, &previous, &catalog.Catalog{Chains: []catalog.Chain{change.next}}); len(update.Puts) != change.expectedCount {
			t.Errorf("%s: document count = %d, expected %d", name, len(update.Puts), change.expectedCount)
		}
	}
}
