package restore_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Without the system group, a fenced shard cannot know whether the restore has switched.
func TestKnownIssueFencedShardRefusesClientsWithoutTheSystemGroup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 5, 10)
	id, coordinator := cluster.createOutdatedSnapshot(), cluster.FindCoordinator()
	voters := clustertest.DecodeJSON[health.Status](t, cluster.MustRunAdmin("status", "--json")).SystemVoters
	others := slices.DeleteFunc(slices.Clone(voters), func(voter base.NodeID) bool { return voter == coordinator.ID() })
	lostIDs := append(others[:len(voters)/2], coordinator.ID())
	key, survivors := cluster.findKeyWithMajority(lostIDs)
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator." + string(restore.StateSafetySnapshot)})
	operation := cluster.startRestore(id)
	waitUntilBlocked()
	for _, lostID := range lostIDs { // The coordinator is last, so that no other continues the restore.
		cluster.FindNode(lostID).Kill()
	}
	time.Sleep(3 * time.Second) // The shard elects a leader meanwhile.
	var violation error
	clustertest.WaitUntil(t, func() error {
		for _, survivor := range survivors {
			client := redis.NewClient(&redis.Options{Addr: cluster.FindNode(survivor).ClientAddress, MaxRetries: -1})
			violation = client.Get(t.Context(), key).Err()
			if cluster.Must(client.Close()); violation == nil || redis.HasErrorPrefix(violation, "LOADING") {
				return nil
			}
		}
		return fmt.Errorf("no replica leads the shard of %s: %w", key, violation)
	})
	cluster.Must(cluster.StartNodes())
	cluster.waitForState(operation, restore.StateComplete)
	cluster.expectKeys(snapshotValue)
	testkit.ExpectFailure(t, violation, "^LOADING")
}

// findKeyWithMajority returns a key whose shard keeps a majority without lostIDs, and the nodes of that majority.
func (c testCluster) findKeyWithMajority(lostIDs []base.NodeID) (key string, survivors []base.NodeID) {
	shards := c.MustListShards()
	for index := range keyCount {
		replicas := shards[base.FindShard(base.ComputeSlot([]byte(formatKey(index))), len(shards))-1].Replicas
		if survivors = slices.DeleteFunc(slices.Clone(replicas), func(id base.NodeID) bool { return slices.Contains(lostIDs, id) }); 2*len(survivors) > len(replicas) {
			return formatKey(index), survivors
		}
	}
	c.t.Fatalf("shards = %+v, expected one with a majority outside the nodes %v", shards, lostIDs)
	return "", nil
}
