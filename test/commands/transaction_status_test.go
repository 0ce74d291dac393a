package commands

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestTransactionStatusAgreesWithRepliesAndReads(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	client, ctx := cluster.NewClient(), clustertest.NewContext(t)
	var sender sync.WaitGroup
	defer sender.Wait()
	for round := range 40 {
		id, keys := fmt.Sprint("pay:", round), []string{fmt.Sprint("a", round), fmt.Sprint("b", round)}
		var isAcknowledged atomic.Bool
		sender.Go(func() {
			err := devcluster.WaitUntil(ctx, func() error { return client.Do(ctx, "TXN", id, "SET", keys[0], 1, "SET", keys[1], 1).Err() })
			isAcknowledged.Store(err == nil)
		})
		for status := ""; status != "COMMITTED"; {
			cluster.Must(ctx.Err())
			isCommitVisible := isAcknowledged.Load() || round%2 == 0 && client.Get(ctx, keys[0]).Val() == "1"
			var err error
			status, err = client.Do(ctx, "TXNSTATUS", id).Text()
			isUndecided := status == "PENDING" || errors.Is(err, redis.Nil)
			if status == "FAILED" || isUndecided && isCommitVisible {
				t.Fatalf("status of %s = %q, expected COMMITTED", id, status)
			}
		}
		for _, key := range keys {
			if errors.Is(client.Get(ctx, key).Err(), redis.Nil) {
				t.Fatalf("%s is missing after the status COMMITTED", key)
			}
		}
	}

	connection := dialNode(t, cluster.Nodes()[0])
	attempt := 0
	clustertest.WaitUntil(t, func() error {
		attempt++
		status := fmt.Sprint("TXNSTATUS ", attempt)
		replies := connection.runPipeline(status, fmt.Sprint("TXN ", attempt, " IFEXISTS missing SET a 1"), status)
		if actual := fmt.Sprintf("%s|%.11s|%s", replies[0].Text, replies[1].Text, replies[2].Text); actual != "|GUARDFAILED|FAILED" {
			return fmt.Errorf("replies = %v, expected null, GUARDFAILED and FAILED", replies)
		}
		return nil
	})
}
