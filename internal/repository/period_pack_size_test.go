package repository

import (
	"strings"
	"testing"
	"time"
)

func TestPeriodFailsASnapshotWhosePackHasGrown(t *testing.T) {
	c, store := newMapCluster(t)
	manifest := c.publishCut(KindScheduled)
	for name, data := range store.objects {
		if strings.HasPrefix(name, dataPrefix+manifest.ID+"/n") {
			store.objects[name] = append(data, 0)
		}
	}
	endTime := manifest.CutTime.Add(time.Second)
	report, err := NewAuditor(c.target).VerifyPeriod(t.Context(), Period{ClusterID: "c", From: manifest.CutTime, To: endTime, Now: endTime, Interval: time.Hour})
	if err != nil || len(report.Snapshots) != 1 || report.Snapshots[0].Error == "" {
		t.Errorf("report = %+v with error %v, expected one damaged snapshot", report, err)
	}
}
