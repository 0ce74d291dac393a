package snapshot_test

import (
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
	c.Repository = location
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
}
