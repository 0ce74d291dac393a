package snapshot_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const (
	promisedWriteDelay, promisedResumeDelay = 100 * time.Millisecond, 2 * time.Second
	// barrierFreezeDuration exceeds promisedWriteDelay by far, and is too short to cause a failover.
	barrierFreezeDuration = 400 * time.Millisecond
	// holdTimeout is the longest one for which the bound is promised on any network.
	holdTimeout = 50 * time.Millisecond
	// A write that takes minStalledHold has met the barrier, and a read within maxUnblockedRead has not waited for it.
	minStalledHold, maxUnblockedRead = holdTimeout * 7 / 10, holdTimeout * 3 / 10
	probeInterval                    = 5 * time.Millisecond
	// The test passes after timelyTrialCount trials within all bounds. It fails after lateTrialCount that exceed one by more
	// than the machine has delayed its processes. Other trials count for neither, and it is skipped after maxTrialsDuration.
	timelyTrialCount, lateTrialCount = 3, 5
	maxTrialsDuration                = 40 * time.Second
)

// barrierTrial has the longest latencies while one member is frozen inside a barrier.
type barrierTrial struct {
	// read and write are those of the shards that other nodes lead.
	read, write time.Duration
	// resume is the time from the failure of the attempt until the last failed or late write to any shard has ended.
	resume     time.Duration
	starvation starvation
}

// starvation is the time for which the machine can have delayed a request. The reads end with the attempt.
type starvation struct{ read, write time.Duration }

// findViolation allows each latency to exceed its bound by allowance.
func (b barrierTrial) findViolation(allowance starvation) error {
	switch {
	case b.write > promisedWriteDelay+allowance.write:
		return fmt.Errorf("a write took %v, expected at most %v", b.write, promisedWriteDelay)
	case b.read > maxUnblockedRead+allowance.read:
		return fmt.Errorf("a read took %v, expected at most %v", b.read, maxUnblockedRead)
	case b.resume > promisedResumeDelay+allowance.write:
		return fmt.Errorf("writes were served again %v after the failure, expected at most %v", b.resume, promisedResumeDelay)
	}
	return nil
}

// TestFrozenMemberBlocksNoReadAndDelaysNoWriteBeyondTheBound asserts the bounds of P3 and P4 on real processes.
func TestFrozenMemberBlocksNoReadAndDelaysNoWriteBeyondTheBound(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 3, ShardCount: 6})
	c.MustRunAdmin("snapshot", "settings", "--hold-timeout", holdTimeout.String())
	var timelyCount int
	var violations []error
	for deadline := time.Now().Add(maxTrialsDuration); timelyCount < timelyTrialCount; {
		if time.Now().After(deadline) {
			t.Skipf("the machine is too busy for a result: %d timely trials and the violations %v", timelyCount, violations)
		}
		trial, isValid := c.runBarrierTrial()
		t.Logf("valid: %t; read %v, write %v, resume %v, starvation %v", isValid, trial.read, trial.write, trial.resume, trial.starvation)
		switch violation := trial.findViolation(trial.starvation); {
		case !isValid:
		case violation != nil:
			if violations = append(violations, violation); len(violations) == lateTrialCount {
				t.Fatal(errors.Join(violations...))
			}
		case trial.findViolation(starvation{}) == nil && trial.write >= minStalledHold:
			timelyCount++
		}
	}
}

// requestProbe repeats one command on one key.
type requestProbe struct {
	key                     string
	isWrite, isOnFrozenNode bool
	maxLatency              time.Duration
	// lastFaultTime is the end of the last request that has failed, or has exceeded promisedWriteDelay.
	lastFaultTime time.Time
}

// run returns after the first request that is started after ctx has ended and has no fault, or at deadline.
func (p *requestProbe) run(ctx context.Context, client *redis.ClusterClient, deadline time.Time) {
	arguments := []any{"GET", p.key}
	if p.isWrite {
		arguments = []any{"SET", p.key, "probe"}
	}
	for isLast := false; !isLast && time.Now().Before(deadline); time.Sleep(probeInterval) {
		startTime, hasEnded := time.Now(), ctx.Err() != nil
		err := client.Do(context.WithoutCancel(ctx), arguments...).Err()
		latency := time.Since(startTime)
		p.maxLatency, isLast = max(p.maxLatency, latency), hasEnded
		if err != nil && !errors.Is(err, redis.Nil) || latency > promisedWriteDelay {
			p.lastFaultTime, isLast = time.Now(), false
		}
	}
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

// runBarrierTrial is valid if the member was frozen inside the barrier, the attempt has failed, and no leader has changed.
func (c testCluster) runBarrierTrial() (trial barrierTrial, isValid bool) {
	c.MustBecomeHealthy()
	members, shards := c.listMembers(), c.MustListShards()
	if len(members) == 0 {
		return trial, false
	}
	frozen, client := members[0], c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects, options.MaxRetries = 1, -1 })
	defer client.Close()
	probes := listProbes(shards, frozen.ID())
	clustertest.WaitUntil(c.t, func() error { return client.Set(c.t.Context(), probes[0].key, "probe", 0).Err() })
	c.SetFaultPoints(frozen, fault.Point{Name: snapshot.PointMemberAcquire, Action: fault.ActionFreeze, Duration: barrierFreezeDuration, TriggerLimit: 1})
	defer c.SetFaultPlan(frozen, fault.Plan{})

	initialRunDelays, deadline := c.readRunDelays(frozen), time.Now().Add(3*promisedResumeDelay)
	// Each stop function waits for its probes, and returns the starvation since the start.
	startProbes := func(isSelected func(*requestProbe) bool, controlPath string) (stop func() time.Duration) {
		ctx, cancel := context.WithCancel(c.t.Context())
		controlCtx, cancelControl := context.WithCancel(c.t.Context())
		controlDelay := make(chan time.Duration, 1)
		go func() { controlDelay <- measureControlDelay(controlCtx, c.t, controlPath) }()
		var workers sync.WaitGroup
		for _, probe := range probes {
			if isSelected(probe) {
				workers.Go(func() { probe.run(ctx, client, deadline) })
			}
		}
		return func() time.Duration {
			cancel()
			workers.Wait()
			cancelControl()
			return <-controlDelay + c.readRunDelays(frozen).sumIncreases(initialRunDelays)
		}
	}
	stopReads := startProbes(func(p *requestProbe) bool { return !p.isWrite && !p.isOnFrozenNode }, os.DevNull)
	stopWrites := startProbes(func(p *requestProbe) bool { return p.isWrite }, filepath.Join(c.t.TempDir(), "control"))
	outcome := c.startSnapshot(1)()
	failureTime := time.Now()
	trial.starvation.read = stopReads()
	time.Sleep(barrierFreezeDuration)
	trial.starvation.write = stopWrites()

	for _, probe := range probes {
		if probe.isWrite && !probe.lastFaultTime.IsZero() {
			trial.resume = max(trial.resume, probe.lastFaultTime.Sub(failureTime))
		}
		if probe.isWrite && !probe.isOnFrozenNode {
			trial.write = max(trial.write, probe.maxLatency)
		} else if !probe.isOnFrozenNode {
			trial.read = max(trial.read, probe.maxLatency)
		}
	}
	hasSameLeaders := slices.EqualFunc(shards, c.MustListShards(), func(before, after devcluster.Shard) bool { return before.Leader == after.Leader })
	isTriggered := c.waitUntilTriggered(frozen, snapshot.PointMemberAcquire, func() bool { return true })
	return trial, isTriggered && hasSameLeaders && outcome.State == catalog.StateFailed
}

// runDelays has the time that each thread has spent waiting for a processor, by process id and by the path of its statistics.
type runDelays map[int]map[string]time.Duration

// readRunDelays covers the test, and the servers other than frozen.
func (c testCluster) readRunDelays(frozen *devcluster.Node) runDelays {
	delays := runDelays{os.Getpid(): {}}
	for _, node := range c.Nodes() {
		if node != frozen {
			delays[node.ProcessID()] = map[string]time.Duration{}
		}
	}
	for processID, threadDelays := range delays {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID))
		for _, path := range paths {
			var runTime, runDelay time.Duration
			if contents, err := os.ReadFile(path); err == nil { // The thread may have ended.
				_, err = fmt.Sscan(string(contents), &runTime, &runDelay)
				c.Must(err)
				threadDelays[path] = runDelay
			}
		}
	}
	return delays
}

// sumIncreases adds up the most delayed thread of each process since earlier, because a request passes all processes.
func (d runDelays) sumIncreases(earlier runDelays) (total time.Duration) {
	for processID, threadDelays := range d {
		var maxIncrease time.Duration
		for path, delay := range threadDelays {
			maxIncrease = max(maxIncrease, delay-earlier[processID][path])
		}
		total += maxIncrease
	}
	return total
}

// measureControlDelay returns the longest time that a timer and a synced write to path took without a server, until ctx ends.
// That shows what the scheduler does not count: a slow disk, a throttled control group, or a paused virtual machine.
func measureControlDelay(ctx context.Context, t *testing.T, path string) (maxDelay time.Duration) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer file.Close()
	for ctx.Err() == nil {
		startTime := time.Now()
		time.Sleep(probeInterval)
		if _, err := file.WriteString("control"); err != nil {
			t.Error(err)
		}
		maxDelay = max(maxDelay, time.Since(startTime)-probeInterval)
	}
	return maxDelay
}
