package txn

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestParticipantListsOfAWideTransactionAreBounded(t *testing.T) {
	for shardCount, expectedCount := range map[int]int{maxListedShardCount: maxListedShardCount, 1000: minCopyCount} {
		job, set := Transaction{group: base.NewGroupID(1, 1), parts: make([]part, shardCount)}, record.WriteSet{}
		for index := range job.parts {
			job.parts[index].group = base.NewGroupID(1, base.ShardID(index+1))
			set.Parts = append(set.Parts, record.WriteSetPart{Shard: base.ShardID(index + 1)})
		}
		job.setWriteSet(record.AppendWriteSet(nil, &set))
		copyCount := 0
		for index := range job.parts {
			if job.parts[index].writeSet != nil {
				copyCount++
			}
		}
		if copyCount > max(expectedCount, smallCopyBytes/len(job.writeSet)) || copyCount < expectedCount {
			t.Errorf("%d of %d shards store the participants, expected %d, or as many as fit in %d bytes", copyCount, shardCount, expectedCount, smallCopyBytes)
		}
	}
}
