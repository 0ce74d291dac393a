package simulator

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// task is a coroutine of a process. Tasks run production code that blocks, one at a time and in the
// order of their creation, so a seed still determines the run.
type task struct {
	resume func() (isReady func() bool, isAlive bool)
	stop   func()
	yield  func(isReady func() bool) bool
	// isReady is the condition that the task waits for.
	isReady func() bool
	isEnded bool
}

// taskStopped is the panic value that unwinds a blocked task at the end of a run.
type taskStopped struct{}

// Go implements restore.Scheduler. It must be called inside the process.
func (p *process) Go(run func()) {
	t := &task{isReady: func() bool { return true }}
	t.resume, t.stop = iter.Pull(func(yield func(func() bool) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (taskStopped{}) {
				p.simulation.fail(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
			}
		}()
		t.yield = yield
		run()
	})
	p.tasks = append(p.tasks, t)
}

// runTasks resumes each task whose condition holds, and reports whether there was one.
func (p *process) runTasks() (hasRun bool) {
	for index := 0; index < len(p.tasks); index++ {
		if t := p.tasks[index]; t.isReady() {
			var isAlive bool
			p.runningTask = t
			t.isReady, isAlive = t.resume()
			t.isEnded, hasRun = !isAlive, true
		}
	}
	if hasRun {
		p.tasks = slices.DeleteFunc(p.tasks, func(t *task) bool { return t.isEnded })
	}
	return hasRun
}

func (p *process) stopTasks() {
	for index := 0; index < len(p.tasks); index++ {
		p.runningTask = p.tasks[index]
		p.runningTask.stop()
	}
	p.tasks = nil
}

// waitUntil blocks the running task until condition holds or ctx ends. condition is evaluated after
// each input of the process, and never again once it has held.
func (p *process) waitUntil(ctx context.Context, condition func() bool) error {
	isMet := false
	isReady := func() bool {
		isMet = condition()
		return isMet || ctx.Err() != nil
	}
	if !isReady() && !p.runningTask.yield(isReady) {
		panic(taskStopped{})
	}
	if isMet {
		return nil
	}
	return ctx.Err()
}

// Wait implements restore.Scheduler.
func (p *process) Wait(ctx context.Context, signals ...<-chan struct{}) error {
	return p.waitUntil(ctx, func() bool { return slices.ContainsFunc(signals, tryReceive) })
}

func tryReceive(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// WithTimeout implements restore.Scheduler.
func (p *process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	p.simulation.schedule(timeout, func() {
		if ctx.Err() == nil {
			p.run(cancel)
		}
	})
	return ctx, cancel
}

func (p *process) sleep(ctx context.Context, duration time.Duration) error {
	isElapsed := false
	p.schedule(duration, func() { isElapsed = true })
	return p.waitUntil(ctx, func() bool { return isElapsed })
}

// waitForRepository blocks the running task for the duration of one call of the repository.
func (p *process) waitForRepository(ctx context.Context) (err error) {
	isDone := false
	p.simulation.useRepository(p, func(callErr error) { isDone, err = true, callErr })
	if waitErr := p.waitUntil(ctx, func() bool { return isDone }); waitErr != nil {
		return waitErr
	}
	return err
}
