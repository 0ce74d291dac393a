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
		job.setWriteSet(record.AppendWriteSet(nil, &set), base.ClusterVersion(base.FeatureParticipantLists)-1)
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

func TestEveryShardOfAWideTransactionKnowsItsParticipants(t *testing.T) {
	for _, test := range []struct{ participantCount, shardStep, maxBytes int }{{maxListedShardCount + 1, 1, 32 << 10}, {1000, 1, 200 << 10}, {1000, 16, maxCopiedWriteBytes}} {
		job, set := Transaction{group: base.NewGroupID(1, 1), parts: make([]part, test.participantCount)}, record.WriteSet{}
		for index := range job.parts {
			shard := base.ShardID(index*test.shardStep + 1)
			job.parts[index].group, set.Parts = base.NewGroupID(1, shard), append(set.Parts, record.WriteSetPart{Shard: shard})
		}
		job.setWriteSet(record.AppendWriteSet(nil, &set), base.MaxClusterVersion)
		byteCount := 0
		for index := range job.parts {
			stored := job.parts[index].writeSet
			if list, err := record.DecodeParticipantList(stored); len(stored) != len(job.writeSet) && (err != nil || len(list.Shards) != test.participantCount) {
				t.Fatalf("%+v: part %d lists %d shards with error %v, expected all participants", test, index, len(list.Shards), err)
			}
			byteCount += len(stored)
		}
		if byteCount > test.maxBytes {
			t.Errorf("%+v: the shards store %d bytes", test, byteCount)
		}
	}
}
