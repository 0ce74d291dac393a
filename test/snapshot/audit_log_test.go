package snapshot_test

import (
	"regexp"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestAuditLogHasTheOutcomesOfScrubsAndCancellations(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	c.flipByte(c.findPack(c.MustCreateSnapshot().ID))
	ctx, client := clustertest.NewContext(t), c.newAdminClient()
	_, err := snapshot.Scrub(ctx, client)
	c.Must(err)
	_, err = restore.CancelRoute.Call(ctx, client, restore.Selector{StartRequestID: "start", RequestID: "cancel"})
	c.Must(err)
	for _, pattern := range []string{`snapshots/scrub.* event=failed status=200`, `restore/cancel.* event=succeeded`} {
		testkit.WaitUntil(t, "the log line "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(c.Nodes()[0].ReadLogTail(1000)) })
	}
}
