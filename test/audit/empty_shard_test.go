package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveryPointFollowsTheDeletionOfTheLastKeyOfAShard(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	audit, client, ctx := auditor{t: t, repository: cluster.Repository}, cluster.NewClient(), clustertest.NewContext(t)
	for _, value := range []string{"1", "2"} {
		cluster.Must(client.Set(ctx, "acct:1", value, 0).Err())
		audit.waitForRecoveryPoint(map[string]string{"acct:1": value})
	}
	cluster.Must(client.Del(ctx, "acct:1").Err())
	// A cut that the status reports a second later has started after the deletion.
	coveredTime := time.Now().Add(time.Second)
	clustertest.WaitUntil(t, func() error {
		status := clustertest.DecodeJSON[struct {
			Snapshots struct {
				CoveredTime time.Time `json:"covered_time"`
			}
		}](t, cluster.MustRunAdmin("status", "--json"))
		if status.Snapshots.CoveredTime.Before(coveredTime) {
			return fmt.Errorf("recovery points cover %s, expected %s", status.Snapshots.CoveredTime, coveredTime)
		}
		return nil
	})
	audit.expectDump(map[string]string{}, "@now")
}
