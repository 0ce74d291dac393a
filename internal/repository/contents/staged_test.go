package contents

import (
	"maps"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestStagedTransactionIsCommittedIfAndOnlyIfAllGrantsAreInTheCut(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "c", 64)
	expectedValues, expectedOutcomes := builder.AddStagedTransactions()
	snapshot := mustOpen(t, source, builder.Publish())
	expected, keys := model{}, []string{"expired"}
	for key, value := range expectedValues {
		expected[key], keys = modelValue{string(value.Data), value.ExpiresAtMillis}, append(keys, key)
	}
	expectContents(t, snapshot, expected, keys)

	outcomes := map[string]record.Outcome{}
	mustSucceed(t, snapshot.ScanRecords(t.Context(), 0, base.SlotCount, func(recordKey, data []byte) error {
		_, kind, id, _ := record.ParseKey(recordKey)
		if !kind.IsTransaction() {
			return nil
		}
		transaction, err := record.DecodeTransaction(data)
		outcomes[string(id)] = transaction.Outcome
		return err
	}))
	if !maps.Equal(outcomes, expectedOutcomes) {
		t.Errorf("outcomes for a restore = %v, expected %v", outcomes, expectedOutcomes)
	}
	if header, err := snapshot.GetHeader(t.Context(), 0, base.SlotCount); err != nil || header.OpenBucket != 9 || header.ClosedBuckets[len(header.ClosedBuckets)-1].Bucket != 8 {
		t.Errorf("header = %+v with error %v, expected the buckets 8 and 9", header, err)
	}

	kindCounts := map[record.Kind]int{}
	for id := range base.ShardID(64) {
		mustSucceed(t, snapshot.OpenShardState(id+1)(t.Context(), func(stored base.Record) error {
			kindCounts[record.Kind(stored.Key[2])]++
			return nil
		}))
	}
	if kindCounts[record.KindHeader] != 64 || kindCounts[record.KindIntent] != 18 || kindCounts[record.KindBucketedTransaction] != 8 {
		t.Errorf("stored records by kind = %v, expected 64 headers, 18 votes and 8 ids", kindCounts)
	}
}

func TestSalvageCopyCommitsWhatAnUnfencedShardMayHaveGranted(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "c"+repository.SalvageSuffix, 64)
	builder.AddStagedTransactions()
	values := dumpModel(t, mustOpen(t, source, builder.Publish()), "{payer}")
	for id, expected := range map[string]string{"missing-vote": "101", "not-staged": "100", "refused": "100"} {
		if actual := values["{payer}"+id].data; actual != expected {
			t.Errorf("%s: the payer has %s, expected %s", id, actual, expected)
		}
	}
}
