package membership

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestKnownIssueCopyKeepsTheFenceOfALaterRestore(t *testing.T) {
	t.Parallel()
	u := createUnalignedCopies(t, "1")
	u.Must(u.StartNodes())
	u.Must(checkAtomicity(t, u.Cluster, u.keys...))
	u.MustCreateSnapshot()
	for _, node := range u.Nodes() {
		u.SetFaultPoints(node, fault.Point{Name: "restore.coordinator.fenced", Action: fault.ActionSleep})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var command sync.WaitGroup
	command.Go(func() { _, _ = u.RunAdmin(ctx, "restore", "latest", "--replace") })
	client := u.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 1 })
	testkit.WaitUntil(t, "the fence", func() bool { return redis.HasErrorPrefix(client.Exists(t.Context(), u.keys[0]).Err(), "LOADING") })
	u.KillNodes()
	cancel()
	command.Wait()
	copyDirectory := u.laterNode.DataDirectory + "-copy"
	u.Must(errors.Join(os.RemoveAll(copyDirectory), u.laterNode.SaveDisk(copyDirectory)))
	u.startFromCopies(false)
	u.Must(checkAtomicity(t, u.Cluster, u.keys[1]))
	testkit.ExpectFailure(t, u.NewClient().Exists(t.Context(), u.keys[0]).Err())
}
