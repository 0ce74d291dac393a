package commands

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/server/frontend"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestInfoAndHotKeysShowCommandsKeysAndScans(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 4})
	client, ctx := cluster.NewClient(), t.Context()
	for index := range 50 {
		cluster.Must(client.Set(ctx, fmt.Sprint("{acct:1}:", index), "v", time.Duration(index%2)*time.Hour).Err())
	}
	cluster.Must(client.MGet(ctx, "{acct:1}:1", "{acct:1}:2", "{acct:1}:absent").Err())
	if client.Incr(ctx, "{acct:1}:1").Err() == nil {
		t.Fatal("INCR accepted a value that is no integer")
	}
	clustertest.WaitUntil(t, func() error {
		info := client.Info(ctx, "all").Val()
		// The client may have resent a command, so the counts of calls have no upper bound.
		for _, pattern := range []string{
			`db0:keys=50,expires=25,avg_ttl=3\d{6}\r`, `used_memory:\d{7,}`, `maxmemory:\d{8,}`, `keyspace_hits:2\r`, `keyspace_misses:1\r`,
			`cmdstat_set:calls=[5-9]\d,usec=[1-9]`, `cmdstat_incr:.*failed_calls=[1-9]`, `total_commands_processed:\d\d`, `total_net_input_bytes:\d{4}`,
		} {
			if !regexp.MustCompile(pattern).MatchString(info) {
				return fmt.Errorf("INFO does not match %s:\n%s", pattern, info)
			}
		}
		return nil
	})
	clustertest.WaitUntil(t, func() error {
		for range 20 {
			client.Do(ctx, "PREFIXSCAN", "{acct:1}:")
			client.Scan(ctx, 0, "*absent", 1000)
		}
		load := clustertest.DecodeJSON[struct {
			frontend.HotKeys
			health.LoadSummary
		}](t, cluster.MustRunAdmin("hot-keys", "--count", "2", "--json"))
		scanRates := map[string]float64{}
		for _, key := range load.Keys {
			scanRates[key.Key] = key.ScannedKeysPerSecond
		}
		if len(load.Users) == 0 || len(load.Shards) == 0 || len(load.Nodes) == 0 {
			return fmt.Errorf("load = %+v, expected a user, a shard and a node", load)
		}
		sampledRate := min(scanRates["{acct:1}:*"], scanRates["*absent"], load.Users[0].ScannedKeysPerSecond)
		if sampledRate == 0 || min(load.Shards[0].ScannedKeysPerSecond, load.Nodes[0].ScannedKeysPerSecond) == 0 {
			return fmt.Errorf("load = %+v, expected scans in each list", load)
		}
		return nil
	})
}
