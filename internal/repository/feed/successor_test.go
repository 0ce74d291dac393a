package feed

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

func TestFeedFollowsItsOwnClusterWhateverTheClocksSay(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from := r.publishValue(r.startSeries(clusterID), "a")
		r.startCoordinator(0)
		r.startRecordedSeries(secondID, 0, r.describeLastCut(from))
		third := r.startRecordedSeries(thirdID, 0, r.describeLastCut(from), r.describeSeries(secondID, 0))
		r.expectValues(Options{From: from}, "", nil)
		third.CutTime = from.CutTime.Add(-time.Hour)
		to := r.publishValue(third, "b")
		r.expectValues(Options{From: from, Follows: true}, "b", context.DeadlineExceeded)
		r.expectValues(Options{From: from, To: &to}, "b", nil)
		r.expectValues(Options{From: to, Series: clusterID}, "", nil)
	})
}

func TestFeedFollowsRollbacksAfterAHoldOnTheFirstSeries(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from := r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
		r.startCoordinator(0)()
		r.publishValue(r.startRecordedSeries(secondID, 1, r.describeSeries(clusterID, 0)), "b")
		r.startCoordinator(1)()
		to := r.publishValue(r.startRecordedSeries(thirdID, 2, r.describeSeries(secondID, 1)), "c")
		time.Sleep(time.Hour)
		retired, err := repository.OpenRetiredCluster(r.t.Context(), r.source, clusterID, "operator")
		r.must(err)
		r.must(retired.AddHold(r.t.Context(), from.ID, "audit"))
		r.expectValues(Options{From: from}, "!b!c", nil)
		r.expectValues(Options{From: from, To: &to}, "!b!c", nil)
		r.expectValues(Options{From: from, Series: thirdID}, "!b!c", nil)
	})
}

func TestFeedAsksAboutACopyOnceItsOwnClusterHasStopped(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		original := r.startRecordedSeries(clusterID, 0)
		stop := r.startCoordinator(0)
		from := r.publishValue(original, "a")
		r.publishValue(original, "b")
		clone := r.startRecordedSeries(secondID, 1, r.describeSeries(clusterID, 0))
		r.startCoordinator(1)
		to := r.publishValue(clone, "x")
		r.publishValue(clone, "y")
		if warnings := r.expectValues(Options{From: from, Follows: true}, "b", context.DeadlineExceeded); !strings.Contains(warnings, secondID) {
			t.Errorf("warnings = %q, expected one that names series %s", warnings, secondID)
		}
		r.expectValues(Options{From: from, To: &to}, "b!x", nil)
		time.AfterFunc(time.Minute, stop)
		r.expectRefusal(Options{From: from, Follows: true}, "b", secondID, "--source-cluster")

		r.publishValue(original, "c")
		r.publishValue(clone, "z")
		r.expectValues(Options{From: from}, "bc", repository.ErrAmbiguous)
		r.expectValues(Options{From: from, Series: clusterID}, "bc", nil)
		r.expectValues(Options{From: from, Series: secondID}, "b!xyz", nil)
	})
}

func TestFeedStaysWithAnIdleClusterAfterAnEarlierDrill(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
		stop := r.startCoordinator(0)
		r.publishValue(r.startRecordedSeries(repository.NewForkID(clusterID, 3), 1, r.describeSeries(clusterID, 0)), "x")
		r.startCoordinator(1)()
		from := r.publishValue(r.startRecordedSeries(secondID, 0, r.describeSeries(clusterID, 0)), "b")
		r.publishValue(r.startRecordedSeries(thirdID, 2, r.describeSeries(secondID, 0)), "y")
		r.expectValues(Options{From: from, Follows: true}, "", context.DeadlineExceeded)
		stop()
		r.expectRefusal(Options{From: from}, "", thirdID)
	})
}

func TestFeedStopsIfTheSeriesThatItLeftContinues(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		original := r.startRecordedSeries(clusterID, 0)
		from := r.publishValue(original, "a")
		r.startCoordinator(0)()
		r.publishValue(r.startRecordedSeries(secondID, 1, r.describeSeries(clusterID, 0)), "x")
		r.startCoordinator(1)
		time.AfterFunc(time.Minute, func() { r.publishValue(original, "b") })
		r.expectRefusal(Options{From: from, Follows: true}, "!x", clusterID+" has continued")
	})
}

func TestFeedAsksAfterARollbackPastItsSeries(t *testing.T) {
	for _, thirdScope := range []int64{1, 2} {
		runWithRepository(t, func(r testRepository) {
			first := r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
			from := r.publishValue(r.startRecordedSeries(secondID, 1, r.describeSeries(clusterID, 0)), "b")
			r.publishValue(r.startRecordedSeries(thirdID, thirdScope, r.describeSeries(clusterID, 0)), "c")
			r.expectRefusal(Options{From: first}, "", secondID, thirdID, "--source-cluster")
			r.expectRefusal(Options{From: from}, "", thirdID, "--source-cluster")
			r.expectValues(Options{From: from, Series: thirdID}, "!c", nil)
		})
	}
}

func TestFeedAsksAboutASeriesWithoutARecord(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from := r.publishValue(r.startSeries(clusterID), "a")
		r.startCoordinator(0)
		second := r.publishValue(r.startSeries(secondID), "b")
		third := r.publishValue(r.startSeries(thirdID), "c")
		r.expectRefusal(Options{From: from, Follows: true}, "", secondID, "--source-cluster")
		r.expectRefusal(Options{From: from, To: &third}, "", secondID, "--source-cluster")
		r.expectRefusal(Options{From: from, Series: secondID}, "!b", thirdID, "--source-cluster")
		r.expectRefusal(Options{From: third, To: &second}, "", "was cut after")
		r.expectValues(Options{From: from, To: &second}, "!b", nil)
		r.expectValues(Options{From: from, Series: secondID, To: &third}, "!b!c", nil)
		r.expectValues(Options{From: third, Series: secondID}, "", nil)
	})
}

func TestFeedNamesTheRepositoryOfAMissingSeries(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		standby := r.openOtherRepository()
		from := r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
		second := standby.publishValue(standby.startRecordedSeries(secondID, 0, r.describeLastCut(from)), "b")
		third := r.startRecordedSeries(thirdID, 0, standby.describeLastCut(second))
		r.startCoordinator(0)
		r.expectRefusal(Options{From: from, Follows: true}, "", standby.location, "--from-repository")
		to := r.publishValue(third, "c")
		r.expectRefusal(Options{From: from, To: &to}, "", standby.location, "--from-repository")
		r.expectValues(Options{From: from, FromSource: standby.source, FromLocation: standby.location}, "bc", nil)
	})
}

func TestFeedFollowsAMoveToAnOutdatedCopy(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		first, copied := r.startRecordedSeries(clusterID, 0), r.openOtherRepository()
		from := r.publishValue(first, "a")
		r.must(os.CopyFS(copied.location, os.DirFS(r.location)))
		last := r.publishValue(first, "b")
		r.must(r.getRegisters(clusterID, 0).WriteNotice(r.t.Context(), witness.Notice{ClusterID: clusterID, TopologyVersion: 1, Repository: copied.location, StoredIn: r.location}))
		origin := r.describeSeries(clusterID, 0)
		origin.LastCut = last.ID
		copied.publishValue(copied.startRecordedSeries(secondID, 0, origin), "c")
		if warnings := r.expectValues(Options{From: from}, "b", nil); !strings.Contains(warnings, copied.location) {
			t.Errorf("warnings = %q, expected one that names the new repository", warnings)
		}
		r.expectRefusal(Options{From: last}, "", copied.location, "--from-repository")
		r.expectRefusal(Options{From: from, Follows: true}, "b", copied.location)
		copied.expectValues(Options{From: from, FromSource: r.source, FromLocation: r.location}, "bc", nil)
		copied.expectValues(Options{From: last, FromSource: r.source, FromLocation: r.location}, "c", nil)
		copied.expectRefusal(Options{From: from}, "", r.location, "--from-repository")
	})
}

func TestFeedWaitsUnderAnAliasOfTheRepository(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from := r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
		r.startCoordinator(0)()
		r.must(r.getRegisters(clusterID, 0).WriteNotice(r.t.Context(), witness.Notice{ClusterID: clusterID, TopologyVersion: 1, Repository: "/mount", StoredIn: "/mount"}))
		if warnings := r.expectValues(Options{From: from, Follows: true}, "", context.DeadlineExceeded); !strings.Contains(warnings, "has stopped") {
			t.Errorf("warnings = %q, expected one that the cluster has stopped", warnings)
		}
	})
}

func TestFeedAsksAboutTheClusterThatHasRestoredItsCut(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		const newID, unrelatedID = "newcluster12", "unrelated123"
		old := r.startRecordedSeries(clusterID, 0)
		stop := r.startCoordinator(0)
		old.Generation = 2
		from, restored := r.publishValue(old, "a"), r.publishValue(old, "b")
		r.publishValue(r.startRecordedSeries(unrelatedID, 0), "u")
		replacement := r.startRecordedSeries(newID, 0)
		r.publishValue(replacement, "e")
		replacement.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventRestore, Snapshot: restored.GetLink(), Generation: 2}}})
		replacement.Generation = 2
		replacement.ResetChains()
		to := r.publishValue(replacement, "c")
		r.expectValues(Options{From: from}, "b", nil)
		stop()
		r.expectRefusal(Options{From: from, Follows: true}, "b", "in series "+newID+";", "--source-cluster")
		r.expectValues(Options{From: from, Series: newID}, "b!c", nil)
		r.expectValues(Options{From: from, To: &to}, "b!c", nil)
		r.expectValues(Options{From: to, Series: newID}, "", nil)
		r.expectRefusal(Options{From: from, Series: unrelatedID}, "", "restored no cut")
	})
}

func TestFeedIgnoresAnUnrelatedClusterOfALaterRelease(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		from := r.publishValue(r.startRecordedSeries(clusterID, 0), "a")
		r.startRecordedSeries("unrelated123", 0)
		statement := []byte("stillpoint statement 3\n{}\n\n")
		path := filepath.Join(r.location, "sequence", "unrelated123", "999999999", "997")
		r.must(os.WriteFile(path, fmt.Appendf(statement, "%x\n", sha256.Sum256(statement)), 0o600))
		r.expectValues(Options{From: from}, "", nil)
	})
}
