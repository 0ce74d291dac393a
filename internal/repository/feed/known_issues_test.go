package feed

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// A fork leaves no trace in the repository of its source.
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

// The records equal those of a source that runs on beside its fork.
func TestKnownIssueFeedMissesAReturnFromAFork(t *testing.T) {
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
