package feed

import (
	"context"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

const standbyID, otherClusterID = "standby12345", "othercluster"

// restoreCut records that the cluster of builder has restored cut, and returns builder.
func (r testRepository) restoreCut(builder *contentstest.Builder, cut repository.Manifest) *contentstest.Builder {
	time.Sleep(time.Second)
	builder.Generation = max(builder.Generation, cut.Generation, firstGeneration) + 1
	builder.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventRestore, Snapshot: cut.GetLink(), Generation: builder.Generation}}})
	builder.ResetChains()
	return builder
}

// chooseLastRestore returns the options that enter the fork standby at its last restore.
func chooseLastRestore(standby *contentstest.Builder, from repository.Manifest) Options {
	return Options{From: from, Series: standbyID, Generations: []base.Generation{standby.Generation}}
}

func TestFeedAsksAboutARepeatedRecovery(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		lost := r.startRecordedSeries(otherClusterID, 0)
		first, second := r.publishValue(lost, "a"), r.publishValue(lost, "b")
		earlierDrill := r.restoreCut(r.startRecordedSeries("earlierdrill", 0), first)
		from := r.publishValue(r.restoreCut(r.startRecordedSeries(clusterID, 0), first), "c")
		r.publishValue(earlierDrill, "x")
		r.publishValue(lost, "y")
		r.expectValues(Options{From: from}, "", nil)

		stop := r.startCoordinator(0)
		to := r.publishValue(r.restoreCut(r.startRecordedSeries(standbyID, 0), second), "d")
		r.expectValues(Options{From: from, Follows: true}, "", context.DeadlineExceeded)
		stop()
		r.expectRefusal(Options{From: from}, "", "in series "+standbyID+";", "--source-cluster")
		r.expectRefusal(Options{From: from, Series: clusterID, Follows: true}, "", "in series "+standbyID+";")
		r.expectValues(Options{From: from, Series: standbyID}, "!d", nil)
		r.expectValues(Options{From: from, To: &to}, "!d", nil)
	})
}

func TestFeedListsTheCutsOfASourceThatTookItsDataBack(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		source := r.startRecordedSeries(otherClusterID, 0)
		first := r.publishValue(source, "a")
		from := r.publishValue(r.restoreCut(r.startRecordedSeries(clusterID, 0), first), "b")
		last := r.publishValue(r.restoreCut(source, from), "c")
		r.publishValue(r.restoreCut(r.startRecordedSeries(standbyID, 0), last), "d")
		r.expectValues(Options{From: from, Series: standbyID}, "!c!d", nil)

		const thirdClusterID = "thirdcluster"
		r.publishValue(r.restoreCut(r.startRecordedSeries(thirdClusterID, 0), first), "e")
		r.expectValues(Options{From: from, Series: thirdClusterID}, "!c!e", nil)
	})
}

func TestFeedAsksAboutAStandbyThatStartedBeforeItsPosition(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		production, standby := r.startRecordedSeries(clusterID, 0), r.startRecordedSeries(standbyID, 0)
		r.restoreCut(standby, r.publishValue(production, "a"))
		from := r.publishValue(production, "b")
		r.publishValue(standby, "x")
		r.expectValues(Options{From: from, Series: clusterID}, "", nil)

		stop := r.startCoordinator(0)
		r.publishValue(r.restoreCut(standby, from), "c")
		r.expectValues(Options{From: from, Series: clusterID, Follows: true}, "", context.DeadlineExceeded)
		stop()
		r.expectRefusal(Options{From: from, Series: clusterID}, "", standbyID, "--source-cluster")
		r.expectRefusal(Options{From: from, Series: standbyID}, "", "--source-generation: 2 (", ", 3 (")
		r.expectValues(chooseLastRestore(standby, from), "!c", nil)
	})
}

func TestFeedOmitsADrillOfTheCutThatAStandbyRestoresAgain(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		production, standby := r.startRecordedSeries(clusterID, 0), r.startRecordedSeries(standbyID, 0)
		restored := r.publishValue(production, "a")
		r.publishValue(r.restoreCut(standby, restored), "x")
		from := r.publishValue(production, "b")
		r.publishValue(r.restoreCut(standby, restored), "c")
		r.expectRefusal(Options{From: from, Series: standbyID}, "", "--source-generation: 2 (", ", 3 (")
		r.expectValues(chooseLastRestore(standby, from), "!c", nil)
	})
}

func TestFeedRepeatsNoCutAfterASecondFailover(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		production, standby := r.startRecordedSeries(clusterID, 0), r.startRecordedSeries(standbyID, 0)
		restored := r.publishValue(production, "a")
		listed := r.publishValue(r.restoreCut(standby, restored), "b")
		from := r.publishValue(r.restoreCut(production, listed), "c")
		r.publishValue(r.restoreCut(standby, restored), "d")
		r.expectRefusal(Options{From: from, Series: standbyID}, "", "--source-generation")
		r.expectValues(chooseLastRestore(standby, from), "!d", nil)
	})
}

func TestFeedEntersAStandbyWhoseEarlierCutsHaveExpired(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		production, standby := r.startRecordedSeries(clusterID, 0), r.startRecordedSeries(standbyID, 0)
		r.publishValue(r.restoreCut(standby, r.publishValue(production, "a")), "x")
		r.publishValue(standby, "y")
		lastDrillCut, from := r.publishValue(standby, "z"), r.publishValue(production, "b")
		r.publishValue(r.restoreCut(standby, from), "c")
		last := r.publishValue(standby, "d")
		standby.PublishChange(repository.Change{Time: time.Now(), OldestNumber: lastDrillCut.SequenceNumber})
		r.expectValues(chooseLastRestore(standby, from), "!cd", nil)

		standby.PublishChange(repository.Change{Time: time.Now(), OldestNumber: last.SequenceNumber})
		r.expectValues(chooseLastRestore(standby, from), "", repository.ErrPositionExpired)
	})
}
