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
	var seeds []*redis.Client
	for _, address := range addresses {
		seeds = append(seeds, redis.NewClient(&redis.Options{Addr: address, ContextTimeoutEnabled: true}))
	}
	client := redis.NewClusterClient(&redis.ClusterOptions{
		ContextTimeoutEnabled:      true,
		ClusterStateReloadInterval: 2 * time.Second,
		ClusterSlots:               func(ctx context.Context) ([]redis.ClusterSlot, error) { return loadSlots(ctx, seeds) },
		NewClient: func(node *redis.Options) *redis.Client {
			// With ClusterSlots, go-redis drops the host of a loopback address. A node from MOVED has no NodeAddress.
			if node.NodeAddress != "" {
				node.Addr = node.NodeAddress
			}
			node.MaxRetries = -1 // These resends would bypass retryHook.
			return redis.NewClient(node)
		},
	})
	client.AddHook(retryHook{client})
	client.OnNewNode(func(node *redis.Client) { node.AddHook(retryHook{client}) })
	return client
}

type retryHook struct{ client *redis.ClusterClient }

type noRetryCommand struct{ redis.Cmder }

func (noRetryCommand) NoRetry() bool { return true }

func (retryHook) DialHook(next redis.DialHook) redis.DialHook { return next }

// ProcessHook hides the type of an error that is no reply. go-redis would resend the write, which may have been applied.
// It also fails a redirected WATCH. After its last attempt, Watch would return nil without calling its function.
func (h retryHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		err := next(ctx, command)
		if isReply := redis.HasErrorPrefix(err, ""); err != nil && !isReply && ctx.Err() == nil && !strings.HasPrefix(err.Error(), "UNKNOWN") {
			h.client.ReloadState(ctx)
			return fmt.Errorf("UNKNOWN %s", err.Error())
		}
		if command.Name() == "watch" && redis.HasErrorPrefix(err, "MOVED") {
			h.client.ReloadState(ctx)
			return redis.TxFailedErr
		}
		return err
	}
}

// ProcessPipelineHook keeps go-redis from resending a whole pipeline, with its applied writes, after one error.
func (retryHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		var wrapped []redis.Cmder
		for _, command := range commands {
			// After a broken connection, go-redis would report the MOVED of an earlier attempt for an applied write.
			command.SetErr(nil)
			if command.Name() != "multi" { // go-redis needs the type of this one.
				command = noRetryCommand{command}
			}
			wrapped = append(wrapped, command)
		}
		return next(ctx, wrapped)
	}
}

// loadSlots takes the first answer. go-redis would ask one node at a time, and wait for a frozen one.
func loadSlots(ctx context.Context, seeds []*redis.Client) ([]redis.ClusterSlot, error) {
	replies := make(chan *redis.ClusterSlotsCmd, len(seeds))
	for _, seed := range seeds {
		go func() {
			seedContext, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			replies <- seed.ClusterSlots(seedContext) //nolint:staticcheck // ClusterOptions needs this form.
		}()
	}
	for range len(seeds) - 1 {
		if reply := <-replies; reply.Err() == nil {
			return reply.Result()
		}
	}
	return (<-replies).Result()
}

func transferWithGoRedis(ctx context.Context, client *redis.ClusterClient, id, payer, payee string, amount int64) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := client.Do(attempt, "TXN", id, "IFGE", payer, amount, "INCRBY", payer, -amount, "INCRBY", payee, amount).Err()
		cancel()
		if err == nil || ctx.Err() != nil || isFinal(err) {
			return err
		}
		client.ReloadState(ctx) // go-redis does not do this after a timeout or a connection error.
		time.Sleep(100 * time.Millisecond)
	}
}

func isFinal(err error) bool {
	code, _, _ := strings.Cut(err.Error(), " ")
	return slices.Contains([]string{"GUARDFAILED", "IDCONFLICT", "ERR", "NOAUTH", "NOPERM", "WRONGPASS"}, code) && !redis.IsMaxClientsError(err)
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
			tag := "{" + key + "}"
			if err := client.MSet(ctx, tag+"a", value, tag+"b", value).Err(); err != nil {
				return err
			}
			status, statusErr := client.Do(ctx, "TXNSTATUS", "pay:"+value).Text()
			page, pageErr := client.Do(ctx, "PREFIXSCAN", tag, "BEFORE", tag+"b").StringSlice()
			if err := compareReply(status+strings.Join(page, "="), cmp.Or(statusErr, pageErr), "COMMITTED"+tag+"a="+value); err != nil {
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

// go-redis sets no NodeAddress for a node that it learns from MOVED. No connection is opened here.
func TestGoRedisNodeFromARedirectKeepsItsAddress(t *testing.T) {
	const expected = "db4:7000"
	client := connectGoRedis(nil)
	node := client.Options().NewClient(&redis.Options{Addr: expected})
	defer func() { _, _ = node.Close(), client.Close() }()
	if address := node.Options().Addr; address != expected {
		t.Errorf("address = %s, expected %s", address, expected)
	}
}
