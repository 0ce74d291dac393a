package commands

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/server/frontend"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPauseStopsWritesOnAllNodesThroughARestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	writeKeys(t, cluster, 40)
	expectPaused := func() {
		t.Helper()
		for _, node := range cluster.Nodes() {
			client := dialNode(t, node)
			for index := 0; index < 40; index += 2 {
				client.expectReply(fmt.Sprint("INCR key:", index), "-")
				client.expectReply(fmt.Sprintf("TXN %d DEL key:0", index), "-")
			}
		}
		clustertest.WaitUntil(t, func() error {
			leader := dialNode(t, cluster.FindLeader("key:0"))
			return errors.Join(leader.checkReply("GET key:0", `"0"`), leader.checkReply("DEL key:0", "-TRYAGAIN Not applied: an operator has paused writes"))
		})
	}
	cluster.MustRunAdmin("pause-writes", "--reason", "release 41")
	expectPaused()
	cluster.MustCreateSnapshot()
	cluster.KillNodes()
	cluster.Must(cluster.StartNodes())
	cluster.MustBecomeHealthy()
	expectPaused()
	if status := string(cluster.MustRunAdmin("status")); !strings.Contains(status, "release 41") {
		t.Errorf("status lacks the reason of the pause:\n%s", status)
	}
	cluster.MustRunAdmin("resume-writes")
	writeKeys(t, cluster, 40)
}

func TestHotKeysAndShardLoadAddUpTheTransactionsOfAllNodes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	client, id := cluster.NewClient(), 0
	clustertest.WaitUntil(t, func() error {
		_, _ = client.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			for index := range 600 {
				id++
				pipeline.Do(t.Context(), "TXN", id, "INCRBY", fmt.Sprint("acct:", index), -1, "INCRBY", "merchant\n", 1)
				if index%2 == 0 {
					pipeline.Exists(t.Context(), "settings") // More than any one node's share of the merchant.
				}
			}
			return nil
		})
		keys := clustertest.DecodeJSON[frontend.HotKeys](t, cluster.MustRunAdmin("hot-keys", "--count", "2", "--json")).Keys
		if len(keys) != 2 || keys[0].Key != `merchant\n` || keys[0].ReadsPerSecond != 0 || keys[1].Key != "settings" || keys[1].WritesPerSecond != 0 {
			return fmt.Errorf("hot keys = %+v, expected the writes of the merchant and then the reads of the settings", keys)
		}
		shards := clustertest.DecodeJSON[[]struct {
			WritesPerSecond int64 `json:"writes_per_second"`
		}](t, cluster.MustRunAdmin("shard", "list", "--json"))
		for index, shard := range shards {
			if hotIndex := int(keys[0].Shard) - 1; index != hotIndex && shard.WritesPerSecond >= shards[hotIndex].WritesPerSecond {
				return fmt.Errorf("shards = %+v, expected shard %d of the merchant to have the most writes", shards, keys[0].Shard)
			}
		}
		return nil
	})
}
