package feed

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

// publishIdleCut publishes a cut of the pending changes of builder, if any, after idleCutInterval.
func (r testRepository) publishIdleCut(builder *contentstest.Builder) repository.Manifest {
	time.Sleep(idleCutInterval)
	manifest, err := r.source.ReadManifest(r.t.Context(), builder.Publish())
	r.must(err)
	return manifest
}

// migrateCluster lets the cluster clusterID restore the value "a" of the cluster otherClusterID, and returns its cut with the value "b".
func (r testRepository) migrateCluster() (former, current *contentstest.Builder, from repository.Manifest) {
	former = r.startRecordedSeries(otherClusterID, 0)
	restored := r.publishValue(former, "a")
	current = r.restoreCut(r.startRecordedSeries(clusterID, 0), restored)
	return former, current, r.publishValue(current, "b")
}

func TestFeedAsksAboutAReturnToTheFormerCluster(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, current, from := r.migrateCluster()
		stop := r.startCoordinator(0)
		last := r.publishValue(current, "c")
		to := r.publishValue(former, "d")
		r.publishValue(former, "e")
		if warnings := r.expectValues(Options{From: from, Follows: true}, "c", context.DeadlineExceeded); !strings.Contains(warnings, "later writes in series "+otherClusterID) {
			t.Errorf("warnings = %q, expected one about the writes of the former cluster", warnings)
		}
		r.expectRefusal(Options{From: from, Series: otherClusterID}, "c", "still runs")
		time.AfterFunc(time.Minute, stop)
		r.expectRefusal(Options{From: from, Series: clusterID, Follows: true}, "c", "in series "+otherClusterID+";", "--source-cluster")
		r.expectRefusal(Options{From: last}, "", "in series "+otherClusterID+";", "--source-cluster")
		r.expectValues(Options{From: from, To: &last}, "c", nil)
		r.expectValues(Options{From: from, To: &to}, "c!d", nil)
		r.expectValues(Options{From: from, Series: otherClusterID}, "c!de", nil)
		r.expectValues(Options{From: to, Series: otherClusterID}, "e", nil)
	})
}

func TestFeedAsksAboutAReturnBeforeTheLastIdleCutsOfItsCluster(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, current, from := r.migrateCluster()
		r.publishValue(former, "c")
		for range 12 {
			from = r.publishIdleCut(current)
		}
		r.expectRefusal(Options{From: from}, "", "in series "+otherClusterID+";", "--source-cluster")
		r.expectValues(Options{From: from, Series: otherClusterID}, "!c", nil)
	})
}

func TestFeedIgnoresAFormerClusterThatRunsWithoutWrites(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, current, from := r.migrateCluster()
		r.publishValue(former, "x")
		r.publishValue(current, "c")
		for range 3 {
			r.publishIdleCut(current)
			r.publishIdleCut(former)
		}
		if warnings := r.expectValues(Options{From: from}, "c", nil); warnings != "" {
			t.Errorf("warnings = %q, expected none", warnings)
		}
		r.expectValues(Options{From: from, Series: clusterID, Follows: true}, "c", context.DeadlineExceeded)

		former.Decide("pay:1", former.Prepare("pay:1"))
		r.publishIdleCut(former)
		r.expectRefusal(Options{From: from}, "c", "in series "+otherClusterID+";")
	})
}

func TestFeedReturnsAtTheRestoredCutOfAnIndirectSource(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		first := r.startRecordedSeries(otherClusterID, 0)
		r.publishValue(first, "z")
		restored := r.publishValue(first, "a")
		r.publishValue(first, "b")
		second := r.publishValue(r.restoreCut(r.startRecordedSeries(standbyID, 0), restored), "c")
		from := r.publishValue(r.restoreCut(r.startRecordedSeries(clusterID, 0), second), "d")
		r.expectValues(Options{From: from, Series: otherClusterID}, "", nil)

		forkID := repository.NewForkID(otherClusterID, 1)
		r.publishValue(r.startRecordedSeries(forkID, 1, r.describeSeries(otherClusterID, 0)), "e")
		r.expectRefusal(Options{From: from}, "", "in series "+forkID+";")
		r.expectValues(Options{From: from, Series: forkID}, "!b!e", nil)
	})
}

func TestFeedDoesNotReturnPastExpiredCutsOfTheFormerCluster(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, _, from := r.migrateCluster()
		r.publishValue(former, "c")
		r.publishValue(former, "d")
		last := r.publishValue(former, "e")
		former.PublishChange(repository.Change{Time: time.Now(), OldestNumber: last.SequenceNumber})
		r.expectRefusal(Options{From: from}, "", "in series "+otherClusterID+";")
		r.expectValues(Options{From: from, Series: otherClusterID}, "", repository.ErrPositionExpired)
	})
}

func TestFeedIgnoresAFormerClusterThatHasRestoredUnrelatedData(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, _, from := r.migrateCluster()
		r.publishValue(r.restoreCut(former, r.publishValue(r.startRecordedSeries("unrelated123", 0), "u")), "x")
		r.expectValues(Options{From: from}, "", nil)
	})
}

func TestFeedNamesAReturnBeforeARepeatedRecovery(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		former, _, from := r.migrateCluster()
		restored := r.publishValue(former, "c")
		r.publishValue(r.restoreCut(r.startRecordedSeries(standbyID, 0), restored), "d")
		r.expectRefusal(Options{From: from}, "", "in series "+standbyID+";", "in series "+otherClusterID+";")
		r.expectRefusal(Options{From: from, Series: otherClusterID}, "!c", "in series "+standbyID+";")
		if warnings := r.expectValues(Options{From: from, Series: standbyID}, "!d", nil); !strings.Contains(warnings, otherClusterID+", whose cuts the feed omits") {
			t.Errorf("warnings = %q, expected one about the omitted cuts of the former cluster", warnings)
		}
	})
}
