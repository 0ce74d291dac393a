//go:build external

package clients

import (
	"errors"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The steps of python/watch.py and node/watch.js.
const stepWatch, stepRead, stepExec = 0, 1, 2

// watchFaults end the connection or the leadership that has a WATCH.
var watchFaults = map[string]func(*testing.T, *clustertest.Cluster, *devcluster.Node){
	"dropped connection": func(t *testing.T, cluster *clustertest.Cluster, leader *devcluster.Node) {
		client := redis.NewClient(&redis.Options{Addr: leader.ClientAddress})
		cluster.Must(errors.Join(client.ClientKillByFilter(t.Context(), "USER", "anonymous").Err(), client.Close()))
	},
	"killed leader": func(_ *testing.T, cluster *clustertest.Cluster, leader *devcluster.Node) {
		leader.Kill()
		cluster.Must(leader.Start())
	},
	"moved leadership": func(t *testing.T, cluster *clustertest.Cluster, leader *devcluster.Node) {
		cluster.MustRunAdmin("node", "drain", fmt.Sprint(leader.ID()), "--leaders-only")
		clustertest.WaitUntil(t, func() error {
			if cluster.FindLeader("balance") == leader {
				return errors.New("the leadership has not moved")
			}
			return nil
		})
	},
}

func TestLibraryWithDefaultSettingsOverwritesNoWatchedKey(t *testing.T) {
	t.Parallel()
	for faultName, injectFault := range watchFaults {
		t.Run(faultName, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 6})
			client, drivers := cluster.NewClient(), map[string]roundFunc{}
			setBalance := func(key string, balance int) {
				clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), key, balance, 0).Err() })
			}
			for _, library := range []string{"redis-py", "ioredis", "node-redis", "valkey-glide"} {
				key := "{balance}" + library
				setBalance(key, 100)
				if library == "redis-py" {
					drivers[key] = startDriver(t, cluster, findPython(), "-B", "python/watch.py", key)
				} else {
					drivers[key] = startDriver(t, cluster, "node", "node/watch.js", library, key)
				}
			}
			ctx := clustertest.NewContext(t)
			for _, runStep := range drivers {
				clustertest.WaitUntil(t, func() error { return runStep(ctx, stepWatch) })
			}
			for key := range drivers {
				setBalance(key, 40)
			}
			injectFault(t, cluster, cluster.FindLeader("balance"))
			for key, runStep := range drivers {
				// Another request makes the library reconnect and reload its slot map.
				clustertest.WaitUntil(t, func() error { return runStep(ctx, stepRead) })
				err := runStep(ctx, stepExec)
				t.Logf("%s: %v", key, err)
				if balance := client.Get(ctx, key).Val(); err == nil || balance != "40" {
					t.Errorf("%s = %q after an EXEC with the error %v, expected 40 and an error", key, balance, err)
					continue
				}
				clustertest.WaitUntil(t, func() error {
					if err := runStep(ctx, stepWatch); err != nil {
						return err
					}
					return runStep(ctx, stepExec)
				})
			}
		})
	}
}

const defaultWatchProgram = `
import contextlib, sys, redis
with redis.RedisCluster(*sys.argv[1].split(":")).pipeline(transaction=True) as pipeline, contextlib.suppress(redis.exceptions.TryAgainError):
    pipeline.watch("watched")
    pipeline.set("watched", "acknowledged")
    pipeline.multi()
    pipeline.set("watched", "overwritten").execute()
`

func TestExecThatRedisPyResendsOverwritesNoWatchedKey(t *testing.T) {
	runBehindRefusingProxy(t, findPython(), "-c", defaultWatchProgram).expectValues(t, map[string]string{"watched": "acknowledged"}, "multi")
}
