package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	probeInterval = 10 * time.Millisecond
	// killObservation is how long the load continues after the kill, and killWindow the part of
	// it in which the other shards' latency is measured.
	killObservation = 6 * time.Second
	killWindow      = 2 * time.Second
	backlogInterval = 50 * time.Millisecond
)

func listFailureScenarios() []scenario {
	return []scenario{
		{"failures/failover", measureFailover},
		{"failures/kill-at-70-percent", measureKillUnderLoad},
	}
}

// measureFailover fails one node at a time, and times how long it takes until the last of the
// shards that it led accepts a write. It needs the fault hooks, so it builds its own binary.
func measureFailover(t *trial) error {
	t.binary = filepath.Join(t.directory, "stillpoint")
	if output, err := exec.CommandContext(t.ctx, "go", "build", "-tags", "faults", "-o", t.binary, "./cmd/stillpoint").CombinedOutput(); err != nil {
		return fmt.Errorf("build with the tag faults: %w\n%s", err, output)
	}
	for _, name := range []string{"kill", "freeze", "partition"} {
		for _, role := range []string{"member", "coordinator"} {
			err := t.withStillpoint(mediumCluster, clusterclient.Options{}, func(s system) error {
				status, err := s.GetStatus(t.ctx)
				if err != nil {
					return err
				}
				faultedNode := s.FindNode(status.Coordinator)
				if role == "member" {
					faultedNode = s.Nodes()[(faultedNode.Index+mediumCluster.NodeCount/2)%mediumCluster.NodeCount]
				}
				failoverTime, err := t.timeFailover(s, faultedNode, name)
				t.record(name+"_"+role+"_ms", float64(failoverTime.Milliseconds()))
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) timeFailover(s system, faultedNode *devcluster.Node, faultName string) (time.Duration, error) {
	config := newOpenLoop(5000)
	config.ShouldPreload, config.Warmup, config.QuietDuration = false, 0, time.Second
	if _, err := t.runLoad(config, s.target); err != nil {
		return 0, err
	}
	shards, err := s.ListShards(t.ctx)
	if err != nil {
		return 0, err
	}
	faultedClient, err := s.NewAdminClient(faultedNode)
	if err != nil {
		return 0, err
	}
	defer faultedClient.Close()
	start := time.Now()
	switch faultName {
	case "kill":
		faultedNode.Kill()
	case "freeze":
		faultedNode.Pause()
	default:
		if _, err := admin.SetFaults.Call(t.ctx, faultedClient, fault.Plan{Links: []fault.Link{{DropPercent: 100}}}); err != nil {
			return 0, err
		}
	}
	var probes errgroup.Group
	for _, shard := range shards {
		if shard.Leader == faultedNode.ID() {
			probes.Go(func() error { return t.waitForWrite(s, shard, len(shards)) })
		}
	}
	err = probes.Wait()
	return time.Since(start), err
}

// waitForWrite writes directly to the followers of shard, so no client's slot map adds to the time.
func (t *trial) waitForWrite(s system, shard devcluster.Shard, shardCount int) error {
	key := "0"
	for number := 1; base.FindShard(base.ComputeSlot([]byte(key)), shardCount) != shard.ID; number++ {
		key = strconv.Itoa(number)
	}
	ctx, cancel := context.WithTimeout(t.ctx, 30*time.Second)
	defer cancel()
	successes := make(chan struct{}, len(shard.Replicas))
	for _, replica := range shard.Replicas {
		go func() {
			for ; ctx.Err() == nil && replica != shard.Leader; time.Sleep(probeInterval) {
				if _, err := s.clients.Data.Call(ctx, s.FindNode(replica).ClientAddress, "SET", key, "probe"); err == nil {
					successes <- struct{}{}
					return
				}
			}
		}()
	}
	select {
	case <-successes:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("shard %d accepted no write: %w", shard.ID, ctx.Err())
	}
}

// measureKillUnderLoad kills a node of the main cluster under an open loop at 70% of its peak.
func measureKillUnderLoad(t *trial) error {
	return t.withStillpoint(mainCluster, clusterclient.Options{}, func(s system) error {
		config := newClosedLoop(peakConcurrency)
		config.QuietDuration = 5 * time.Second
		peak, err := t.runLoad(config, s.target)
		if err != nil {
			return err
		}
		config.Rate, config.ShouldPreload, config.SnapshotCount = 0.7*peak.WritesPerSecond, false, 1
		t.record("offered_writes/s", config.Rate)
		faultedNode := s.Nodes()[mainCluster.NodeCount-1]
		var isAffected [base.SlotCount]bool
		var killTime time.Time
		// The kill takes the place of the snapshot in the run's schedule.
		target := workload.Target{Send: s.target.Send, TakeSnapshot: func(context.Context) (workload.Snapshot, error) {
			for slot := range isAffected {
				isAffected[slot] = s.clients.Data.GetLeaderAddress(base.Slot(slot)) == faultedNode.ClientAddress
			}
			killTime = time.Now()
			faultedNode.Kill()
			time.Sleep(killObservation)
			return workload.Snapshot{IsComplete: true}, nil
		}}
		report, err := t.runLoad(config, target)
		if err == nil {
			t.recordKill(report, killTime.Sub(report.GetLocalRecord().Origin), &isAffected)
		}
		return err
	})
}

// recordKill takes the failover to end when every affected shard has acknowledged a write that was
// sent after the kill. The backlog is gone once the writes that were due by then are acknowledged,
// and the affected shards' median latency stays within twice the quiet p99.
func (t *trial) recordKill(report *workload.Report, killTime time.Duration, isAffected *[base.SlotCount]bool) {
	var others workload.Histogram
	var affected []*history.Operation
	var key []byte
	firstReplies := make(map[base.ShardID]time.Duration)
	for _, write := range report.GetLocalRecord().Log.All() {
		if write.IntendedTime < killTime {
			continue
		}
		key = report.GetLocalRecord().Keyspace.AppendName(key[:0], write.Key)
		if slot := base.ComputeSlot(key); isAffected[slot] {
			affected = append(affected, write)
			shard := base.FindShard(slot, mainCluster.ShardCount)
			// The faulted node may still answer for a moment after the signal was sent.
			if first, isKnown := firstReplies[shard]; write.IntendedTime > killTime+5*time.Millisecond && (!isKnown || write.EndTime < first) {
				firstReplies[shard] = write.EndTime
			}
		} else if write.IntendedTime < killTime+killWindow {
			others.Record(write)
		}
	}
	failoverEnd := killTime
	for _, first := range firstReplies {
		failoverEnd = max(failoverEnd, first)
	}
	backlogEnd := failoverEnd
	intervals := make([]workload.Histogram, 2*killObservation/backlogInterval)
	for _, write := range affected {
		intervals[min(int((write.IntendedTime-killTime)/backlogInterval), len(intervals)-1)].Record(write)
		if write.IntendedTime < failoverEnd {
			backlogEnd = max(backlogEnd, write.EndTime)
		}
	}
	for index := range intervals {
		if intervals[index].Summarize().P50 > 2*report.Writes.Quiet.P99 {
			backlogEnd = max(backlogEnd, killTime+time.Duration(index+1)*backlogInterval)
		}
	}
	t.record("quiet_p99_ms", float64(report.Writes.Quiet.P99))
	t.record("other_shards_p99_ms", float64(others.Summarize().P99))
	t.record("failover_ms", float64((failoverEnd - killTime).Milliseconds()))
	t.record("backlog_after_failover_ms", float64((backlogEnd - failoverEnd).Milliseconds()))
}
