package transactions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// The stalled intents take 9 MiB, and their account has 8.
func TestIntentsOverTheirBudgetStopOnlyTheirOwnShard(t *testing.T) {
	c := startCluster(t, devcluster.Options{ServerArguments: func(int) []string { return []string{"--memory=128MiB"} }})
	coordinator, shardCount := c.FindLeader("id"), len(c.MustListShards())
	findShard := func(key string) base.ShardID { return base.FindShard(base.ComputeSlot([]byte(key)), shardCount) }
	full, other := c.findKey("full", coordinator), ""
	for number := 0; other == "" || findShard(other) == findShard(full); number++ {
		other = c.findKey(fmt.Sprint("other", number), coordinator)
	}
	finish := c.stallTransaction(coordinator, fmt.Sprintf("SET {%s}1 %s SET {%[1]s}2 %[2]s SET {%[1]s}3 %[2]s", full, strings.Repeat("v", 3<<20)))
	formatIncrement := func(key string) string { return fmt.Sprintf("TXN {%s}id INCRBY %[1]s 1", key) }
	if reply := <-c.startCommand(c.connect(c.FindLeader(full)), formatIncrement(full)); !strings.HasPrefix(reply, "TRYAGAIN") {
		t.Errorf("a transaction on the full shard = %q, expected TRYAGAIN", reply)
	}
	c.expect(formatIncrement(other), "OK")
	finish()
	c.expect(formatIncrement(full), "OK")
	c.expect("GET "+full, "1")
}
