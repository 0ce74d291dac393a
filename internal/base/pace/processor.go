package pace

import (
	"sync"
	"sync/atomic"
	"time"
)

// Long computations run for sliceDuration and then all sleep for pauseDuration. Without that, each
// of the several goroutines that a write passes through would wait 10 ms or more for every one of
// them. runtime.Gosched is not enough: the scheduler polls the network only when nothing is runnable.
const (
	sliceDuration = 2 * time.Millisecond
	pauseDuration = time.Millisecond
	// stepsPerCheck exempts short loops, and spares most steps the reading of the clock.
	stepsPerCheck = 32
)

var (
	processStartTime = time.Now()
	sharerCount      atomic.Int32
	// sliceStartTime is a duration since processStartTime. It is in the future during a pause.
	sliceStartTime atomic.Int64
	longStepMutex  sync.Mutex
)

// ShareProcessors makes YieldProcessor pause in the whole process until stop is called. It is for
// a process that serves clients.
func ShareProcessors() (stop func()) {
	sharerCount.Add(1)
	return func() { sharerCount.Add(-1) }
}

// YieldProcessor is called in each step of a long computation, with the index of that step. It may
// sleep briefly, and does nothing outside ShareProcessors.
func YieldProcessor(stepIndex int) {
	if stepIndex%stepsPerCheck != stepsPerCheck-1 || sharerCount.Load() == 0 {
		return
	}
	now, startTime := time.Since(processStartTime), time.Duration(sliceStartTime.Load())
	if now >= startTime && now < startTime+sliceDuration {
		return
	}
	// Each goroutine that arrives extends the pause. Otherwise it would pass while the others finish their steps.
	startTime = now + pauseDuration
	sliceStartTime.Store(int64(startTime))
	for now < startTime {
		time.Sleep(startTime - now)
		now = time.Since(processStartTime)
		// The timer of an idle process is up to 1 ms late, which must not count toward the next slice.
		sliceStartTime.CompareAndSwap(int64(startTime), int64(now))
		startTime = time.Duration(sliceStartTime.Load())
	}
}

// RunLongStep runs step, which computes for milliseconds without a pause. Within ShareProcessors
// such steps run one at a time, with pauses between them. step must not call RunLongStep.
func RunLongStep(step func()) {
	if sharerCount.Load() > 0 {
		longStepMutex.Lock()
		defer longStepMutex.Unlock()
		YieldProcessor(stepsPerCheck - 1)
	}
	step()
}
