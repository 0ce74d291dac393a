package feed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository"
)

// A new cluster leaves no trace in a repository that it cannot write to, or of which it has restored a copy.
func TestKnownIssueFeedEndsWithoutTheCutsOfAnotherRepository(t *testing.T) {
	var violation error
	runWithRepository(t, func(r testRepository) {
		builder, stop := r.startRecordedSeries(clusterID, 0), r.startCoordinator(0)
		from := r.publishValue(builder, "a")
		r.publishValue(builder, "b")
		stop()
		other := r.openOtherRepository()
		other.publishValue(other.startRecordedSeries(secondID, 0), "c")
		if values, _, err := r.runFeed(Options{From: from}); err == nil {
			violation = fmt.Errorf("the feed succeeded with the values %q", values)
		}
	})
	testkit.ExpectFailure(t, violation, `^the feed succeeded with the values "b"$`)
}

// The records equal those of TestFeedOmitsADrillOfTheCutThatAStandbyRestoresAgain, where the first restore's cuts must be omitted.
func TestKnownIssueFeedTakesAnEarlierRestoreForADrill(t *testing.T) {
	var violation error
	runWithRepository(t, func(r testRepository) {
		former, successor := r.startRecordedSeries(clusterID, 0), r.startRecordedSeries(standbyID, 0)
		restored := r.publishValue(former, "a")
		r.restoreCut(successor, restored)
		from := r.publishValue(former, "y")
		r.publishValue(successor, "b")
		r.publishValue(r.restoreCut(successor, restored), "c")
		r.expectValues(Options{From: restored, Series: standbyID}, "y!b!c", nil)
		if values, warnings, err := r.runFeed(Options{From: from, Series: standbyID}); err == nil && values != "!b!c" {
			violation = fmt.Errorf("the feed succeeded with the values %q, warned = %t", values, strings.Contains(warnings, "earlier restores"))
		}
	})
	testkit.ExpectFailure(t, violation, `^the feed succeeded with the values "!c", warned = true$`)
}

// The records equal those of a former cluster that runs only so that its data can be inspected.
func TestKnownIssueFeedMissesAReturnToTheFormerCluster(t *testing.T) {
	var violation error
	runWithRepository(t, func(r testRepository) {
		former := r.startRecordedSeries(otherClusterID, 0)
		restored := r.publishValue(former, "a")
		from := r.publishValue(r.restoreCut(r.startRecordedSeries(clusterID, 0), restored), "b")
		r.startCoordinator(0)()
		r.publishValue(former, "c")
		if values, _, err := r.runFeed(Options{From: from}); err == nil && values != "!c" {
			violation = fmt.Errorf("the feed succeeded with the values %q", values)
		}
	})
	testkit.ExpectFailure(t, violation, `^the feed succeeded with the values ""$`)
}

// The start of a series lacks a restore that has left the coordinator's history.
func TestKnownIssueFeedMissesAClusterThatMovedInWithoutARecordOfItsRestore(t *testing.T) {
	var violation error
	runWithRepository(t, func(r testRepository) {
		from, temporary := r.publishValue(r.startRecordedSeries(clusterID, 0), "a"), r.openOtherRepository()
		last := temporary.publishValue(temporary.restoreCut(temporary.startRecordedSeries(standbyID, 0), from), "x")
		r.publishValue(r.startRecordedSeries(repository.NewForkID(standbyID, 1), 0, temporary.describeLastCut(last)), "y")
		if values, _, err := r.runFeed(Options{From: from}); err == nil {
			violation = fmt.Errorf("the feed succeeded with the values %q", values)
		}
	})
	testkit.ExpectFailure(t, violation, `^the feed succeeded with the values ""$`)
}
