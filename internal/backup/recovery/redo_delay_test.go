package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

func TestRedoDelayStartsOnceTheLeadersHaveTheRedo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, service := newRedoCluster(t, 0), new(Service)
		c.redoCallDelay = 3 * time.Second
		pending := topology.PendingRedo{Generation: 1, Epoch: c.getRedoEpoch() + 1, Shards: []base.ShardID{1}}
		run := &redoRun{suspectSearch: &c.search, PendingRedo: pending, leaders: map[base.ShardID]base.NodeID{1: 1}}
		service.delayRedo()
		if isDue, err := service.awaitRedoDelay(t.Context(), run); isDue || err == nil {
			t.Fatalf("isDue = %t and error = %v, expected an error while the leader lacks epoch %d", isDue, err, run.Epoch)
		}
		run.Epoch--
		startTime := time.Now()
		isDue, err := service.awaitRedoDelay(t.Context(), run)
		if expected := c.redoCallDelay + txn.AbandonmentTimeout; !isDue || time.Since(startTime) != expected {
			t.Errorf("isDue = %t and error = %v after %v, expected true after %v", isDue, err, time.Since(startTime), expected)
		}
	})
}
