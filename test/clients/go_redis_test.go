package clients

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func connectGoRedis(addresses []string) *redis.ClusterClient {
	return redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: addresses,
		// go-redis does not reload the slot map after a connection error. The default is 60 s.
		ClusterStateReloadInterval: 5 * time.Second,
	})
}

func transferWithGoRedis(ctx context.Context, client *redis.ClusterClient, id, payer, payee string, amount int64) error {
	for {
		err := client.Do(ctx, "TXN", id, "IFGE", payer, amount, "INCRBY", payer, -amount, "INCRBY", payee, amount).Err()
		if err == nil || ctx.Err() != nil || isFinal(err) {
			return err
		}
		client.ReloadState(ctx)
		time.Sleep(100 * time.Millisecond)
	}
}

func isFinal(err error) bool {
	code, _, _ := strings.Cut(err.Error(), " ")
	return slices.Contains([]string{"GUARDFAILED", "ERR", "NOAUTH", "NOPERM", "WRONGPASS"}, code)
}

func TestGoRedis(t *testing.T) {
	checkClient(t, func(cluster *clustertest.Cluster) roundFunc {
		client := connectGoRedis(cluster.ListClientAddresses())
		t.Cleanup(func() { _ = client.Close() })
		return func(ctx context.Context, round int) error {
			key, value := fmt.Sprint("key:", round), strconv.Itoa(round)
			if err := transferWithGoRedis(ctx, client, "pay:"+value, "acct:payer", "acct:payee", 1); err != nil {
				return err
			}
			if err := transferWithGoRedis(ctx, client, "refused:"+value, "acct:empty", "acct:payee", 1); !redis.HasErrorPrefix(err, "GUARDFAILED") {
				return fmt.Errorf("wrong reply %v, expected GUARDFAILED", err) //nolint:errorlint // err can be nil
			}
			if err := client.Set(ctx, key, value, 0).Err(); err != nil {
				return err
			}
			single, pipeline := client.Get(ctx, key), client.Pipeline()
			pipeline.Set(ctx, key+":a", value, 0)
			pipeline.Set(ctx, key+":b", value, time.Hour)
			pipelined := pipeline.Get(ctx, key+":a")
			_, err := pipeline.Exec(ctx)
			return cmp.Or(compareReply(single.Val(), single.Err(), value), compareReply(pipelined.Val(), err, value))
		}
	})
}
