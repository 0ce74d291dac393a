package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	hotSpotKeyCount = 20_000
	// cpuWindow is the period over which the nodes' CPU times are compared.
	cpuWindow = 10 * time.Second
	// hotNode is not the first cluster coordinator.
	hotNode base.NodeID = 2
)

var (
	hotSpotDuration   = flag.Duration("hot-spot-duration", time.Minute, "duration of the load in the placement/ scenarios")
	hotSpotRateFactor = flag.Float64("hot-spot-rate-factor", 1, "factor on the request rates of the placement/ scenarios")
)

// hotSpotRun sends an open loop of commands, and takes a snapshot in each cpuWindow.
type hotSpotRun struct {
	nodeCount int
	rate      float64
	// isEven spreads the keys over all shards, instead of those that hotNode leads at the start.
	isEven     bool
	newCommand func(selectKey func() string) []string
}

func listPlacementScenarios() []scenario {
	newID := func() string { return strconv.FormatUint(rand.Uint64(), 36) }
	newSet := func(selectKey func() string) []string { return []string{"SET", selectKey(), newID()} }
	newGet := func(selectKey func() string) []string { return []string{"GET", selectKey()} }
	newTransfer := func(selectKey func() string) []string {
		payer := selectKey()
		return []string{"TXN", payer + newID(), "INCRBY", payer, "-1", "INCRBY", selectKey() + ":received", "1"}
	}
	newCredit := func(selectKey func() string) []string {
		payer := selectKey()
		return []string{"TXN", payer + newID(), "INCRBY", payer, "-1", "INCRBY", merchantKey, "1"}
	}
	return []scenario{
		{"placement/writes-3-nodes", hotSpotRun{3, 20_000, false, newSet}.measure},
		{"placement/reads-6-nodes", hotSpotRun{6, 40_000, false, newGet}.measure},
		{"placement/transfers-6-nodes", hotSpotRun{6, 8000, false, newTransfer}.measure},
		{"placement/hot-account", hotSpotRun{6, 20_000, true, newCredit}.measure},
		{"placement/even-load", hotSpotRun{6, 8000, true, newTransfer}.measure},
	}
}

func (r hotSpotRun) measure(t *trial) error {
	return t.withStillpoint(devcluster.Options{NodeCount: r.nodeCount, ShardCount: 16 * r.nodeCount}, clusterclient.Options{}, func(s system) error {
		shards, err := s.ListShards(t.ctx)
		if err != nil {
			return err
		}
		var keys []string
		for number := 0; len(keys) < hotSpotKeyCount; number++ {
			key := fmt.Sprintf("{acct:%d}", number)
			if r.isEven || shards[base.FindShard(base.ComputeSlot([]byte(key)), len(shards))-1].Leader == hotNode {
				keys = append(keys, key)
			}
		}
		var group errgroup.Group
		group.Go(func() error { return t.recordPlacement(s, shards) })
		latency, loadErr := t.runCommands(s, r.rate**hotSpotRateFactor, *hotSpotDuration, func() []string {
			return r.newCommand(func() string { return keys[rand.IntN(len(keys))] })
		})
		if err := group.Wait(); err != nil {
			return err
		}
		t.record("p99_ms", float64(latency.P99))
		t.record("max_ms", float64(latency.Max))
		return errors.Join(loadErr, t.recordAbortedAttempts(s))
	})
}

func (t *trial) recordAbortedAttempts(s system) error {
	output, err := s.RunAdmin(t.ctx, "snapshot", "history", "--json")
	if err != nil {
		return err
	}
	var attempts []catalog.Attempt
	err = json.Unmarshal(output, &attempts)
	failed := slices.DeleteFunc(attempts, func(attempt catalog.Attempt) bool { return attempt.State != catalog.StateFailed })
	t.record("aborted_attempts", float64(len(failed)))
	return err
}

// recordPlacement records, for each cpuWindow, the busiest node's CPU time as a multiple of the mean,
// and the number of shards whose leader or replicas have changed.
func (t *trial) recordPlacement(s system, shards []devcluster.Shard) error {
	startTime, totalSeconds := time.Now(), make([]float64, len(s.Nodes()))
	for elapsed := time.Duration(0); elapsed <= *hotSpotDuration; elapsed += cpuWindow {
		if err := syncutil.Sleep(t.ctx, time.Until(startTime.Add(elapsed))); err != nil {
			return err
		}
		var maxSeconds, meanSeconds float64
		for index, node := range s.Nodes() {
			total, err := node.ReadMetric(t.ctx, "process_cpu_seconds_total")
			if err != nil {
				return err
			}
			seconds := total - totalSeconds[index]
			maxSeconds, meanSeconds, totalSeconds[index] = max(maxSeconds, seconds), meanSeconds+seconds/float64(len(totalSeconds)), total
		}
		if elapsed == 0 {
			continue
		}
		current, err := s.ListShards(t.ctx)
		if err != nil {
			return err
		}
		var movedCount float64
		for index, shard := range current {
			if shard.Leader != shards[index].Leader || !slices.Equal(shard.Replicas, shards[index].Replicas) {
				movedCount++
			}
		}
		shards = current
		t.record(fmt.Sprintf("cpu_ratio_%.0fs", elapsed.Seconds()), maxSeconds/meanSeconds)
		t.record(fmt.Sprintf("moved_%.0fs", elapsed.Seconds()), movedCount)
		if elapsed+cpuWindow > *hotSpotDuration {
			t.record("busiest_cores", maxSeconds/cpuWindow.Seconds())
			t.record("mean_cores", meanSeconds/cpuWindow.Seconds())
		}
		if _, err := s.CreateSnapshot(t.ctx); err != nil {
			return err
		}
	}
	return nil
}
