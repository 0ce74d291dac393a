package membership

import (
	"context"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/devcluster"
	"github.com/lirawell/stillpoint/internal/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/syncutil"
)

func TestLeaderOfAHotShardGivesUpItsOtherShards(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 30})
	writes, client := startLoad(t, c), c.NewClient()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			// Each reply is redis.Nil.
			_, _ = client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
				for range 500 {
					pipeline.Get(ctx, "hot")
				}
				return nil
			})
			_ = syncutil.Sleep(ctx, 20*time.Millisecond)
		}
	}()
	waitForStatus(t, c, func(status cluster.Status) bool {
		return isSettled(status) && findNode(status, c.FindLeader("hot").ID()).LeaderCount <= 5
	})
	writes.verify()
}
