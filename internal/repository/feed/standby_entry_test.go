package feed

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

// setRecoveryInterval records the policy, and makes the following cuts snapshots.
func setRecoveryInterval(builder *contentstest.Builder, interval string) {
	time.Sleep(time.Second)
	builder.Kind, builder.HasNoRecoveryPoints = repository.KindManual, interval == "0s"
	builder.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventPolicy, Policy: []byte(`{"recovery_interval":"` + interval + `"}`)}}})
}

func deleteSnapshot(r testRepository, builder *contentstest.Builder, cut repository.Manifest) {
	builder.PublishChange(repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventDeletion, Snapshot: cut.GetLink()}}})
	r.must(os.Remove(filepath.Join(r.location, "snapshots", cut.ID+".manifest")))
}

// startStandbyWithDrill returns a standby without recovery points, of whose drill only the last snapshot remains, and production's last cut.
func (r testRepository) startStandbyWithDrill() (standby *contentstest.Builder, from repository.Manifest) {
	production, standby := r.startRecordedSeries(clusterID, 0), r.startRecordedSeries(standbyID, 0)
	setRecoveryInterval(standby, "1m")
	setRecoveryInterval(standby, "0s")
	deleted := r.publishValue(r.restoreCut(standby, r.publishValue(production, "a")), "x")
	r.publishValue(standby, "y")
	deleteSnapshot(r, standby, deleted)
	return standby, r.publishValue(production, "b")
}

func TestFeedEntersAStandbyWithoutRecoveryPoints(t *testing.T) {
	runWithRepository(t, func(r testRepository) {
		standby, from := r.startStandbyWithDrill()
		r.restoreCut(standby, from).Kind = repository.KindPoint
		standby.Set("key", "u", 0)
		standby.Publish() // An upload that no command accepts as a cut.
		r.expireStatements(standby)
		r.expectValues(chooseLastRestore(standby, from), "", nil)

		standby.Kind = repository.KindManual
		first := r.publishValue(standby, "c")
		r.expectValues(chooseLastRestore(standby, from), "!c", nil)
		r.publishValue(standby, "d")
		r.expireStatements(standby)
		r.expectValues(chooseLastRestore(standby, from), "!cd", nil)

		setRecoveryInterval(standby, "1m")
		r.expectValues(chooseLastRestore(standby, from), "!cd", nil)
		deleteSnapshot(r, standby, first)
		r.expectValues(chooseLastRestore(standby, from), "", repository.ErrPositionExpired)
	})
}

// expireStatements expires all statements of the standby, as a cluster without recovery points does.
func (r testRepository) expireStatements(standby *contentstest.Builder) {
	headNumber, err := r.source.FindHeadNumber(r.t.Context(), standbyID)
	r.must(err)
	standby.PublishChange(repository.Change{Time: time.Now(), OldestNumber: headNumber})
}

func TestFeedStopsAtAnExpiredPointAfterTheRestoreOfAStandby(t *testing.T) {
	for _, isRecordedLate := range []bool{false, true} {
		runWithRepository(t, func(r testRepository) {
			standby, from := r.startStandbyWithDrill()
			setRecoveryInterval(standby, "1m")
			time.Sleep(time.Second)
			standby.Generation++
			standby.ResetChains()
			restore := repository.Change{Time: time.Now(), Events: []repository.Event{{Kind: repository.EventRestore, Time: time.Now(), Snapshot: from.GetLink(), Generation: standby.Generation}}}
			if !isRecordedLate {
				standby.PublishChange(restore)
			}
			standby.Kind = repository.KindPoint
			r.publishValue(standby, "c")
			setRecoveryInterval(standby, "0s")
			if isRecordedLate {
				standby.PublishChange(restore)
			}
			r.publishValue(standby, "d")
			r.expectValues(chooseLastRestore(standby, from), "!cd", nil)
			r.expireStatements(standby)
			r.expectValues(chooseLastRestore(standby, from), "", repository.ErrPositionExpired)
		})
	}
}
