package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// restoreVolume has the effect of a return to a volume snapshot.
func (r rollback) restoreVolume(node *devcluster.Node, backup string) {
	r.Must(node.RollBackDisk(backup))
	r.rolledBack = node
	r.hideCopy()
}

func startWithOldKeys(t *testing.T) rollback {
	c := clustertest.Start(t, devcluster.Options{})
	r := rollback{c, t, c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]}
	r.writeKeys("old")
	r.MustCreateSnapshot()
	return r
}

// lagging was in contact to the end of the saved log, and saw nothing of the later run.
func TestRolledBackVolumeIsNotConfirmedByAPeerThatMissedItsRun(t *testing.T) {
	t.Parallel()
	r, backup := startWithOldKeys(t), filepath.Join(t.TempDir(), "backup")
	r.KillNodes()
	r.Must(errors.Join(r.rolledBack.SaveDisk(backup), r.rolledBack.Start(), r.holder.Start()))
	r.writeKeys("new")
	r.KillNodes()
	r.restoreVolume(r.rolledBack, backup)
	r.expectWaitForHolder()
}

func TestPeersThatAreRolledBackTogetherDoNotServe(t *testing.T) {
	t.Parallel()
	r, backups := startWithOldKeys(t), t.TempDir()
	r.KillNodes()
	pair := r.Nodes()[:2]
	for _, node := range pair {
		r.Must(errors.Join(node.SaveDisk(filepath.Join(backups, fmt.Sprint(node.Index))), node.Start()))
	}
	r.writeKeys("new")
	r.KillNodes()
	for _, node := range pair {
		r.restoreVolume(node, filepath.Join(backups, fmt.Sprint(node.Index)))
	}
	r.Must(r.StartNodes())
	for _, node := range pair {
		waitForLog(t, node, "were rolled back together")
	}
	if value, err := r.NewClient().Get(t.Context(), "key:0").Result(); err == nil {
		t.Fatalf("key:0 = %q, expected an error", value)
	}
}

func TestBareMajorityWaitsForAnUnmountedRepository(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	location := getStatus(t, r.Cluster).Repository
	r.KillNodes()
	r.Must(errors.Join(os.Rename(location, location+".volume"), os.Mkdir(location, 0o700)))
	r.startOutdatedMajority()
	waitForLog(t, r.lagging, "the repository is unavailable")
	r.Must(errors.Join(os.Remove(location), os.Rename(location+".volume", location)))
	r.expectKeys("old")
}

func TestBareMajorityRestartsAfterStopsInAnyOrder(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	r.Must(r.lagging.Terminate())
	for start := time.Now(); time.Since(start) < 2*time.Second; {
		r.writeKeys("new")
	}
	r.Must(errors.Join(r.rolledBack.Terminate(), r.holder.Terminate()))
	r.startOutdatedMajority()
	r.expectKeys("new")
}

// With three nodes, the cut-off side also has the majority of the system group.
func TestCutOffMajorityStopsBeforeItsShardIsReplaced(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount int
		command   string
	}{{5, "restore latest --replace"}, {5, "shard recover"}, {3, "shard recover"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: test.nodeCount}, "faults")
			c.MustCreateSnapshot()
			shards := c.MustListShards()
			key, isolated := findKeyOfShard(shards[0].ID, len(shards)), shards[0].Replicas[:2]
			var connected *devcluster.Node
			for _, node := range c.Nodes() {
				var plan fault.Plan
				for _, peer := range c.Nodes() {
					if slices.Contains(isolated, node.ID()) != slices.Contains(isolated, peer.ID()) {
						plan.Links = append(plan.Links, fault.Link{Peer: peer.ID(), DropPercent: 100})
					}
				}
				if c.SetFaultPlan(node, plan); !slices.Contains(isolated, node.ID()) {
					connected = node
				}
			}
			runOnIsolatedNodes := func(command ...any) (err error) {
				for _, id := range isolated {
					client := redis.NewClient(&redis.Options{Addr: c.FindNode(id).ClientAddress, MaxRetries: -1})
					if err = errors.Join(client.Do(t.Context(), command...).Err(), client.Close()); err == nil {
						break
					}
				}
				return err
			}
			// The repository alone renews their leases.
			time.Sleep(11 * time.Second)
			clustertest.WaitUntil(t, func() error { return runOnIsolatedNodes("SET", key, "old") })
			c.MustRun(append(strings.Fields(test.command), "--yes", "--admin", connected.AdminAddress)...)
			if runOnIsolatedNodes("GET", key) == nil || runOnIsolatedNodes("SET", key, "lost") == nil {
				t.Error("the cut-off majority still serves the replaced shard")
			}
		})
	}
}
