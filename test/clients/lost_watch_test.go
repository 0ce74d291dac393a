package clients

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// watchOnLeader returns a connection to the leader of key that has watched key.
func watchOnLeader(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, key string) (connection *redis.Conn) {
	clustertest.WaitUntil(t, func() error {
		client := redis.NewClient(&redis.Options{Addr: cluster.FindLeader(key).ClientAddress, MaxRetries: -1})
		t.Cleanup(func() { _ = client.Close() })
		connection = client.Conn()
		return connection.Do(ctx, "WATCH", key).Err()
	})
	return connection
}

// moveLeader drains the leader of key, and waits until it redirects connection.
func moveLeader(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, connection *redis.Conn, key string) {
	cluster.MustRunAdmin("node", "drain", fmt.Sprint(cluster.FindLeader(key).ID()), "--leaders-only")
	clustertest.WaitUntil(t, func() error {
		if err := connection.Get(ctx, key).Err(); !redis.HasErrorPrefix(err, "MOVED") {
			return fmt.Errorf("error of GET on the former leader = %w, expected MOVED", err)
		}
		return nil
	})
}

func TestRestoreKeepsWatches(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	client := cluster.NewClient()
	cluster.Must(client.Set(ctx, "open", 100, 0).Err())
	watchOnLeader(ctx, t, cluster, "open")
	cluster.Must(incrementInMulti(ctx, watchOnLeader(ctx, t, cluster, "executed"), "executed"))
	snapshotID := cluster.MustCreateSnapshot().ID
	for range 2 {
		cluster.MustRunAdmin("restore", snapshotID, "--replace")
		for key, expectedCode := range map[string]string{"open": "TRYAGAIN Not applied: this user has an unfinished WATCH", "executed": "UNKNOWN This EXEC was not executed"} {
			if err := incrementOnNewConnection(ctx, cluster, key); !redis.HasErrorPrefix(err, expectedCode) {
				t.Errorf("error of the resend for %s = %v, expected %s", key, err, expectedCode)
			}
		}
		cluster.Must(incrementOnNewConnection(ctx, cluster, "never watched"))
		cluster.Must(incrementInMulti(ctx, watchOnLeader(ctx, t, cluster, "open"), "{open}retry"))
	}
}

func TestRestoreKeepsWatchesUnderACoordinatorWithASlowClock(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{ShardCount: 2}, "faults"), clustertest.NewContext(t)
	cluster.SetFaultPlan(cluster.FindCoordinator(), fault.Plan{ClockOffset: -time.Hour})
	cluster.Must(cluster.NewClient().Set(ctx, "open", 100, 0).Err())
	watchOnLeader(ctx, t, cluster, "open")
	cluster.MustRunAdmin("restore", cluster.MustCreateSnapshot().ID, "--replace")
	clustertest.WaitUntil(t, func() error {
		client := redis.NewClient(&redis.Options{Addr: cluster.FindLeader("open").ClientAddress, MaxRetries: -1})
		defer func() { _ = client.Close() }()
		err := incrementInMulti(ctx, client, "open")
		if err == nil {
			t.Fatal("the resend without its WATCH has succeeded, expected TRYAGAIN")
		} else if redis.HasErrorPrefix(err, "TRYAGAIN Not applied: this user has an unfinished WATCH") {
			return nil
		}
		return err
	})
}

func TestFormerLeaderForwardsTheEndOfAWatch(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 1}), clustertest.NewContext(t)
	unwatched, executed := watchOnLeader(ctx, t, cluster, "unwatched"), watchOnLeader(ctx, t, cluster, "executed")
	moveLeader(ctx, t, cluster, executed, "executed")
	cluster.Must(unwatched.Do(ctx, "UNWATCH").Err())
	if err := incrementInMulti(ctx, executed, "executed"); err == nil {
		t.Fatal("the watched EXEC has succeeded on the former leader, expected null")
	}
	client := cluster.NewClient()
	for _, key := range []string{"unwatched", "{executed}other"} {
		clustertest.WaitUntil(t, func() error { return incrementInMulti(ctx, client, key) })
	}
	if err := incrementInMulti(ctx, client, "executed"); err == nil {
		t.Error("the resend of the failed EXEC has succeeded, expected TRYAGAIN")
	}
}

// A server sees the same requests if a proxy has dropped the reply, and the MULTI is the resend.
func TestKnownIssuePlainMultiGetsUnknownAfterAnIdenticalWatchedOne(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	watcher := watchOnLeader(ctx, t, cluster, "counter")
	cluster.Must(incrementInMulti(ctx, watcher, "counter"))
	cluster.Must(watcher.Get(ctx, "counter").Err())
	testkit.ExpectFailure(t, incrementOnNewConnection(ctx, cluster, "counter"), "^UNKNOWN This EXEC was not executed")
}

// A server sees the same requests if only the client has noticed a break, and the MULTI is the resend.
func TestKnownIssueForgottenWatchRefusesPlainMulti(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	cluster.Must(watchOnLeader(ctx, t, cluster, "counter").Ping(ctx).Err())
	testkit.ExpectFailure(t, incrementOnNewConnection(ctx, cluster, "counter"), "^TRYAGAIN Not applied: this user has an unfinished WATCH")
}

// The cluster version of release 0.2.1 stores no user with a watch, and its nodes must be able to roll back.
func TestKnownIssueResentExecOverwritesBeforeUpgradeFinalize(t *testing.T) {
	t.Parallel()
	oldBinary, newBinary := clustertest.BuildRelease(t, clustertest.Release021), clustertest.BuildBinary(t)
	cluster := clustertest.Start(t, devcluster.Options{Binary: oldBinary, NodeCount: 1})
	node := cluster.Nodes()[0]
	node.Kill()
	node.Command[0] = newBinary
	cluster.Must(node.Start())
	ctx := clustertest.NewContext(t)
	watchOnLeader(ctx, t, cluster, "balance")
	client := cluster.NewClient()
	cluster.Must(client.Set(ctx, "balance", 0, 0).Err())
	var violation error
	if err := incrementOnNewConnection(ctx, cluster, "balance"); err == nil {
		violation = fmt.Errorf("the EXEC without its watch has left the balance %s", client.Get(ctx, "balance").Val())
	}
	testkit.ExpectFailure(t, violation, "has left the balance 1$")
}

// The client has timed out, and its EXEC is delayed. A server sees the same requests if it has sent none, and the MULTI is another client's.
func TestKnownIssueDelayedExecOverwritesAfterUnwatch(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 1}), clustertest.NewContext(t)
	watcher, client := watchOnLeader(ctx, t, cluster, "balance"), cluster.NewClient()
	moveLeader(ctx, t, cluster, watcher, "balance")
	clustertest.WaitUntil(t, func() error { return client.Set(ctx, "balance", 50, 0).Err() })
	cluster.Must(watcher.Do(ctx, "UNWATCH").Err())
	clustertest.WaitUntil(t, func() error { return incrementInMulti(ctx, client, "{balance}other") })
	var violation error
	if err := incrementInMulti(ctx, client, "balance"); err == nil {
		violation = fmt.Errorf("the EXEC without its watch has left the balance %s", client.Get(ctx, "balance").Val())
	}
	testkit.ExpectFailure(t, violation, "has left the balance 51$")
}

// A server sees the same requests from a single task that gives up its watch before a plain MULTI.
func TestKnownIssueTaskEndsTheWatchOfAnotherOnItsConnection(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	client, shared := cluster.NewClient(), watchOnLeader(ctx, t, cluster, "balance")
	cluster.Must(shared.Do(ctx, "UNWATCH").Err()) // The second task ends its own work.
	cluster.Must(client.Set(ctx, "balance", "acknowledged", 0).Err())
	clustertest.WaitUntil(t, func() error {
		_, err := shared.TxPipelined(ctx, func(queue redis.Pipeliner) error { return queue.Set(ctx, "balance", "stale", 0).Err() })
		if errors.Is(err, redis.TxFailedErr) {
			return nil
		}
		return err
	})
	value, err := client.Get(ctx, "balance").Result()
	cluster.Must(err)
	var violation error
	if value != "acknowledged" {
		violation = fmt.Errorf("the first task's EXEC has overwritten the watched key with %q", value)
	}
	testkit.ExpectFailure(t, violation, `with "stale"$`)
}
