package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func waitUntilChecked(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), "status", "--check")
		return err
	})
}

func TestNodeWithAHungLogIsNotHealthyAndBlocksDrains(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{}, "faults")
	writes, hung, other := startLoad(t, c), c.Nodes()[2], c.Nodes()[1]
	waitUntilChecked(t, c)
	c.SetFaultPoints(hung, fault.Point{Name: "multiraft.log.append", Action: fault.ActionSleep})
	waitForStatus(t, c, func(status health.Status) bool {
		return status.UnderReplicatedShardCount == status.ShardCount && findNode(status, hung.ID()).LaggingReplicaCount == status.ShardCount
	})
	_, err := c.RunAdmin(t.Context(), "status", "--check")
	requireFailure(t, err, 1, "not healthy")
	_, err = c.RunAdmin(t.Context(), "node", "drain", formatID(other.ID()), "--leaders-only")
	requireFailure(t, err, 1, "its majority")
	if mode := findNode(getStatus(t, c), other.ID()).Mode; mode != "ACTIVE" {
		t.Fatalf("mode after a refused drain = %s, expected ACTIVE", mode)
	}
	c.SetFaultPoints(hung)
	waitUntilChecked(t, c)
	c.MustRunAdmin("node", "drain", formatID(other.ID()), "--leaders-only")
	writes.verify()
}

func TestSecondZoneIsNotDrained(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ZoneCount: 3})
	c.MustRunAdmin("node", "drain", "--zone", "zone-1", "--leaders-only")
	_, err := c.RunAdmin(t.Context(), "node", "drain", "--zone", "zone-2", "--leaders-only")
	requireFailure(t, err, 1, "its majority")
	c.MustRunAdmin("node", "drain", "--zone", "zone-2", "--leaders-only", "--force")
}

func TestRemovalDoesNotPutMajoritiesIntoOneZone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ZoneCount: 3})
	_, err := c.RunAdmin(t.Context(), "node", "remove", "3")
	requireFailure(t, err, 1, `add a node to zone "zone-3"`)
	c.FindNode(3).ExpectExit()
	c.MustRunAdmin("node", "remove", "3", "--force")
	waitForStatus(t, c, func(status health.Status) bool { return status.ZoneDependentShardCount == status.ShardCount })
}

func TestDeadLinkIsReportedAndRoutedAround(t *testing.T) {
	t.Parallel()
	for name, isCoordinatorAffected := range map[string]bool{"coordinator": true, "two members": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 15}, "faults")
			coordinator := c.FindCoordinator()
			ends := slices.DeleteFunc(c.Nodes(), func(node *devcluster.Node) bool { return node == coordinator })[:2]
			if isCoordinatorAffected {
				ends[0] = coordinator
			}
			c.SetFaultPlan(ends[0], fault.Plan{Links: []fault.Link{{Peer: ends[1].ID(), DropPercent: 100}}})
			// Each transaction has a key on every shard, and the ids cover every leader.
			client := c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
			for number := range 40 {
				command := []any{"TXN", fmt.Sprint("id:", number)}
				for index := range 100 {
					command = append(command, "INCRBY", fmt.Sprint("key:", index), 1)
				}
				clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), command...).Err() })
			}
			expected := []topology.Link{{min(ends[0].ID(), ends[1].ID()), max(ends[0].ID(), ends[1].ID())}}
			waitForStatus(t, c, func(status health.Status) bool {
				return !status.IsHealthy && slices.Equal(status.DeadLinks, expected) && findNode(status, ends[1].ID()).State == health.StateUp
			})
			c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
			if value, err := client.Get(t.Context(), "key:0").Int(); value != 40 {
				t.Errorf("key:0 = %d, %v; expected 40", value, err)
			}
			c.SetFaultPoints(ends[0])
			waitForStatus(t, c, func(status health.Status) bool {
				return status.IsHealthy && findNode(status, ends[0].ID()).LeaderCount > 0 && findNode(status, ends[1].ID()).LeaderCount > 0
			})
		})
	}
}
