package transactions

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
	key := c.findKey("healthy", frozen)
	connection := c.connect(c.FindLeader(key))
	c.expect("SET "+key+" 0", "OK")

	var clients sync.WaitGroup
	var isStopped atomic.Bool
	var transferCount atomic.Int64
	stopClients := func() {
		isStopped.Store(true)
		clients.Wait()
	}
	defer stopClients()
	// The tag of an id selects the shard that coordinates the transaction.
	for _, tag := range slices.Repeat([]string{key, frozenKey, frozenKey, frozenKey}, 8) {
		clients.Go(func() {
			for !isStopped.Load() {
				command := fmt.Sprintf("TXN {%s}%d INCRBY %s -1 INCRBY %s 1", tag, transferCount.Add(1), frozenKey, key)
				if reply := c.send(command); reply != "OK" {
					t.Errorf("%s = %q, expected OK", command, reply)
				}
			}
		})
	}
	replyCounts := map[string]int64{}
	var maxDelay time.Duration
	clients.Go(func() {
		for !isStopped.Load() {
			startTime, kind := time.Now(), "OK"
			if err := connection.IncrBy(t.Context(), key, 1).Err(); err != nil {
				kind, _, _ = strings.Cut(err.Error(), " ")
			}
			maxDelay = max(maxDelay, time.Since(startTime))
			replyCounts[kind]++
		}
	})
	testkit.WaitUntil(t, "transfers complete", func() bool { return transferCount.Load() > 100 })
	c.SetFaultPoints(frozen, fault.Point{Name: snapshot.PointMemberAcquire, Action: fault.ActionFreeze, Duration: 2 * time.Second, TriggerLimit: 1})
	c.MustCreateSnapshot()
	c.waitForTrigger(frozen, snapshot.PointMemberAcquire)
	stopClients()

	t.Logf("slowest INCRBY: %v; replies: %v; transfers: %d", maxDelay, replyCounts, transferCount.Load())
	if *maxWriteDelay > 0 && maxDelay > *maxWriteDelay {
		t.Errorf("slowest INCRBY = %v, expected at most %v", maxDelay, *maxWriteDelay)
	}
	minTotal, unknownCount := transferCount.Load()+replyCounts["OK"], int64(0)
	for kind, count := range replyCounts {
		if kind != "OK" && kind != "TRYAGAIN" && kind != "MOVED" {
			unknownCount += count
		}
	}
	var total int64
	_, err := fmt.Sscan(c.send("GET "+key), &total)
	c.Must(err)
	if total < minTotal || total > minTotal+unknownCount {
		t.Errorf("GET %s = %d, expected %d plus at most %d writes with an unknown outcome", key, total, minTotal, unknownCount)
	}
	c.expect("GET "+frozenKey, fmt.Sprint(-transferCount.Load()))
}
