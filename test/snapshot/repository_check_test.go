package snapshot_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRepositoryCheckWaitsForAJoiningNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	ctx, client, joined := clustertest.NewContext(t), c.newAdminClient(), make(chan error, 1)
	go func() {
		_, err := c.AddNode(ctx)
		joined <- err
	}()
	var checkErr error
	for checkErr == nil && len(joined) == 0 {
		_, checkErr = snapshot.CheckRepositoryRoute.Call(ctx, client, admin.Empty{})
	}
	c.Must(<-joined)
	c.Must(checkErr)
}

func TestRepositoryCheckSkipsANodeThatIsMarkedDownMeanwhile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	coordinator := c.FindCoordinator()
	client, location := c.newAdminClient(coordinator), c.Repository+".new"
	c.FindNode(coordinator.ID()%3 + 1).Pause()
	_, err := snapshot.UpdateSettingsRoute.Call(clustertest.NewContext(t), client, snapshot.SettingsChange{Repository: &location})
	c.Must(err)
	clustertest.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(filepath.Join(location, "probes", "*")); len(paths) > 0 {
			return fmt.Errorf("test objects = %v, expected the check to end before its timeout and delete them", paths)
		}
		return nil
	})
	c.Repository = location
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
}
