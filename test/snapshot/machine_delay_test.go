package snapshot_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

const (
	// syncsPerWrite covers a sync that is already running, and those of the leader and a follower.
	syncsPerWrite = 3
	// runDelayInterval is the time over which run delays are added up. It is about as long as a write that waits for a barrier.
	runDelayInterval = holdTimeout
)

// machineDelay is the time for which the machine can have delayed a request.
type machineDelay struct{ read, write time.Duration }

// measureMachineDelay returns the longest delays of the scheduler, a timer and the disk during action.
func (c testCluster) measureMachineDelay(frozen *devcluster.Node, action func()) machineDelay {
	previous, controlPath := c.readRunDelays(frozen), filepath.Join(c.t.TempDir(), "control")
	if previous.sumIncreases(nil) == 0 {
		c.t.Skip("the kernel reports no run delays in /proc/PID/task/TID/schedstat")
	}
	var runDelay, timerDelay, syncDelay time.Duration
	var monitors sync.WaitGroup
	defer monitors.Wait() // action can end the test.
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	monitors.Go(func() { timerDelay = measureControlDelay(ctx, c.t, os.DevNull) })
	monitors.Go(func() { syncDelay = measureControlDelay(ctx, c.t, controlPath) })
	monitors.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(runDelayInterval)
			current := c.readRunDelays(frozen)
			runDelay, previous = max(runDelay, current.sumIncreases(previous)), current
		}
	})
	action()
	cancel()
	monitors.Wait()
	return machineDelay{read: runDelay + timerDelay, write: runDelay + max(timerDelay, syncsPerWrite*syncDelay)}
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
			contents, _ := os.ReadFile(path) // The thread may have ended.
			if _, err := fmt.Sscan(string(contents), &runTime, &runDelay); err == nil {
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
