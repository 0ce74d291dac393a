package feed

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestFeedTellsAFailedAttemptInANewSeriesFromAnExpiredPoint(t *testing.T) {
	for _, hasExpiredPoint := range []bool{false, true} {
		runWithRepository(t, func(r testRepository) {
			from, origin := r.publishValue(r.startRecordedSeries(clusterID, 0), "a"), r.describeSeries(clusterID, 0)
			origin.LastCut = from.ID
			next := r.startRecordedSeries(secondID, 0, origin)
			setInterval := func(interval string) {
				next.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"` + interval + `"}`)}}})
			}
			setInterval("1m")
			next.SkipAttempt() // The number of the position.
			if hasExpiredPoint {
				r.publishValue(next, "x")
			} else {
				next.SkipAttempt()
			}
			setInterval("0s")
			next.Kind, next.HasNoRecoveryPoints = repository.KindManual, true
			to := r.publishValue(next, "b")
			next.PublishChange(repository.Change{Time: time.Now(), OldestNumber: to.SequenceNumber})
			if hasExpiredPoint {
				r.expectValues(Options{From: from, To: &to}, "", repository.ErrPositionExpired)
			} else {
				r.expectValues(Options{From: from, To: &to}, "b", nil)
			}
		})
	}
}
