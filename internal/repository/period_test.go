package repository

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPeriodNamesEachGapAndReadsSharedPiecesOnce(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, generateSigningOptions(t)), "c", 1)
	getHour := func(hour int) time.Time { return time.Date(2027, 1, 1, hour, 0, 0, 0, time.UTC) }
	manifests, distinctPieces := map[int]Manifest{}, map[Piece]bool{}
	var distinctBytes int64
	for _, hour := range []int{0, 1, 2, 3, 4, 7, 8, 9} {
		if hour == 9 {
			clear(cluster.decidedIndexes)
		}
		cluster.now = getHour(hour)
		manifests[hour] = cluster.publishCut(KindScheduled)
		mustSucceed(t, cluster.target.VisitShards(t.Context(), manifests[hour], func(shard Shard) error {
			for _, piece := range slices.DeleteFunc(shard.Pieces, func(piece Piece) bool { return distinctPieces[piece] || hour > 4 }) {
				distinctPieces[piece], distinctBytes = true, distinctBytes+piece.Length
			}
			return nil
		}))
	}
	verify := func(to time.Time) PeriodReport {
		report, err := NewAuditor(cluster.target).VerifyPeriod(t.Context(), Period{ClusterID: "c", From: getHour(0), To: to, Now: getHour(10).Add(time.Second), Interval: time.Hour})
		mustSucceed(t, err)
		return report
	}
	if report := verify(getHour(5)); report.CheckComplete() != nil || len(report.Snapshots) != 5 || report.IntervalCount != 5 || report.ReadBytes != distinctBytes {
		t.Fatalf("report = %+v, expected 5 intact snapshots with %d bytes", report, distinctBytes)
	}

	cluster.publish(Change{Events: []Event{{Kind: EventDeletion, Snapshot: manifests[1].GetLink(), Reason: "retention"}}})
	deleteObject(t, store, manifests[3].getObjectName())
	for name, data := range store.objects {
		if strings.HasPrefix(name, dataPrefix+manifests[8].ID+"/n") {
			data[len(data)-1] ^= 1
		}
	}
	expectedGaps := []PeriodGap{
		{Gap{getHour(1), getHour(2)}, "snapshot " + manifests[1].ID + ` was deleted with the reason "retention"`},
		{Gap{getHour(3), getHour(4)}, "snapshot " + manifests[3].ID + " is missing"},
		{Gap{getHour(5), getHour(7)}, "no snapshot is recorded"},
		{Gap{getHour(8), getHour(9)}, "snapshot " + manifests[8].ID + " is damaged"},
	}
	if report := verify(maxTime); report.CheckComplete() == nil || !slices.Equal(report.Gaps, expectedGaps) || len(report.Problems) != 1 {
		t.Errorf("gaps = %v with the problems %q, expected %v and one problem", report.Gaps, report.Problems, expectedGaps)
	}
}
