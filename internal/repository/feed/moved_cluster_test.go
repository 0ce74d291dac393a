package feed

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

// moveInAfterRestore lets the new cluster id restore cut in the repository temporary, and continue in r. It returns its cut there, whose value is "y".
func (r testRepository) moveInAfterRestore(temporary testRepository, id string, cut repository.Manifest) repository.Manifest {
	builder := temporary.restoreCut(temporary.startRecordedSeries(id, 0), cut)
	restore := repository.Event{Kind: repository.EventRestore, Time: time.Now(), Snapshot: cut.GetLink(), Generation: builder.Generation}
	origin, series := temporary.describeLastCut(temporary.publishValue(builder, "x")), repository.NewForkID(id, 1)
	r.must(r.source.WriteSeriesStart(r.t.Context(), repository.SeriesStart{Series: series, Time: time.Now(), Scope: origin.Scope,
		Predecessors: []repository.Predecessor{origin}, Generation: builder.Generation, ForeignRestores: []repository.Event{restore}}))
	moved := r.startSeries(series)
	moved.Generation = builder.Generation
	return r.publishValue(moved, "y")
}

func TestFeedAsksAboutAClusterThatRestoredInAnotherRepository(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from, temporary := r.publishValue(r.startRecordedSeries(clusterID, 0), "a"), r.openOtherRepository()
		stop := r.startCoordinator(0)
		series := r.moveInAfterRestore(temporary, standbyID, from).GetSeries()
		if warnings := r.expectValues(Options{From: from, Follows: true}, "", context.DeadlineExceeded); !strings.Contains(warnings, series) {
			t.Errorf("warnings = %q, expected one that names series %s", warnings, series)
		}
		stop()
		r.expectRefusal(Options{From: from}, "", "in series "+series+";", "--source-cluster")
		r.expectRefusal(Options{From: from, Series: series}, "", temporary.location, "--from-repository")
		r.expectValues(Options{From: from, Series: series, FromSource: temporary.source, FromLocation: temporary.location}, "!xy", nil)
	})
}

func TestFeedIgnoresAClusterThatRestoredAnUnrelatedCutInAnotherRepository(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from, temporary := r.publishValue(r.startRecordedSeries(clusterID, 0), "a"), r.openOtherRepository()
		r.moveInAfterRestore(temporary, standbyID, temporary.publishValue(temporary.startRecordedSeries(otherClusterID, 0), "u"))
		if warnings := r.expectValues(Options{From: from}, "", nil); warnings != "" {
			t.Errorf("warnings = %q, expected none", warnings)
		}
	})
}

func TestFeedOfAMovedClusterAsksAboutARepeatedRecovery(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		restored := r.publishValue(r.startRecordedSeries(otherClusterID, 0), "a")
		from := r.moveInAfterRestore(r.openOtherRepository(), clusterID, restored)
		r.expectValues(Options{From: from}, "", nil)
		r.publishValue(r.restoreCut(r.startRecordedSeries(standbyID, 0), restored), "c")
		r.expectRefusal(Options{From: from}, "", "in series "+standbyID+";")
		r.expectValues(Options{From: from, Series: standbyID}, "!c", nil)
	})
}
