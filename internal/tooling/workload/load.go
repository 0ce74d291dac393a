package workload

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	// ratePerPacer is the most operations per second that one goroutine schedules.
	ratePerPacer = 150_000
	// pacerBatchSize limits the operations that a pacer queues before it flushes them.
	pacerBatchSize = 512
	maxPacerSleep  = 20 * time.Millisecond
	// The open loop waits at either limit. Latency still counts from the intended send time.
	maxOutstandingCount = 1 << 18
	maxOutstandingBytes = 256 << 20
	// minSetupTimeout lets an overloaded cluster finish its backlog before the checks give up.
	minSetupTimeout = 2 * time.Minute
	// setupConcurrency is divided between the instances for writes, and applies to each for reads.
	setupConcurrency = 4096
)

var errNotSent = errors.New("timeout before the first send: the load exceeds what the cluster or this generator sustains")

// startLoad starts the configured load at startTime. The returned function waits until the load
// has reached r.stopTime and every operation has ended.
func (r *runner) startLoad(startTime time.Duration) (wait func()) {
	var loops sync.WaitGroup
	r.stopTime.Store(math.MaxInt64)
	if rate := r.config.getOperationRate() / float64(r.group.size); rate > 0 {
		pacerCount := int(math.Ceil(rate / ratePerPacer))
		interval := float64(time.Second) * float64(pacerCount) / rate
		for pacer := range pacerCount {
			// The pacers of all instances interleave evenly.
			phase := float64(pacer*r.group.size+r.group.index) / float64(pacerCount*r.group.size)
			loops.Go(func() { r.runOpenLoop(startTime+time.Duration(phase*interval), interval, pacerCount) })
		}
	} else {
		loops.Go(func() {
			r.runClosedLoop(r.config.Concurrency, func(t *task) bool {
				now := r.getTime()
				return r.isBeforeStop(now) && t.prepareLoad(now)
			})
		})
	}
	for chain := range uint32(r.config.ChainCount) {
		loops.Go(func() { r.runChain(r.keyspace.keyCount + chain*chainLength) })
	}
	return loops.Wait
}

func (r *runner) isBeforeStop(instant time.Duration) bool { return int64(instant) < r.stopTime.Load() }

// limitOutstanding lowers count so that the requests fit in maxOutstandingBytes.
func (r *runner) limitOutstanding(count int) int {
	for _, size := range r.config.ValueSizes {
		count = min(count, maxOutstandingBytes/size.Bytes)
	}
	return count
}

// runOpenLoop sends an operation every interval nanoseconds, whether or not earlier ones have ended.
func (r *runner) runOpenLoop(startTime time.Duration, interval float64, pacerCount int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	limit := max(r.limitOutstanding(maxOutstandingCount)/pacerCount, 1)
	idleTasks := make(chan *task, limit)
	releaseTask := func(_ *clusterclient.Batch, t *task) { idleTasks <- t }
	var batch clusterclient.Batch
	var now time.Duration
	taskCount, batchSize, affinity := 0, 0, uint32(0)
	for index := 0.0; ; index++ {
		intendedTime := startTime + time.Duration(index*interval)
		if intendedTime > now || batchSize >= pacerBatchSize {
			batch.Flush()
			batchSize, affinity = 0, affinity+1
			for now = r.getTime(); intendedTime > now && r.isBeforeStop(now); now = r.getTime() {
				SleepPrecisely(max(min(intendedTime-now, maxPacerSleep), r.config.BatchInterval))
			}
		}
		if !r.isBeforeStop(intendedTime) {
			break
		}
		if len(idleTasks) == 0 && taskCount < limit {
			idleTasks <- newTask(r, releaseTask)
			taskCount++
		} else if len(idleTasks) == 0 {
			batch.Flush()
		}
		t := <-idleTasks
		switch {
		case !t.prepareLoad(intendedTime):
			idleTasks <- t
		case t.operation.SendTime > intendedTime+r.config.Timeout:
			t.request.IsAmbiguous, t.request.RetryCount = false, 0
			t.finish(&batch, resp.Reply{}, errNotSent)
		default:
			t.request.Affinity = affinity
			r.target.Send(&batch, &t.request)
			batchSize++
		}
	}
	batch.Flush()
	for range taskCount {
		<-idleTasks
	}
}

// SleepPrecisely blocks the thread. time.Sleep rounds up to 1 ms in a process that is otherwise
// idle, which would be counted as latency.
func SleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimeval(duration.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // the caller repeats an interrupted sleep
}

// runClosedLoop keeps concurrency operations outstanding, until prepare has returned false as
// many times. prepare is called concurrently.
func (r *runner) runClosedLoop(concurrency int, prepare func(*task) bool) {
	var tasks sync.WaitGroup
	sendNext := func(batch *clusterclient.Batch, t *task) {
		if r.ctx.Err() == nil && prepare(t) {
			r.target.Send(batch, &t.request)
		} else {
			tasks.Done()
		}
	}
	var batch clusterclient.Batch
	for index := range concurrency {
		tasks.Add(1)
		t := newTask(r, sendNext)
		t.request.Affinity = uint32(index)
		sendNext(&batch, t)
	}
	batch.Flush()
	tasks.Wait()
}

// runChain writes keys on different shards, each as soon as the one before it is acknowledged. A
// snapshot that is not one instant is likely to hold a link of the chain without its predecessor.
func (r *runner) runChain(firstKey uint32) {
	link := uint32(0)
	r.runClosedLoop(1, func(t *task) bool {
		now := r.getTime()
		if !r.isBeforeStop(now) || !t.begin(now, ClassChain) {
			return false
		}
		t.prepareSet(firstKey + link%chainLength)
		link++
		return true
	})
}

// runSetupSteps performs the steps 0 to stepCount-1, which must all succeed or be rejected by a guard.
func (r *runner) runSetupSteps(description string, stepCount int, prepare func(t *task, step int)) error {
	return r.runSteps(description, stepCount, max(setupConcurrency/r.group.size, 256), prepare)
}

func (r *runner) runSteps(description string, stepCount, concurrency int, prepare func(t *task, step int)) error {
	var nextStep atomic.Int64
	var hasFailed atomic.Bool
	r.runClosedLoop(r.limitOutstanding(concurrency), func(t *task) bool {
		if t.operation != nil && t.operation.Outcome == history.OutcomeFailed {
			hasFailed.Store(true)
		}
		step := int(nextStep.Add(1) - 1)
		if hasFailed.Load() || step >= stepCount || !t.begin(r.getTime(), ClassSetup) {
			return false
		}
		t.request.Deadline = time.Now().Add(max(r.config.Timeout, minSetupTimeout))
		if step%4096 == 0 {
			r.reportProgress("%s: %d of %d", description, step, stepCount)
		}
		prepare(t, step)
		return true
	})
	if hasFailed.Load() {
		return fmt.Errorf("%s: %s", description, *r.lastError.Load())
	}
	return r.ctx.Err()
}
