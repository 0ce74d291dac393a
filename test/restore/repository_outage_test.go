package restore_test

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

func TestRestoreFencesNothingWhileTheRepositoryRefusesUploads(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	cluster.SetFaultPoints(cluster.Nodes()[0], fault.Point{Name: "repository.write", Action: fault.ActionFail})
	operation := cluster.waitForState(cluster.startRestore(snapshotID), restore.StateFailed)
	if !operation.FenceTime.IsZero() || !strings.Contains(operation.Reason, "the safety snapshot failed") {
		t.Errorf("restore = %+v, expected a failure of the safety snapshot before the fence", operation)
	}
	cluster.expectKeys(liveValue)
}

func TestFailedReadOfTheManifestIsRetried(t *testing.T) {
	cluster, snapshotID := startWithoutCheckpoints(t, 1)
	cluster.SetFaultPoints(cluster.Nodes()[0], fault.Point{Name: "restore.member.open", Action: fault.ActionFail, TriggerLimit: 2})
	cluster.mustRestore(snapshotID, "--replace")
	cluster.expectKeys(snapshotValue)
}
