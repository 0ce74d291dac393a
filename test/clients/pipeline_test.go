package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/devcluster"
	"github.com/lirawell/stillpoint/internal/devcluster/clustertest"
)

func TestPipelinedDebitDoesNotOvertakeItsCredit(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	client := redis.NewClient(&redis.Options{Addr: cluster.ListClientAddresses()[0], ReadTimeout: clustertest.Timeout})
	defer client.Close()
	// The credit spans shards, and the debit takes one round in the shard of its account.
	_, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for index := range 50 {
			account := fmt.Sprintf("{acct:%d}", index)
			pipeline.Do(ctx, "TXN", fmt.Sprint("credit:", index), "INCRBY", "bank", -5, "INCRBY", account, 5)
			pipeline.Do(ctx, "TXN", "debit:"+account, "IFGE", account, 5, "INCRBY", account, -5)
		}
		return nil
	})
	cluster.Must(err)
}
