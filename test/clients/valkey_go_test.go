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

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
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

// watchWithValkeyGo ends the watch in every case. valkey-go would leave it on the connection, where it fails a later EXEC.
func watchWithValkeyGo(ctx context.Context, client valkey.Client, run func(valkey.DedicatedClient) error, keys ...string) error {
	return client.Dedicated(func(connection valkey.DedicatedClient) error {
		err := connection.Do(ctx, connection.B().Watch().Key(keys...).Build()).Error()
		if err == nil {
			err = run(connection)
		}
		// Inside an unfinished MULTI, the reply is QUEUED.
		if reply, _ := connection.Do(ctx, connection.B().Unwatch().Build()).ToString(); reply != "OK" {
			connection.Close()
		}
		return err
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

func TestValkeyGoLeavesNoWatchOnAPooledConnection(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 4})
	client, err := connectValkeyGo(cluster.ListClientAddresses())
	cluster.Must(err)
	defer client.Close()
	ctx := clustertest.NewContext(t)
	for _, ending := range []string{"return", "cancel", "open MULTI"} {
		attempt, cancel := context.WithCancel(ctx)
		// The keys a and b are in different shards.
		cluster.Must(watchWithValkeyGo(attempt, client, func(connection valkey.DedicatedClient) error {
			switch ending {
			case "cancel":
				cancel()
			case "open MULTI":
				return connection.Do(ctx, client.B().Multi().Build()).Error()
			}
			return nil
		}, "a"))
		cancel()
		cluster.Must(watchWithValkeyGo(ctx, client, func(connection valkey.DedicatedClient) error {
			return connection.DoMulti(ctx, client.B().Multi().Build(), client.B().Set().Key("b").Value("1").Build(), client.B().Exec().Build())[2].Error()
		}, "b"))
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
			tag := "{" + key + "}"
			if err := client.Do(ctx, client.B().Mset().KeyValue().KeyValue(tag+"a", value).KeyValue(tag+"b", value).Build()).Error(); err != nil {
				return err
			}
			status, statusErr := client.Do(ctx, client.B().Arbitrary("TXNSTATUS").Keys("pay:"+value).Build()).ToString()
			page, pageErr := client.Do(ctx, client.B().Arbitrary("PREFIXSCAN").Keys(tag).Args("BEFORE", tag+"b").Build()).AsStrSlice()
			if err := compareReply(status+strings.Join(page, "="), cmp.Or(statusErr, pageErr), "COMMITTED"+tag+"a="+value); err != nil {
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
