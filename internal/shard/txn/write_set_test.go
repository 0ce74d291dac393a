package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestOnlyAFewShardsOfAWideTransactionGetItsWrites(t *testing.T) {
	for _, test := range []struct{ partCount, partBytes, expectedCount int }{{3, 10_000, 3}, {20, 20, 20}, {60, 200, 3}} {
		var set record.WriteSet
		job := &Transaction{group: base.NewGroupID(1, 1)}
		for index := range test.partCount {
			job.parts = append(job.parts, part{group: base.NewGroupID(1, base.ShardID(index+1))})
			set.Parts = append(set.Parts, record.WriteSetPart{Shard: base.ShardID(index + 1), Writes: make([]byte, test.partBytes)})
		}
		job.setWriteSet(record.AppendWriteSet(nil, &set), base.MaxClusterVersion)
		count := 0
		for index := range job.parts {
			if len(job.parts[index].writeSet) == len(job.writeSet) {
				count++
			}
		}
		if count != test.expectedCount || len(job.parts[0].writeSet) != len(job.writeSet) {
			t.Errorf("%+v: %d shards get the writes, expected the home among them", test, count)
		}
	}
}
