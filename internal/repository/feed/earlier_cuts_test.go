package feed

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// publishIDs adds the committed ids, and publishes a cut whose only live bucket is bucket.
func (r testRepository) publishIDs(builder *contentstest.Builder, bucket record.Bucket, attempt record.Attempt, ids ...string) repository.Manifest {
	for shard := range base.ShardID(2) {
		startSlot, _ := base.GetSlotRange(shard+1, 2)
		builder.SetRecord(record.AppendKey(nil, startSlot, record.KindHeader, nil), record.AppendHeader(nil, record.Header{HasIDs: true, Buckets: record.Buckets{OpenBucket: bucket}}))
	}
	for _, id := range ids {
		committed := record.Transaction{Outcome: record.OutcomeCommitted, Attempt: attempt}
		builder.SetRecord(bucket.AppendKey(nil, base.ComputeSlot([]byte(id)), []byte(id)), record.AppendTransaction(nil, &committed))
	}
	return r.publishValue(builder, "a")
}

func (r testRepository) expectIDs(from, to repository.Manifest, expected string) {
	r.t.Helper()
	var output strings.Builder
	r.must(Run(r.t.Context(), Options{Source: r.source, Location: r.location, From: from, To: &to, Warn: func(string) {}}, &output))
	var ids []string
	for _, match := range regexp.MustCompile(`"transaction","id":"(\w+)"`).FindAllStringSubmatch(output.String(), -1) {
		ids = append(ids, match[1])
	}
	if actual := strings.Join(ids, " "); actual != expected {
		r.t.Errorf("ids after cut %s = %q, expected %q", from.ID, actual, expected)
	}
}

func TestFeedListsOnlyTheNewIDsOfABucketThatARollbackHasRevived(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		attempt, builder := record.Attempt{Generation: 1, Term: 2, Sequence: 3}, r.startRecordedSeries(clusterID, 0)
		first := r.publishIDs(builder, 3, attempt)
		r.publishIDs(builder, 3, attempt, "payment")
		retired := r.publishIDs(builder, 9, attempt, "later")
		time.Sleep(time.Second)
		last := r.publishIDs(r.startRecordedSeries(secondID, 1, r.describeSeries(clusterID, 0)), 3, attempt, "payment", "new")
		r.expectIDs(first, last, "payment later new")
		r.expectIDs(retired, last, "new")
	})
}

func TestFeedListsAnIDAgainAfterARestoreOnlyIfItWasCommittedAgain(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		attempt, builder := record.Attempt{Generation: 1, Term: 2, Sequence: 3}, r.startRecordedSeries(clusterID, 0)
		first := r.publishIDs(builder, 3, attempt)
		r.publishIDs(builder, 3, attempt, "payment")
		restoreCut := func(generation base.Generation, attempt record.Attempt) repository.Manifest {
			builder.Generation = generation
			builder.ResetChains()
			r.publishIDs(builder, 3, attempt)
			builder.Generation++
			builder.ResetChains()
			return r.publishIDs(builder, 3, attempt, "payment")
		}
		r.expectIDs(first, restoreCut(2, attempt), "payment")
		r.expectIDs(first, restoreCut(4, record.Attempt{Generation: 5, Term: 2, Sequence: 3}), "payment payment")
	})
}
