package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func connectToFirstNode(cluster *clustertest.Cluster) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: cluster.ListClientAddresses()[0], MaxRetries: -1})
}

func incrementInMulti(ctx context.Context, client redis.Cmdable, key string) error {
	_, err := client.TxPipelined(ctx, func(queue redis.Pipeliner) error { return queue.Incr(ctx, key).Err() })
	return err
}

// incrementOnNewConnection sends a MULTI that can be the resend of any open WATCH of key.
func incrementOnNewConnection(ctx context.Context, cluster *clustertest.Cluster, key string) error {
	client := connectToFirstNode(cluster)
	defer func() { _ = client.Close() }()
	return incrementInMulti(ctx, client, key)
}

func TestWatchedAndPlainTransactionsOnOneKeyMakeProgress(t *testing.T) {
	t.Parallel()
	const watcherCount, minCommitCount = 8, 200
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	client := cluster.NewClient()
	cluster.Must(client.Set(ctx, "counter", 0, 0).Err())
	var watchedCount, plainCount, refusalCount atomic.Int64
	runUntilBothHaveCommitted := func(commitCount *atomic.Int64, increment func() error) {
		for min(watchedCount.Load(), plainCount.Load()) < minCommitCount {
			switch err := increment(); {
			case err == nil:
				commitCount.Add(1)
			case redis.IsTryAgainError(err):
				refusalCount.Add(1)
			case !errors.Is(err, redis.TxFailedErr):
				t.Error(err)
				return
			}
		}
	}
	incrementWithWatch := func() error {
		return client.Watch(ctx, func(watch *redis.Tx) error {
			value, err := watch.Get(ctx, "counter").Int()
			if err == nil {
				_, err = watch.TxPipelined(ctx, func(queue redis.Pipeliner) error { return queue.Set(ctx, "counter", value+1, 0).Err() })
			}
			return err
		}, "counter")
	}
	var watchers sync.WaitGroup
	for range watcherCount {
		watchers.Go(func() { runUntilBothHaveCommitted(&watchedCount, incrementWithWatch) })
	}
	runUntilBothHaveCommitted(&plainCount, func() error { return incrementOnNewConnection(ctx, cluster, "counter") })
	watchers.Wait()
	t.Logf("%d watched and %d plain commits, %d refusals", watchedCount.Load(), plainCount.Load(), refusalCount.Load())
	if actual, expected := client.Get(ctx, "counter").Val(), fmt.Sprint(watchedCount.Load()+plainCount.Load()); actual != expected {
		t.Errorf("counter = %s, expected %s", actual, expected)
	}
}

func TestExecIsNotRepeatedIfItsReplyMayBeLost(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	other := cluster.NewClient()
	for key, test := range map[string]struct {
		isChanged, sendsExec, sendsMulti, isClosed bool
		expectedCode, expectedValue                string
	}{
		"half-open":          {isChanged: true, expectedCode: "TRYAGAIN", expectedValue: "10"},
		"lost null":          {isChanged: true, sendsExec: true, isClosed: true, expectedCode: "TRYAGAIN", expectedValue: "10"},
		"lost success":       {sendsExec: true, isClosed: true, expectedCode: "UNKNOWN", expectedValue: "1"},
		"dropped by a proxy": {sendsExec: true, expectedCode: "UNKNOWN", expectedValue: "1"},
		"pipelined MULTI":    {sendsExec: true, sendsMulti: true, isClosed: true, expectedCode: "UNKNOWN", expectedValue: "1"},
	} {
		cluster.Must(other.Set(ctx, key, 0, 0).Err())
		client := connectToFirstNode(cluster)
		connection := client.Conn()
		cluster.Must(connection.Do(ctx, "WATCH", key).Err())
		if test.isChanged {
			cluster.Must(other.Set(ctx, key, 10, 0).Err())
		}
		if test.sendsExec {
			_ = incrementInMulti(ctx, connection, key) // The client is to miss this reply.
		}
		if test.sendsMulti {
			cluster.Must(incrementInMulti(ctx, connection, "next"))
		}
		if test.isClosed {
			cluster.Must(client.Close())
		}
		err := incrementOnNewConnection(ctx, cluster, key)
		if value := other.Get(ctx, key).Val(); !redis.HasErrorPrefix(err, test.expectedCode) || value != test.expectedValue {
			t.Errorf("%s: value = %s after the error %v, expected %s after %q", key, value, err, test.expectedValue, test.expectedCode)
		}
		_ = client.Close()
	}
}
