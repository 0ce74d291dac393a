package membership

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// expectOneRestoreLine checks that the feed after fromID undoes a write, and reports a restore before that.
func expectOneRestoreLine(t *testing.T, c *clustertest.Cluster, fromID string) {
	t.Helper()
	const restoreLine = `{"type":"restore"}`
	lines := string(c.MustRun("feed", "--repository", c.Repository, "--from", fromID))
	if _, rest, _ := strings.Cut(lines, restoreLine); !strings.Contains(rest, `"key":`) || strings.Contains(rest, restoreLine) {
		t.Errorf("feed = %s, expected one restore line before the undone keys", lines)
	}
}

// The survivor lacks the write in the last snapshot, so its retention must not cover that series.
func TestRecoveryThatIgnoresTheRepositoryKeepsTheLaterSnapshot(t *testing.T) {
	t.Parallel()
	for name, hasOutage := range map[string]bool{"outage": true, "readable repository": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{})
			c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0", "--interval", "0")
			c.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
			setPayment(t, c, "old")
			c.MustCreateSnapshot()
			killNodes(c, 3)
			setPayment(t, c, "later")
			laterID := c.MustCreateSnapshot().ID
			killNodes(c, 1, 2)
			survivor := c.FindNode(3)
			c.Must(survivor.Start())
			clustertest.WaitUntil(t, func() error {
				acceptDiskIfWaiting(t, c, survivor)
				_, err := c.Run(t.Context(), "shard", "recover", "--dry-run", "--ignore-repository", "--admin", survivor.AdminAddress)
				return err
			})
			if hasOutage {
				c.Must(os.Rename(c.Repository, c.Repository+".unmounted"))
			}
			c.MustRunAdmin("shard", "recover", "--yes", "--ignore-repository")
			if hasOutage {
				_, err := c.RunAdmin(t.Context(), "snapshot", "schedule", "--interval", "24h")
				requireFailure(t, err, 1, "has not read the schedule")
				clustertest.WaitUntil(t, func() error {
					_ = os.RemoveAll(c.Repository) // The node creates it again. Rename fails if it remains.
					return os.Rename(c.Repository+".unmounted", c.Repository)
				})
			}
			var newID string
			clustertest.WaitUntil(t, func() error {
				snapshot, err := c.CreateSnapshot(t.Context())
				newID = snapshot.ID
				return err
			})
			if series, _, _ := strings.Cut(laterID, "-"); strings.HasPrefix(newID, series+"-") {
				t.Errorf("the new snapshot is %s, expected one of another series", newID)
			}
			expectOneRestoreLine(t, c, laterID)
			c.MustRunAdmin("snapshot", "prune")
			c.MustVerifySnapshot(laterID)
		})
	}
}

// findShardOutsideSystemMajority returns a key, and the replicas of its shard. The system group keeps its majority
// without the last two.
func findShardOutsideSystemMajority(t *testing.T, c *clustertest.Cluster) (key string, replicas []base.NodeID) {
	shards, voters := c.MustListShards(), getStatus(t, c).SystemVoters
	for number := range 1000 {
		key = fmt.Sprint("payment:", number)
		replicas = shards[base.FindShard(base.ComputeSlot([]byte(key)), len(shards))-1].Replicas
		for index := range replicas {
			others := slices.Delete(slices.Clone(replicas), index, index+1)
			if remaining := slices.DeleteFunc(slices.Clone(voters), func(id base.NodeID) bool { return slices.Contains(others, id) }); 2*len(remaining) > len(voters) {
				return key, append([]base.NodeID{replicas[index]}, others...)
			}
		}
	}
	t.Fatalf("shards = %+v, expected one whose majority is none of the system voters %v", shards, voters)
	return "", nil
}

func TestRecoveryOfDataShardsThatIgnoresTheRepositoryHoldsTheLaterCuts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 5})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s", "--interval", "0")
	c.MustRunAdmin("snapshot", "retention", "--keep-last", "1")
	key, replicas := findShardOutsideSystemMajority(t, c)
	setKey := func(key string) {
		clustertest.WaitUntil(t, func() error { return c.NewClient().Set(t.Context(), key, "paid", 0).Err() })
	}
	getSnapshotStatus := func() snapshot.Status {
		return clustertest.DecodeJSON[struct{ Snapshots snapshot.Status }](t, c.MustRunAdmin("status", "--json")).Snapshots
	}
	killNodes(c, replicas[0])
	setKey(key)
	laterID := c.MustCreateSnapshot().ID
	setKey("{" + key + "}:second")
	writeTime := time.Now()
	clustertest.WaitUntil(t, func() error {
		if pointTime := getSnapshotStatus().LatestPointTime; !pointTime.After(writeTime) {
			return fmt.Errorf("the latest point is at %v, expected one after %v", pointTime, writeTime)
		}
		return nil
	})
	killNodes(c, replicas[1:]...)
	c.Must(c.FindNode(replicas[0]).Start())
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes", "--ignore-repository")
		return err
	})
	clustertest.WaitUntil(t, func() error {
		_, err := c.CreateSnapshot(t.Context())
		return err
	})
	expectOneRestoreLine(t, c, laterID)
	c.MustRunAdmin("snapshot", "prune")
	if count := c.MustVerifySnapshot(laterID).KeyCount; count != 1 {
		t.Errorf("key count of the later snapshot = %d, expected 1", count)
	}
	holds, err := snapshot.ListHoldsRoute.Call(t.Context(), newAdminClient(t, c), admin.Empty{})
	if err != nil || len(holds) != 2 {
		t.Fatalf("holds = %v, %v; expected those of the later snapshot and of the last recovery point", holds, err)
	}
	if count := c.MustVerifySnapshot(holds[1].ID).KeyCount; count != 2 {
		t.Errorf("key count of the held recovery point = %d, expected 2", count)
	}
}
