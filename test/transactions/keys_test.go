package transactions

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestExpirySurvivesSteppedClocksAndFailover(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.expect("SET {k}short v PX 50", "OK")
	time.Sleep(60 * time.Millisecond)
	c.expect("GET {k}short", "nil")

	c.expect("SET {k}hour v EX 3600", "OK")
	c.expect("SET {k}day v EX 86400", "OK")
	leader := c.FindLeader("k")
	c.SetFaultPlan(leader, fault.Plan{ClockOffset: 5 * time.Hour})
	// One clock does not move the time of a shard, but a majority does.
	c.expect("GET {k}hour", "v")
	c.expect("TXN {k}id IFEXISTS {k}hour PEXPIRE {k}hour 3600000", "OK")
	for _, node := range c.Nodes() {
		c.SetFaultPlan(node, fault.Plan{ClockOffset: 5 * time.Hour})
	}
	c.waitForReply("GET {k}hour", "nil")
	for _, node := range c.Nodes() {
		c.SetFaultPlan(node, fault.Plan{})
	}
	leader.Kill()
	c.expect("GET {k}hour", "nil")

	// The new leader's wall clock is five hours behind the shard's time. No read meets this key.
	c.expect("SET {k}unread v PX 200", "OK")
	clustertest.WaitUntil(t, func() error {
		if _, values := c.dumpSnapshot(); !maps.Equal(values, map[string]string{"{k}day": "v"}) {
			return fmt.Errorf("snapshot = %v, expected only {k}day", values)
		}
		return nil
	})
}

func TestWatchLosesNoUpdate(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	const clientCount, roundCount = 6, 15
	ctx := clustertest.NewContext(t)
	c.expect("SET counter 0", "OK")
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			for round := range roundCount {
				if client%3 == 0 {
					c.send(fmt.Sprintf("TXN %d:%d INCRBY counter 1 INCRBY other 1", client, round))
					continue
				}
				// The marker makes the update idempotent, in case its outcome was unknown.
				marker := fmt.Sprintf("{counter}%d:%d", client, round)
				for err := errors.New("not sent"); err != nil && ctx.Err() == nil; {
					err = c.client.Watch(ctx, func(watch *redis.Tx) error {
						value, err := watch.Get(ctx, "counter").Int()
						count, existsErr := watch.Exists(ctx, marker).Result()
						if err = errors.Join(err, existsErr); err != nil || count > 0 {
							return err
						}
						_, err = watch.TxPipelined(ctx, func(queue redis.Pipeliner) error {
							return errors.Join(queue.Set(ctx, "counter", value+1, 0).Err(), queue.Set(ctx, marker, 1, 0).Err())
						})
						return err
					}, "counter")
				}
			}
		})
	}
	clients.Wait()
	c.expect("GET counter", fmt.Sprint(clientCount*roundCount))
}

func TestScanAndCountSeeTheKeysOfATransaction(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	const keyCount = 1000
	transaction := "TXN load"
	for index := range keyCount {
		transaction += fmt.Sprintf(" SET %skey:%d v", []string{"", "{tag}"}[index%2], index)
	}
	c.expect(transaction, "OK")
	// A shard whose leader moves between two calls of DBSIZE is counted twice or not at all.
	clustertest.WaitUntil(t, func() error {
		seen, returnedCount, reportedCount := map[string]bool{}, 0, int64(0)
		for _, node := range c.Nodes() {
			client := c.connect(node)
			for keys := client.Scan(t.Context(), 0, "*key:*", 17).Iterator(); keys.Next(t.Context()); returnedCount++ {
				seen[keys.Val()] = true
			}
			reportedCount += client.DBSize(t.Context()).Val()
		}
		if len(seen) != keyCount || reportedCount != keyCount {
			return fmt.Errorf("distinct keys, returned keys and DBSIZE = %d, %d, %d, expected %d", len(seen), returnedCount, reportedCount, keyCount)
		}
		return nil
	})
}
