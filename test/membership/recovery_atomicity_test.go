package membership

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestKnownIssueSnapshotAfterARecoveryHasPartialTransactions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ReplicaCount: 1})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
	c.MustCreateSnapshot()
	load := startTransfers(t, c)
	killNodes(c, 3)
	var violation error
	if _, partialCount := load.checkReport(t, c, mustRecover(t, c)); partialCount > 0 {
		violation = fmt.Errorf("the snapshot has %d partial transactions, which `shard recover` lists but does not repair", partialCount)
	}
	testkit.ExpectFailure(t, violation)
}
