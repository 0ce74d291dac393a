package membership

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func runOnNode(t *testing.T, node *devcluster.Node, command ...any) error {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	return client.Do(t.Context(), command...).Err()
}

// The later node is a whole cluster with its own coordinator, and never hears from the accepted one.
func TestLaterNodeThatMissedAnAcceptanceDoesNotServe(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*devcluster.Node){"Frozen": (*devcluster.Node).Pause, "Killed": (*devcluster.Node).Kill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
			original := r.Nodes()[0]
			r.writeKeys("old")
			r.Must(original.Terminate())
			restoreVolume := r.saveVolumes(original)
			r.Must(original.Start())
			r.MustBecomeHealthy()
			joinTime := time.Now()
			later := r.MustAddNode()
			r.waitForStartRecords(joinTime)
			original.ExpectExit()
			r.MustRunAdmin("node", "remove", formatID(original.ID()))
			waitUntilReplaced(t, r.Cluster, original.ID(), 1)
			r.writeKeys("new")
			silence(later)

			restoreVolume()
			r.Must(original.Start())
			waitForLog(t, original, "the disk was rolled back")
			r.startUntilServing(func() { r.acceptDisks(original) }, original)
			clustertest.WaitUntil(t, func() error { return runOnNode(t, original, "SET", "key:0", "accepted") })
			r.Must(original.Terminate())
			if name == "Frozen" {
				later.Resume()
			} else {
				r.Must(later.Start())
			}
			for deadline := time.Now().Add(clustertest.Timeout); countLogLines(later, "earlier disks were accepted") == 0; time.Sleep(20 * time.Millisecond) {
				if runOnNode(t, later, "GET", "key:0") == nil || runOnNode(t, later, "SET", "key:0", "lost") == nil || time.Now().After(deadline) {
					t.Fatal("the later node serves the given-up data, or does not say why it refuses")
				}
			}
			// The operator can still choose the later history.
			later.Kill()
			r.acceptDisks(later)
			r.Must(later.Start())
			clustertest.WaitUntil(t, func() error { return runOnNode(t, later, "SET", "key:0", "chosen") })
		})
	}
}
