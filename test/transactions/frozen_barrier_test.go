package transactions

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

var maxWriteDelay = flag.Duration("max-write-delay", 0, "bound in TestPlainWriteIsAnsweredWhileAMemberIsFrozenAtTheBarrier, for an idle machine; 0 means none")

func TestPlainWriteIsAnsweredWhileAMemberIsFrozenAtTheBarrier(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	frozenKey := c.findKey("frozen", c.FindCoordinator())
	frozen := c.FindLeader(frozenKey)
	// The last shard of a transaction holds no intent, so it takes two healthy keys for one to be locked.
	keys := []string{c.findKey("healthy", frozen)}
	for number := 0; len(keys) < 2; number++ {
		if key := c.findKey(fmt.Sprint("healthy", number), frozen); c.FindLeader(key) != c.FindLeader(keys[0]) {
			keys = append(keys, key)
		}
	}

	var clients sync.WaitGroup
	var isStopped atomic.Bool
	var transferCount atomic.Int64
	stopClients := func() {
		isStopped.Store(true)
		clients.Wait()
	}
	defer stopClients()
	// The tag of an id selects the shard that coordinates the transaction.
	for _, tag := range slices.Repeat([]string{keys[0], keys[1], frozenKey}, 3) {
		clients.Go(func() {
			for !isStopped.Load() {
				command := fmt.Sprintf("TXN {%s}%d INCRBY %s -2 INCRBY %s 1 INCRBY %s 1", tag, transferCount.Add(1), frozenKey, keys[0], keys[1])
				if reply := c.send(command); reply != "OK" {
					t.Errorf("%s = %q, expected OK", command, reply)
				}
			}
		})
	}
	results := make([]incrementResults, len(keys))
	for index, key := range keys {
		connection := c.connect(c.FindLeader(key))
		clients.Go(func() {
			for !isStopped.Load() {
				startTime := time.Now()
				results[index].addReply(connection.IncrBy(t.Context(), key, 1).Err(), startTime)
			}
		})
	}
	testkit.WaitUntil(t, "transfers complete", func() bool { return transferCount.Load() > 30 })
	c.SetFaultPoints(frozen, fault.Point{Name: snapshot.PointMemberAcquire, Action: fault.ActionFreeze, Duration: 2 * time.Second, TriggerLimit: 1})
	c.MustCreateSnapshot()
	c.waitForTrigger(frozen, snapshot.PointMemberAcquire)
	stopClients()

	for index, result := range results {
		t.Logf("INCRBY %s: %+v", keys[index], result)
		if *maxWriteDelay > 0 && result.MaxDelay > *maxWriteDelay {
			t.Errorf("slowest INCRBY = %v, expected at most %v", result.MaxDelay, *maxWriteDelay)
		}
		var total int64
		_, err := fmt.Sscan(c.send("GET "+keys[index]), &total)
		c.Must(err)
		if minTotal := transferCount.Load() + result.AppliedCount; total < minTotal || total > minTotal+result.UnknownCount {
			t.Errorf("GET %s = %d, expected %d plus at most %d unknown writes", keys[index], total, minTotal, result.UnknownCount)
		}
	}
	c.expect("GET "+frozenKey, fmt.Sprint(-2*transferCount.Load()))
}

type incrementResults struct {
	AppliedCount, RefusedCount, UnknownCount int64
	MaxDelay                                 time.Duration
}

func (r *incrementResults) addReply(err error, startTime time.Time) {
	r.MaxDelay = max(r.MaxDelay, time.Since(startTime))
	switch {
	case err == nil:
		r.AppliedCount++
	case redis.HasErrorPrefix(err, "TRYAGAIN"), redis.HasErrorPrefix(err, "MOVED"):
		r.RefusedCount++
	default:
		r.UnknownCount++
	}
}
