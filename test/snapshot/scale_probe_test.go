package snapshot_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// probeLeader deletes an absent key of one of node's shards every 5 ms until ctx ends, and describes
// the latencies. The load alone reaches one node of 1,000 too rarely to meet its stalls.
func probeLeader(ctx context.Context, node *devcluster.Node, shards []devcluster.Shard) string {
	var key string
	for index := 0; key == "" || shards[base.FindShard(base.ComputeSlot([]byte(key)), len(shards))-1].Leader != node.ID(); index++ {
		key = fmt.Sprint("probe:", index)
		if index > 100*base.SlotCount {
			return fmt.Sprintf("node %d leads no shard", node.ID())
		}
	}
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	latencies, errorCount := []time.Duration{0}, 0
	for syncutil.Sleep(ctx, 5*time.Millisecond) == nil {
		startTime := time.Now()
		if client.Del(context.WithoutCancel(ctx), key).Err() != nil {
			errorCount++
		}
		latencies = append(latencies, time.Since(startTime).Round(100*time.Microsecond))
	}
	slices.Sort(latencies)
	return fmt.Sprintf("%d writes to node %d, %d errors: p99 %v, slowest %v", len(latencies)-1, node.ID(), errorCount,
		latencies[len(latencies)*99/100], latencies[max(len(latencies)-5, 0):])
}
