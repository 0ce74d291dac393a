package recovery

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestReportTakesOverFindingsUnlessTheirRepairSurvives(t *testing.T) {
	lossTime := time.Unix(1000, 0)
	var suspects []Suspect
	for number := range 3000 {
		suspects = append(suspects, Suspect{ID: fmt.Appendf(nil, "%0*d", 1024-elementOverheadBytes, number)})
	}
	for name, test := range map[string]struct {
		previous                          Report
		isUnconfirmed, isUnlistedExpected bool
		expectedCount                     int
	}{
		"no findings":                {Report{}, false, false, 0},
		"unconfirmed":                {Report{Transactions: suspects[:2], EarlierTransactions: suspects[1:3]}, true, false, 3},
		"unconfirmed and unlisted":   {Report{UnlistedUntil: lossTime}, true, true, 0},
		"too many":                   {Report{Transactions: suspects}, true, true, maxNameListBytes / 1024},
		"repair before the loss":     {Report{Transactions: suspects[:1], RepairTime: lossTime.Add(-time.Second)}, false, false, 0},
		"lost repair":                {Report{Transactions: suspects[:1], RepairTime: lossTime.Add(time.Second)}, false, false, 1},
		"lost repair without a list": {Report{RepairTime: lossTime.Add(time.Second)}, false, true, 0},
	} {
		report := Report{watermarks: survivorWatermarks{1: {}}}
		report.addUnrepaired(test.previous, test.isUnconfirmed, lossTime.Before)
		if len(report.EarlierTransactions) != test.expectedCount || report.EarlierUnlistedUntil.IsZero() == test.isUnlistedExpected {
			t.Errorf("%s: %d transactions, EarlierUnlistedUntil = %v, expected %d, and a time: %t",
				name, len(report.EarlierTransactions), report.EarlierUnlistedUntil, test.expectedCount, test.isUnlistedExpected)
		}
		if report.dropDoubtfulWatermarks(); (report.watermarks == nil) != test.isUnlistedExpected || report.UnlistedUntil.IsZero() == test.isUnlistedExpected {
			t.Errorf("%s: watermarks = %v, UnlistedUntil = %v, expected a time instead of the watermarks: %t", name, report.watermarks, report.UnlistedUntil, test.isUnlistedExpected)
		}
	}
}

// Shard 1 is copied before or after a transaction, and shard 2 after it has retired the evidence of that.
func TestCopyFromBeforeRetiredEvidenceGivesATimeRange(t *testing.T) {
	for _, isCopiedBefore := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newRedoCluster(t, 0)
			startMillis := c.nodes[0].GetWallTime().UnixMilli()
			c.mustCommit("{c} SET {b} 1 SET {c} 1")
			c.runFor(3 * time.Second)
			later := c.nodes[1]
			retirement := kv.Retirement{EvidenceStartSequence: math.MaxUint64, EvidenceStartMillis: later.GetWallTime().UnixMilli(), ClosedByMillis: math.MinInt64}
			later.Propose(0, retirement.Encode(), true, func(_ kv.Result, err error) { c.mustSucceed(err) })
			if c.runFor(time.Second); isCopiedBefore {
				c.startNode(1, 2, nil)
			} else {
				startMillis = later.GetWallTime().UnixMilli()
			}
			c.pending = topology.PendingRedo{Generation: 1, Epoch: 1, StartMillis: startMillis, Shards: []base.ShardID{1, 2, 3, 4}}
			var report Report
			run := c.newRedoRun(&report, math.MaxInt)
			c.mustSucceed(run.completeTransactions(t.Context()))
			if c.mustSucceed(run.listUnrecorded(t.Context(), nil)); report.UnlistedUntil.IsZero() == isCopiedBefore {
				t.Errorf("UnlistedUntil = %v, expected a time: %t", report.UnlistedUntil, isCopiedBefore)
			}
		})
	}
}

func TestFindingsFollowTheRestoredCut(t *testing.T) {
	startTime := time.Unix(1000, 0)
	report := Report{Generation: 1, StartTime: startTime, EndTime: startTime.Add(time.Second), IsFinal: true, Transactions: []Suspect{{ID: []byte("last")}}, EarlierTransactions: []Suspect{{ID: []byte("earlier")}}}
	newPlan := func(id string, delay time.Duration, isMarked bool) restore.Plan {
		return restore.Plan{SnapshotID: id, CutTime: startTime.Add(delay), Repository: "/backups", MayHavePartialTransactions: isMarked}
	}
	for name, test := range map[string]struct {
		restored   restore.Plan
		generation base.Generation
		isExpected bool
	}{
		"later cut":                {newPlan("own-1", time.Minute, true), 2, true},
		"COMPLETE cut":             {newPlan("own-1", time.Minute, false), 2, false},
		"earlier cut":              {newPlan("own-1", -time.Minute, true), 2, false},
		"second restore":           {newPlan("own-1", time.Minute, true), 3, false},
		"cut of another cluster":   {newPlan("other-1", time.Minute, true), 2, false},
		"missing from the history": {restore.Plan{}, 2, false},
	} {
		current := topology.New("own", 1, "/backups")
		current.Generation = test.generation
		if report.isContinuedBy(current.Topology, test.restored) != test.isExpected {
			t.Errorf("%s: the findings are kept: %t, expected %t", name, !test.isExpected, test.isExpected)
		}
	}
}

func TestRestoreUnderAnAliasOfTheRepositoryContinuesTheReport(t *testing.T) {
	current := &topology.Topology{ClusterID: "cluster", Generation: 2, RepositoryURL: "s3://bucket/payments?region=a"}
	report := Report{Generation: 1, IsFinal: true, StartTime: time.Unix(1, 0), EndTime: time.Unix(2, 0)}
	for location, expected := range map[string]bool{"s3://bucket/payments/?region=a": true, "s3://bucket/other?region=a": false} {
		restored := restore.Plan{Repository: location, SnapshotID: "cluster-000001", CutTime: time.Unix(3, 0), MayHavePartialTransactions: true}
		if isContinued := report.isContinuedBy(current, restored); isContinued != expected {
			t.Errorf("a restore from %s continues the report: %t, expected %t", location, isContinued, expected)
		}
	}
}
