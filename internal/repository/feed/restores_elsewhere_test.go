package feed

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

func (r testRepository) recordRestore(restoringID string, cut repository.Manifest) {
	r.must(r.getRegisters(clusterID, 0).RecordRestore(r.t.Context(), witness.Restore{ClusterID: restoringID, Repository: "/of-" + restoringID, CutID: cut.ID, Time: time.Now()}))
}

func TestFeedAsksAboutARestoreElsewhereOnceItsClusterHasStopped(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		builder, stop := r.startRecordedSeries(clusterID, 0), r.startCoordinator(0)
		from := r.publishValue(builder, "a")
		r.recordRestore("replacement", from)
		r.recordRestore("drill", from)
		to := r.publishValue(builder, "b")
		r.expectValues(Options{From: from}, "b", nil)
		time.AfterFunc(time.Minute, stop)
		r.expectRefusal(Options{From: from, Follows: true}, "b", "/of-replacement", "/of-drill", "--from-repository")
		r.expectRefusal(Options{From: from}, "b", "/of-replacement")
		r.expectValues(Options{From: from, To: &to}, "b", nil)
	})
}

func TestFeedOutlastsAStopLongAfterADrillUnlessWritesArePaused(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		builder := r.startRecordedSeries(clusterID, 0)
		r.startCoordinator(0)()
		from := r.publishValue(builder, "a")
		r.recordRestore("drill", from)
		time.Sleep(maxHandoverDuration)
		r.publishValue(builder, "b")
		r.expectValues(Options{From: from}, "b", nil)
		if warnings := r.expectValues(Options{From: from, Follows: true}, "b", context.DeadlineExceeded); !strings.Contains(warnings, "/of-drill") {
			t.Errorf("warnings = %q, expected one that names the repository of the drill", warnings)
		}
		r.must(r.getRegisters(clusterID, 0).WriteNotice(r.t.Context(), witness.Notice{ClusterID: clusterID, TopologyVersion: 1, Repository: r.location, StoredIn: r.location, WritePause: "{}"}))
		r.expectRefusal(Options{From: from}, "b", "/of-drill")
	})
}
