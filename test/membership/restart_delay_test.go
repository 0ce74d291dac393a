package membership

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The nodes wait 15 s for their records, and the first lease then waits for a read of the fence.
func TestKnownIssueFullRestartWaitsTwiceForAHangingRepository(t *testing.T) {
	t.Parallel()
	const expectedDelay = 18 * time.Second
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{}, "faults"), t: t}
	r.writeKeys("old")
	r.KillNodes()
	plan, err := json.Marshal(fault.Plan{Points: []fault.Point{newRepositoryDelay(time.Hour)}})
	r.Must(err)
	for _, node := range r.Nodes() {
		node.Environment = append(slices.Clone(node.Environment), fault.PlanVariable+"="+string(plan))
	}
	startTime := time.Now()
	r.Must(r.StartNodes())
	r.expectKeys("old")
	var violation error
	if delay := time.Since(startTime); delay > expectedDelay {
		violation = fmt.Errorf("the cluster has served after %v, expected at most %v", delay, expectedDelay)
	}
	testkit.ExpectFailure(t, violation, "^the cluster has served after")
}
