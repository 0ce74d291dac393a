package recovery

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestReportOfClusterVersion2CountsAsAMark(t *testing.T) {
	startTime := time.Now().Add(-time.Hour)
	earlierTime, laterTime := startTime.Add(-time.Minute), startTime.Add(time.Minute)
	listed := Report{Generation: 1, IsFinal: true, StartTime: startTime, Transactions: []Suspect{{ID: TransactionID("a")}}}
	unlisted, repaired := Report{Generation: 1, IsFinal: true, StartTime: startTime, UnlistedUntil: startTime}, listed
	repaired.RepairTime = laterTime
	for name, test := range map[string]struct {
		report                     Report
		restored                   restore.Plan
		isMarked, isLaterCutMarked bool
	}{
		"no report":                     {},
		"listed transaction":            {listed, restore.Plan{}, true, true},
		"confirmed repair":              {repaired, restore.Plan{}, false, false},
		"later cut restored":            {listed, restore.Plan{SnapshotID: "own-2", CutTime: laterTime}, true, true},
		"earlier cut restored":          {listed, restore.Plan{SnapshotID: "own-1", CutTime: earlierTime}, false, true},
		"earlier cut of unknown period": {unlisted, restore.Plan{SnapshotID: "own-1", CutTime: earlierTime}, true, true},
		"cut of another cluster":        {listed, restore.Plan{SnapshotID: "other-2", CutTime: laterTime}, false, true},
		"salvage copy restored":         {Report{}, restore.Plan{SnapshotID: repository.FormatID("own"+repository.SalvageSuffix, 1), CutTime: startTime}, true, true},
	} {
		editor := topology.New("own", 1, "")
		editor.Generation = 1
		if test.restored.SnapshotID != "" {
			editor.Generation = 2
		}
		for _, put := range test.report.buildMissingMarks(editor.Topology, test.restored) {
			editor.SetDocument(put.Key, put.Value)
		}
		if isMarked, isCutMarked := editor.MayHavePartialTransactions(), editor.IsUnmarkedCut("own-2", 1, laterTime); isMarked != test.isMarked || isCutMarked != test.isLaterCutMarked {
			t.Errorf("%s: the data is marked: %t, a later cut: %t, expected %t and %t", name, isMarked, isCutMarked, test.isMarked, test.isLaterCutMarked)
		}
		if documents := test.report.buildMissingMarks(editor.Topology, test.restored); len(documents) > 0 {
			t.Errorf("%s: a second call stores %d documents, expected none", name, len(documents))
		}
	}
}
