package restore

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestRestoredSharesAddUpToTheTotalOfTheCut(t *testing.T) {
	const shardCount = 5
	for name, test := range map[string]struct {
		manifest repository.Manifest
		expected record.Checksum
	}{
		"whole":           {repository.Manifest{TransactionChecksum: new(record.Checksum(0))}, 0},
		"partial":         {repository.Manifest{TransactionChecksum: new(record.Checksum(7))}, 7},
		"without a total": {repository.Manifest{}, 0},
		"marked":          {repository.Manifest{MayHavePartialTransactions: true}, record.UnknownTotal},
		"salvage copy":    {repository.Manifest{ID: repository.FormatID("c"+repository.SalvageSuffix, 1)}, record.UnknownTotal},
	} {
		request := StageRequest{Generation: 2, ShardCount: shardCount, TransactionChecksum: planChecksum(test.manifest, test.manifest.IsPartial(), base.MaxClusterVersion)}
		var total record.Checksum
		for index := range base.ShardID(shardCount) {
			share := request.ComputeShare(index + 1)
			if share == 0 {
				t.Errorf("%s: shard %d has the share 0, so its loss would not show", name, index+1)
			}
			total += share
		}
		if total != test.expected {
			t.Errorf("%s: total = %v, expected %v", name, total, test.expected)
		}
	}
}

func TestShardsStagedBeforeFinalizeAreNotReusedAfterIt(t *testing.T) {
	planAt := func(version base.ClusterVersion) Plan {
		return Plan{TransactionChecksum: planChecksum(repository.Manifest{}, false, version)}
	}
	if planAt(base.MinClusterVersion).stagesSameRecords(planAt(base.MaxClusterVersion)) {
		t.Error("shards without shares are reused beside shards with shares")
	}
	if !planAt(base.MaxClusterVersion).stagesSameRecords(planAt(base.MaxClusterVersion)) {
		t.Error("shards with the same shares are not reused")
	}
}
