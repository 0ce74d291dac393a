package transactions

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPipelinesOnAStalledShardLeaveOtherClientsAdmitted(t *testing.T) {
	const shardCount, connectionCount, pipelineDepth = 4, 4, 2000
	c := startCluster(t, devcluster.Options{NodeCount: 1, ShardCount: shardCount})
	node := c.Nodes()[0]
	if base.FindShard(base.ComputeSlot([]byte("a")), shardCount) == base.FindShard(base.ComputeSlot([]byte("b")), shardCount) {
		t.Fatal("keys a and b share a shard")
	}
	c.SetFaultPoints(node, fault.Point{Name: "kv.reclaim", Action: fault.ActionSleep, Duration: clustertest.Timeout})
	c.expect("SET {a}due 1 PX 50", "OK")
	c.waitForTrigger(node, "kv.reclaim")
	var floods sync.WaitGroup
	stop := make(chan struct{})
	defer floods.Wait()
	defer c.SetFaultPoints(node)
	defer close(stop)
	for connectionIndex := range connectionCount {
		pipeline := c.connect(node).Pipeline()
		floods.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
				}
				for index := range pipelineDepth {
					pipeline.Do(t.Context(), "TXN", fmt.Sprint("{a}", connectionIndex, ":", index), "INCRBY", "a", 1)
				}
				_, _ = pipeline.Exec(t.Context()) // The shard applies nothing, so every request fails.
			}
		})
	}
	clustertest.WaitUntil(t, func() error {
		if c.MustReadMetric(node, "stillpoint_overload_refusals_total") == 0 {
			return errors.New("no transaction of the stalled shard was refused")
		}
		return nil
	})
	connection := c.connect(node)
	for index := range 200 {
		if reply := <-c.startCommand(connection, fmt.Sprintf("TXN {b}%d INCRBY b 1", index)); reply != "OK" {
			t.Fatalf("transaction %d on another shard = %q, expected OK", index, reply)
		}
	}
}
