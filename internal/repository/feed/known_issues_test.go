package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository"
)

// A cluster that continues in another repository leaves no trace in the former one.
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

// The repository cannot tell the number of a failed attempt from that of an expired recovery point.
func TestKnownIssueFeedReportsAGapForAFailedAttemptInANewSeries(t *testing.T) {
	var violation error
	runWithRepository(t, func(r testRepository) {
		from, origin := r.publishValue(r.startRecordedSeries(clusterID, 0), "a"), r.describeSeries(clusterID, 0)
		origin.LastCut = from.ID
		next := r.startRecordedSeries(secondID, 0, origin)
		next.Kind, next.HasNoRecoveryPoints = repository.KindManual, true
		next.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{
			{Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"1m"}`)}, {Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"0s"}`)},
		}})
		next.SkipAttempt() // The number of the position.
		next.SkipAttempt() // The failed attempt.
		to := r.publishValue(next, "b")
		next.PublishChange(repository.Change{Time: time.Now(), OldestNumber: to.SequenceNumber})
		if values, _, err := r.runFeed(Options{From: from, To: &to}); err != nil || values != "b" {
			violation = fmt.Errorf("values = %q with error %w", values, err)
		}
	})
	testkit.ExpectFailure(t, violation, `^values = "" with error .*`+repository.ErrPositionExpired.Error())
}
