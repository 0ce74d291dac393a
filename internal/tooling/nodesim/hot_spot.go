package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// createHotSpot writes to the shards of one leader, which reports a busy CPU, until leaderships and replicas are due to move.
func createHotSpot(r *round, random *rand.Rand) error {
	const duration, tagCount, keysPerTag = 25 * time.Second, 6, 150
	status, _ := r.site.getStatus()
	shards, _ := callRoute(r.site, health.ListShardsRoute, admin.Empty{})
	if len(shards) == 0 {
		return nil
	}
	// A node with a single busy shard has nothing to pass on.
	ledCounts := map[base.NodeID]int{}
	for _, shard := range shards {
		ledCounts[shard.Leader]++
	}
	leader := slices.MaxFunc(shards, func(a, b health.ShardStatus) int { return ledCounts[a.Leader] - ledCounts[b.Leader] }).Leader
	sender := drawElement(random, r.clients...)
	target := r.site.findMachine(status, leader)
	if target == nil {
		return nil
	}
	var writers sync.WaitGroup
	endTime := time.Now().Add(duration)
	for tag, writerCount := 0, 0; writerCount < tagCount; tag++ {
		prefix := r.formatKey(scratchPrefix, fmt.Sprintf("{%d}", tag))
		if shards[base.FindShard(base.ComputeSlot([]byte(prefix)), len(shards))-1].Leader != leader {
			continue
		}
		writerCount++
		write, deletion := []string{"MSET"}, []string{"DEL"}
		for index := range keysPerTag {
			write, deletion = append(write, fmt.Sprint(prefix, index), "v"), append(deletion, fmt.Sprint(prefix, index))
		}
		writers.Go(func() {
			for ; time.Now().Before(endTime); time.Sleep(time.Second) {
				target.cpuNanos.Add(int64(time.Second) / tagCount)
				sender.send(0, write...)
				sender.send(requestTimeout, deletion...)
			}
		})
	}
	writers.Wait()
	return nil
}
