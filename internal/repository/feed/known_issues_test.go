package feed

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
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
