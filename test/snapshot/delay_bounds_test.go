package snapshot_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

const (
	promisedWriteDelay, promisedResumeDelay = 100 * time.Millisecond, 2 * time.Second
	// barrierFreezeDuration exceeds promisedWriteDelay by far, and is too short to cause a failover.
	barrierFreezeDuration = 400 * time.Millisecond
	// holdTimeout is the longest one for which the bound is promised on any network.
	holdTimeout = 50 * time.Millisecond
	// A write that takes minStalledHold has met the barrier, and a read within maxUnblockedRead has not waited for it.
	minStalledHold, maxUnblockedRead = holdTimeout * 7 / 10, holdTimeout * 5 / 10
	probeInterval, baselineDuration  = 5 * time.Millisecond, 100 * time.Millisecond
	// A trial counts only up to maxMachineDelay, with which a write that waits for holdTimeout still meets promisedWriteDelay.
	maxMachineDelay = 40 * time.Millisecond
	// The test passes if its first timelyTrialCount counted trials meet every bound outright. It fails once lateTrialCount of them
	// exceed one by more than the machine's delay. Otherwise it is skipped after maxCountedTrialCount or maxTrialsDuration.
	timelyTrialCount, lateTrialCount, maxCountedTrialCount = 12, 5, 24
	maxTrialsDuration                                      = 40 * time.Second
)

// barrierTrial describes the requests while one member is frozen inside a barrier.
type barrierTrial struct {
	// read, write and readErr are the longest latencies and an error of the shards that other nodes lead.
	read, write time.Duration
	readErr     error
	// resume is the time from the end of the attempt until the last failed or late write to any shard has ended.
	resume       time.Duration
	state        catalog.State
	machineDelay machineDelay
}

// findViolation allows each latency to exceed its bound by allowance.
func (b barrierTrial) findViolation(allowance machineDelay) error {
	switch {
	case b.state != catalog.StateFailed:
		return fmt.Errorf("the attempt is %s with a member frozen for %v, expected %s", b.state, barrierFreezeDuration, catalog.StateFailed)
	case b.readErr != nil:
		return fmt.Errorf("a read failed: %w", b.readErr)
	case b.resume > promisedResumeDelay+allowance.write:
		return fmt.Errorf("writes were served again %v after the failure, expected at most %v", b.resume, promisedResumeDelay)
	case b.write > promisedWriteDelay+allowance.write:
		return fmt.Errorf("a write took %v, expected at most %v", b.write, promisedWriteDelay)
	case b.read > maxUnblockedRead+allowance.read:
		return fmt.Errorf("a read took %v, expected at most %v", b.read, maxUnblockedRead)
	}
	return nil
}

// TestFrozenMemberBlocksNoReadAndDelaysNoWriteBeyondTheBound asserts the bounds of P3 and P4 on real processes.
func TestFrozenMemberBlocksNoReadAndDelaysNoWriteBeyondTheBound(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 3, ShardCount: 6})
	c.MustRunAdmin("snapshot", "settings", "--hold-timeout", holdTimeout.String())
	var timelyCount, countedCount int
	var violations []error
	canPass := true
	for deadline := time.Now().Add(maxTrialsDuration); countedCount < maxCountedTrialCount && time.Now().Before(deadline); {
		trial, isValid := c.runBarrierTrial()
		isCounted := isValid && trial.machineDelay.write <= maxMachineDelay
		t.Logf("valid: %t, counted: %t; %s, read %v (%v), write %v, resume %v, machine delay of a read %v and a write %v",
			isValid, isCounted, trial.state, trial.read, trial.readErr, trial.write, trial.resume, trial.machineDelay.read, trial.machineDelay.write)
		violation := trial.findViolation(trial.machineDelay)
		if !isCounted {
			// A late trial is longer, so it is more likely to meet a delay of the machine. That must not hide it.
			canPass = canPass && (!isValid || violation == nil)
			continue
		}
		countedCount++
		switch {
		case violation != nil:
			canPass, violations = false, append(violations, violation)
		case trial.findViolation(machineDelay{}) != nil:
			canPass = false
		case trial.write >= minStalledHold:
			timelyCount++
		}
		if len(violations) == lateTrialCount {
			t.Fatal(errors.Join(violations...))
		}
		if canPass && timelyCount == timelyTrialCount {
			return
		}
	}
	t.Skipf("no result: %d trials had a machine delay of at most %v, of which %d were timely; violations: %v", countedCount, maxMachineDelay, timelyCount, violations)
}

// requestProbe repeats one command on one key.
type requestProbe struct {
	key                     string
	isWrite, isOnFrozenNode bool
	maxLatency              time.Duration
	lastErr                 error
	// lastFaultTime is the end of the last request that has failed, or has exceeded promisedWriteDelay.
	lastFaultTime time.Time
}

// run returns after the first request that is started after stop has ended and has no fault, or once ctx has ended.
func (p *requestProbe) run(ctx, stop context.Context, client *redis.ClusterClient) {
	arguments := []any{"GET", p.key}
	if p.isWrite {
		arguments = []any{"SET", p.key, "probe"}
	}
	for isLast := false; !isLast && ctx.Err() == nil; time.Sleep(probeInterval) {
		startTime, hasEnded := time.Now(), stop.Err() != nil
		err := client.Do(context.WithoutCancel(ctx), arguments...).Err()
		latency := time.Since(startTime)
		p.maxLatency, isLast = max(p.maxLatency, latency), hasEnded
		hasFailed := err != nil && !errors.Is(err, redis.Nil)
		if hasFailed {
			p.lastErr = err
		}
		if hasFailed || latency > promisedWriteDelay {
			p.lastFaultTime, isLast = time.Now(), false
		}
	}
}

// runProbes runs probes during action, and then until each has had a request without a fault, for at most timeout.
func runProbes(ctx context.Context, client *redis.ClusterClient, probes []*requestProbe, timeout time.Duration, action func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stop, requestStop := context.WithCancel(ctx)
	defer requestStop()
	var workers sync.WaitGroup
	for _, probe := range probes {
		workers.Go(func() { probe.run(ctx, stop, client) })
	}
	action()
	requestStop()
	defer time.AfterFunc(timeout, cancel).Stop()
	workers.Wait()
}

// listProbes returns a read and a write of one key of each shard.
func listProbes(shards []devcluster.Shard, frozenID base.NodeID) (probes []*requestProbe) {
	for _, shard := range shards {
		key := "probe"
		for index := 0; base.FindShard(base.ComputeSlot([]byte(key)), len(shards)) != shard.ID; index++ {
			key = fmt.Sprint("probe:", index)
		}
		isOnFrozenNode := shard.Leader == frozenID
		probes = append(probes, &requestProbe{key: key, isOnFrozenNode: isOnFrozenNode}, &requestProbe{key: key, isOnFrozenNode: isOnFrozenNode, isWrite: true})
	}
	return probes
}

// runBarrierTrial is valid if requests succeeded before the barrier, the member was frozen inside it, and no leader has changed.
func (c testCluster) runBarrierTrial() (trial barrierTrial, isValid bool) {
	c.MustBecomeHealthy()
	members, shards := c.listMembers(), c.MustListShards()
	if len(members) == 0 {
		return trial, false
	}
	frozen, client := members[0], c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects, options.MaxRetries = 1, -1 })
	defer client.Close()
	c.SetFaultPoints(frozen, fault.Point{Name: snapshot.PointMemberAcquire, Action: fault.ActionFreeze, Duration: barrierFreezeDuration, TriggerLimit: 1})
	defer c.SetFaultPlan(frozen, fault.Plan{})

	// The first run opens the connections. The second measures whole requests without a barrier, with all the syncs that they need.
	baselineProbes, probes := listProbes(shards, frozen.ID()), listProbes(shards, frozen.ID())
	runProbes(c.t.Context(), client, listProbes(shards, frozen.ID()), baselineDuration, func() { time.Sleep(2 * probeInterval) })
	runProbes(c.t.Context(), client, baselineProbes, baselineDuration, func() { time.Sleep(baselineDuration) })

	var failureTime time.Time
	trial.machineDelay = c.measureMachineDelay(frozen, func() {
		runProbes(c.t.Context(), client, probes, promisedResumeDelay, func() {
			trial.state, failureTime = c.startSnapshot(1)().State, time.Now()
			time.Sleep(barrierFreezeDuration)
		})
	})
	for _, probe := range baselineProbes {
		if probe.lastErr != nil {
			return trial, false
		}
		trial.machineDelay.write = max(trial.machineDelay.write, probe.maxLatency)
	}
	for _, probe := range probes {
		if probe.isWrite && !probe.lastFaultTime.IsZero() {
			trial.resume = max(trial.resume, probe.lastFaultTime.Sub(failureTime))
		}
		if probe.isWrite && !probe.isOnFrozenNode {
			trial.write = max(trial.write, probe.maxLatency)
		} else if !probe.isOnFrozenNode {
			trial.read, trial.readErr = max(trial.read, probe.maxLatency), cmp.Or(trial.readErr, probe.lastErr)
		}
	}
	hasSameLeaders := slices.EqualFunc(shards, c.MustListShards(), func(before, after devcluster.Shard) bool { return before.Leader == after.Leader })
	isTriggered := c.waitUntilTriggered(frozen, snapshot.PointMemberAcquire, func() bool { return true })
	return trial, isTriggered && hasSameLeaders
}
