package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestoreDrillProvesEqualityAlthoughKeysExpire(t *testing.T) {
	t.Parallel()
	production := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	drill := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 3})
	writeKeys(t, production, generateAccounts("acct:", 300))
	audit, client, ctx := auditor{t: t, repository: production.Repository}, production.NewClient(), clustertest.NewContext(t)
	production.Must(client.Set(ctx, "long", "1", time.Hour).Err())
	var id string
	// On a busy machine the key can expire before the cut.
	clustertest.WaitUntil(t, func() error {
		production.Must(client.Set(ctx, "short", "1", 3*time.Second).Err())
		id = production.MustCreateSnapshot().ID
		_, err := audit.run("get", id, "short")
		return err
	})

	drill.MustRunAdmin("restore", id, "--repository", production.Repository)
	drillClient := drill.NewClient()
	clustertest.WaitUntil(t, func() error {
		if count, err := drillClient.Exists(ctx, "short").Result(); err != nil || count != 0 {
			return fmt.Errorf("EXISTS returns %d, expected 0: %w", count, err)
		}
		return nil
	})
	drill.MustCreateSnapshot()
	arguments := []string{"diff", id, "latest", "--after-repository", drill.Repository, "--exit-code", "--json"}
	audit.expectFailure("1 keys differ", arguments...)
	arguments = append(arguments, "--ignore-expired")
	if counts := clustertest.DecodeJSON[struct {
		ExpiredCount int `json:"expired_count"`
	}](t, audit.mustRun(arguments...)); counts.ExpiredCount != 1 {
		t.Errorf("expired count = %d, expected 1", counts.ExpiredCount)
	}

	drill.Must(drillClient.Del(ctx, "long").Err())
	drill.MustCreateSnapshot()
	audit.expectFailure("1 keys differ", arguments...)
}
