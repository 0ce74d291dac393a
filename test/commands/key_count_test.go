package commands

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A sum over the nodes can count a moving shard twice. The reply of one node must count each shard once or not at all.
func TestKeyCountOfANodeHasWholeShardsWhileLeadersMove(t *testing.T) {
	t.Parallel()
	// No sum of distinct sizes equals one that repeats a size, or one that is off by a few keys.
	shardSizes := []int64{7, 21, 63, 189, 567, 1701}
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: len(shardSizes)})
	writeKeysByShard(t, cluster, shardSizes)
	isValidCount := map[int64]bool{}
	for subset := range 1 << len(shardSizes) {
		var keyCount int64
		for index, size := range shardSizes {
			keyCount += int64(subset>>index&1) * size
		}
		isValidCount[keyCount] = true
	}

	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var changeCount atomic.Int64
	for _, node := range cluster.Nodes() {
		readers.Go(func() {
			client := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
			defer func() { _ = client.Close() }()
			for previous := int64(0); ctx.Err() == nil; time.Sleep(time.Millisecond) {
				keyCount, err := client.DBSize(ctx).Result()
				if err != nil || keyCount == previous {
					continue
				}
				if !isValidCount[keyCount] {
					t.Errorf("DBSIZE of %s = %d, expected a sum of distinct sizes of %v", node.ClientAddress, keyCount, shardSizes)
				}
				previous = keyCount
				changeCount.Add(1)
			}
		})
	}
	clustertest.WaitUntil(t, func() error {
		for _, node := range cluster.Nodes() {
			cluster.MustRunAdmin("node", "drain", fmt.Sprint(node.ID()))
			cluster.MustRunAdmin("node", "undrain", fmt.Sprint(node.ID()))
		}
		if count := changeCount.Load(); count < 12 {
			return fmt.Errorf("the readers saw %d changes of a node's count, expected at least 12", count)
		}
		return nil
	})
}

func writeKeysByShard(t *testing.T, cluster *clustertest.Cluster, shardSizes []int64) {
	var keys []string
	for shardIndex, size := range shardSizes {
		tag := 0
		for int(base.FindShard(base.ComputeSlot(fmt.Append(nil, tag)), len(shardSizes))) != shardIndex+1 {
			tag++
		}
		for index := range size {
			keys = append(keys, fmt.Sprintf("{%d}%d", tag, index))
		}
	}
	setKeys(t, cluster, keys)
}
