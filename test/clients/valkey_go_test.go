package clients

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func connectValkeyGo(addresses []string) (valkey.Client, error) {
	return valkey.NewClient(valkey.ClientOption{
		InitAddress:   addresses,
		DisableCache:  true,                                                                // Required: Stillpoint has no client tracking.
		DisableRetry:  true,                                                                // A repeated read would see the writes behind it.
		ClusterOption: valkey.ClusterOption{ShardsRefreshInterval: 500 * time.Millisecond}, // A timeout does not reload the slot map.
	})
}

func transferWithValkeyGo(ctx context.Context, client valkey.Client, id, payer, payee string, amount int64) error {
	credit, debit := strconv.FormatInt(amount, 10), strconv.FormatInt(-amount, 10)
	for {
		// Only the id is declared as a key, because only it selects the node.
		command := client.B().Arbitrary("TXN").Keys(id).
			Args("IFGE", payer, credit, "INCRBY", payer, debit, "INCRBY", payee, credit).Build()
		attempt, cancel := context.WithTimeout(ctx, 2500*time.Millisecond)
		err := client.Do(attempt, command).Error()
		cancel()
		// valkey-go removes the code ERR from a reply, so this lists the codes that are not final.
		reply, isReply := valkey.IsValkeyErr(err)
		isFinal := isReply && !reply.IsTryAgain() && !reply.IsClusterDown() && !reply.IsLoading() &&
			!strings.HasPrefix(reply.Error(), "UNKNOWN") && !strings.Contains(reply.Error(), "max number of clients")
		if err == nil || ctx.Err() != nil || isFinal {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestValkeyGo(t *testing.T) {
	checkClient(t, func(cluster *clustertest.Cluster) roundFunc {
		client, err := connectValkeyGo(cluster.ListClientAddresses())
		cluster.Must(err)
		t.Cleanup(client.Close)
		return func(ctx context.Context, round int) error {
			key, value := fmt.Sprint("key:", round), strconv.Itoa(round)
			if err := transferWithValkeyGo(ctx, client, "pay:"+value, "acct:payer", "acct:payee", 1); err != nil {
				return err
			}
			if err := transferWithValkeyGo(ctx, client, "refused:"+value, "acct:empty", "acct:payee", 1); err == nil || !isFinal(err) {
				return fmt.Errorf("wrong reply %v, expected GUARDFAILED", err) //nolint:errorlint // err can be nil
			}
			if err := client.Do(ctx, client.B().Set().Key(key).Value(value).Build()).Error(); err != nil {
				return err
			}
			single, singleErr := client.Do(ctx, client.B().Get().Key(key).Build()).ToString()
			results := client.DoMulti(ctx,
				client.B().Set().Key(key+":a").Value(value).Build(),
				client.B().Set().Key(key+":b").Value(value).Ex(time.Hour).Build(),
				client.B().Get().Key(key+":a").Build())
			pipelined, err := results[2].ToString()
			return cmp.Or(compareReply(single, singleErr, value), compareReply(pipelined, cmp.Or(results[0].Error(), results[1].Error(), err), value))
		}
	})
}
