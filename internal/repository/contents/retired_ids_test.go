package contents

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// publishID publishes a cut of one shard whose only live bucket has the committed id.
func publishID(t *testing.T, source *repository.Repository, builder *contentstest.Builder, bucket record.Bucket, id string) *Snapshot {
	header := record.Header{HasIDs: true, Buckets: record.Buckets{OpenBucket: bucket}}
	builder.SetRecord(record.AppendKey(nil, 0, record.KindHeader, nil), record.AppendHeader(nil, header))
	committed := record.Transaction{Outcome: record.OutcomeCommitted, Attempt: record.Attempt{Generation: 1, Term: 2, Sequence: 3}}
	builder.SetRecord(bucket.AppendKey(nil, base.ComputeSlot([]byte(id)), []byte(id)), record.AppendTransaction(nil, &committed))
	return mustOpen(t, source, builder.Publish())
}

func TestFeedListsAnIDInABucketThatARollbackHasReopened(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "cluster1", 1)
	before := publishID(t, source, builder, 9, "lost")
	builder.ResetChains()
	for _, rolledBack := range []*contentstest.Builder{builder, contentstest.NewBuilder(t, source, repository.NewForkID("cluster1", 1), 1)} {
		var output strings.Builder
		mustSucceed(t, WriteFeedLines(t.Context(), before, publishID(t, source, rolledBack, 3, "new"), ChangeOptions{RequiresAllIDs: true}, &output))
		if !strings.HasPrefix(output.String(), `{"type":"transaction","id":"new"}`) {
			t.Errorf("feed = %s, expected the id new", output.String())
		}
	}
}

func TestFeedRefusesCutsBetweenWhichIDsMayHaveBeenRetired(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "cluster1", 1)
	first, second, third := publishID(t, source, builder, 3, "a"), publishID(t, source, builder, 3, "b"), publishID(t, source, builder, 4, "c")
	var output strings.Builder
	if err := WriteFeedLines(t.Context(), first, third, ChangeOptions{RequiresAllIDs: true}, &output); !errors.Is(err, ErrIDsExpired) || output.Len() > 0 {
		t.Errorf("feed = %q with error %v, expected no line and ErrIDsExpired", output.String(), err)
	}
	mustSucceed(t, WriteFeedLines(t.Context(), first, second, ChangeOptions{RequiresAllIDs: true}, &output))
	mustSucceed(t, WriteFeedLines(t.Context(), first, third, ChangeOptions{}, &output))
}

func TestFeedRefusesACutThatHasRetiredIDsFromAfterARestore(t *testing.T) {
	cutTime := time.Now()
	earlier, later := record.Bucket(cutTime.Unix()-10), record.Bucket(cutTime.Unix()+10)
	for name, test := range map[string]struct {
		buckets  record.Buckets
		expected error
	}{
		"only later buckets":       {record.Buckets{OpenBucket: later + 1, OpenedMillis: 9000, ClosedBuckets: []record.ClosedBucket{{Bucket: later, ClosedMillis: 9000}}}, ErrIDsExpired},
		"only a later open bucket": {record.Buckets{OpenBucket: later, OpenedMillis: 9000}, ErrIDsExpired},
		"restored bucket is live":  {record.Buckets{OpenBucket: later, OpenedMillis: 9000, ClosedBuckets: []record.ClosedBucket{{Bucket: earlier, ClosedMillis: 9000}}}, nil},
		"later cut is restored":    {record.Buckets{OpenBucket: later}, nil},
		"later cut has aged":       {record.Buckets{OpenBucket: later + 2, OpenedMillis: 9000, ClosedBuckets: []record.ClosedBucket{{Bucket: later}, {Bucket: later + 1, ClosedMillis: 9000}}}, nil},
	} {
		source := createRepository(t)
		builder := contentstest.NewBuilder(t, source, "cluster1", 1)
		builder.CutTime = cutTime
		before := publishID(t, source, builder, 3, "first")
		builder.Generation, builder.CutTime = 2, cutTime.Add(time.Minute)
		builder.ResetChains()
		builder.SetRecord(record.AppendKey(nil, 0, record.KindHeader, nil), record.AppendHeader(nil, record.Header{HasIDs: true, Buckets: test.buckets}))
		after := mustOpen(t, source, builder.Publish())
		if err := WriteFeedLines(t.Context(), before, after, ChangeOptions{RequiresAllIDs: true}, io.Discard); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

// The rolled-back shard differs from the last cut only as that of TestFeedListsAnIDInABucketThatARollbackHasReopened does.
func TestKnownIssueFeedRepeatsAnIDThatARollbackHasRevived(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "cluster1", 1)
	cuts := []*Snapshot{publishID(t, source, builder, 3, "first"), publishID(t, source, builder, 3, "payment")}
	builder = contentstest.NewBuilder(t, source, repository.NewForkID("cluster1", 1), 1)
	cuts = append(cuts, publishID(t, source, builder, 9, "later"))
	builder = contentstest.NewBuilder(t, source, repository.NewForkID("cluster1", 2), 1)
	cuts = append(cuts, publishID(t, source, builder, 3, "payment"))
	var output strings.Builder
	for index, cut := range cuts[1:] {
		mustSucceed(t, WriteFeedLines(t.Context(), cuts[index], cut, ChangeOptions{}, &output))
	}
	var violation error
	if count := strings.Count(output.String(), `{"type":"transaction","id":"payment"}`); count != 1 {
		violation = fmt.Errorf("the feed lists the id %d times", count)
	}
	testkit.ExpectFailure(t, violation, "^the feed lists the id 2 times$")
}
