package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func runOnNode(t *testing.T, node *devcluster.Node, command ...any) error {
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	return client.Do(t.Context(), command...).Err()
}

// acceptBesideSilentLaterNode copies the disk of a single node, adds a later node, runs change, and removes the first. It then
// accepts the copy while the later node is silent, and stops the copy.
// So the later node has its own coordinator, and never hears from the accepted one.
func acceptBesideSilentLaterNode(t *testing.T, change func(rollback), silence func(*devcluster.Node)) (r rollback, later *devcluster.Node) {
	r = rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	original := r.Nodes()[0]
	r.writeKeys("old")
	r.Must(original.Terminate())
	restoreVolume := r.saveVolumes(original)
	r.Must(original.Start())
	r.MustBecomeHealthy()
	joinTime := time.Now()
	later = r.MustAddNode()
	r.waitForStartRecords(joinTime)
	change(r)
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
	return r, later
}

func TestLaterNodeThatMissedAnAcceptanceDoesNotServe(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*devcluster.Node){"Frozen": (*devcluster.Node).Pause, "Killed": (*devcluster.Node).Kill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, later := acceptBesideSilentLaterNode(t, func(rollback) {}, silence)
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

// The accepted disk knows only the former repository, so its fence does not reach the later node.
func TestKnownIssueLaterNodeInAnotherRepositoryIsNotFenced(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	_, later := acceptBesideSilentLaterNode(t, func(r rollback) {
		r.MustRunAdmin("snapshot", "settings", "--repository", location)
	}, (*devcluster.Node).Pause)
	later.Resume()
	var violation error
	for deadline := time.Now().Add(clustertest.Timeout); violation == nil && countLogLines(later, "earlier disks were accepted") == 0; time.Sleep(20 * time.Millisecond) {
		if runOnNode(t, later, "SET", "key:0", "lost") == nil {
			violation = errors.New("the later node has acknowledged a write")
		}
		if time.Now().After(deadline) {
			t.Fatal("the later node neither serves nor says why it refuses")
		}
	}
	testkit.ExpectFailure(t, violation, "^the later node has acknowledged a write$")
}

func TestAcceptedDiskServesAfterAnAbandonmentFromAFasterClock(t *testing.T) {
	t.Parallel()
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2}), t: t}
	r.MustCreateSnapshot()
	node, status := r.Nodes()[0], getStatus(t, r.Cluster)
	r.Must(node.Terminate())
	store := new(witness.Client).GetStore(topology.New(status.ClusterID, 1, status.Repository).Topology)
	r.Must(store.WriteAbandonment(t.Context(), 0, uint64(time.Now().Add(time.Hour).UnixMilli()), 0))
	r.acceptDisks(node)
	r.Must(node.Start())
	clustertest.WaitUntil(t, func() error { return runOnNode(t, node, "SET", "key", "accepted") })
}
