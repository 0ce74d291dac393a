package restore_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestEarliestCheckpointTimeFollowsAChangeOfRepositoryOrRecipients(t *testing.T) {
	cluster, _, _ := startWithCheckpoints(t, 1, 1)
	getEarliestTime := func() time.Time {
		return clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](t, cluster.MustRunAdmin("status", "--json")).Snapshots.EarliestCheckpointTime
	}
	identity, err := age.GenerateX25519Identity()
	cluster.Must(err)
	for _, arguments := range [][]string{{"--repository", filepath.Join(t.TempDir(), "repository")}, {"--recipient", identity.Recipient().String()}} {
		clustertest.WaitUntil(t, func() error {
			if getEarliestTime().IsZero() {
				return fmt.Errorf("the status has no checkpoint time before %v", arguments)
			}
			return nil
		})
		changeTime := time.Now()
		cluster.MustRunAdmin(append([]string{"snapshot", "settings"}, arguments...)...)
		if earliestTime := getEarliestTime(); !earliestTime.IsZero() && earliestTime.Before(changeTime) {
			t.Errorf("earliest checkpoint time = %v after %v, expected none before %v", earliestTime, arguments, changeTime)
		}
		cluster.MustCreateSnapshot()
	}
}
