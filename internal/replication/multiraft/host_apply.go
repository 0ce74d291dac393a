package multiraft

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// Waking a worker costs more than applying a few small entries, so another one starts only when
// the running ones have this much work queued each, or have left work waiting or taken none for this long.
const (
	bytesPerApplyWorker = 32 << 10
	maxApplyDelay       = 200 * time.Microsecond
	// maxApplyBatchBytes bounds the entries of one turn of a group, and the writes and replies after
	// which a batch is committed. So it also bounds the wait for the gate to close.
	maxApplyBatchBytes = 256 << 10
	// Nobody waits for a follower's entries, so they collect up to these limits and share a wake-up.
	maxDeferredBytes = 16 << 10
	maxDeferral      = 20 * time.Millisecond
	// maxReadingWorkerCount bounds the workers that are replaced while they wait for the disk.
	maxReadingWorkerCount = 128
)

// getApplyWorkerCount returns the number of workers that run at once, without those that wait for the disk.
func getApplyWorkerCount() int { return min(max(runtime.GOMAXPROCS(0), 4), 16) }

// applyQueue is a replica's state in its applyPool, guarded by the pool's mutex.
type applyQueue struct {
	tasks []*ApplyTask
	// isScheduled is set while the replica is in the ready or the background list, or being applied.
	isScheduled bool
	// isInBackground is set while the replica is in the background list.
	isInBackground bool
	readyTime      time.Time
	idleWaiters    []chan struct{}
}

// applyPool applies committed entries. Groups run in parallel, and each group's tasks in order.
type applyPool struct {
	host        *Host
	gate        *gate
	workerCount int
	wakeups     chan struct{}
	// overdraft is held by the one worker whose batch may exceed Config.ApplyMemory.
	overdraft sync.Mutex

	mutex      sync.Mutex
	ready      []*hostedReplica
	readyBytes int64
	// background holds the scheduled replicas for which no proposer waits. Those in ready overtake
	// them for up to maxDeferral.
	background []*hostedReplica
	// deferred replicas have had tasks since deferralTime, but are not scheduled yet. They may repeat.
	deferred      []*hostedReplica
	deferredBytes int64
	deferralTime  time.Duration
	// turnTime is when a worker was last woken or began a group's turn.
	turnTime    time.Time
	activeCount int
	// readingCount workers wait for the disk, and are not in activeCount. addedCount workers were
	// started to replace such ones.
	readingCount, addedCount int
}

func newApplyPool(host *Host, gate *gate, workerCount int) *applyPool {
	return &applyPool{host: host, gate: gate, workerCount: workerCount, wakeups: make(chan struct{}, workerCount+maxReadingWorkerCount)}
}

func (p *applyPool) start() {
	for range p.workerCount {
		p.host.background.Go(p.runWorker)
	}
}

// add queues task. No worker is woken until dispatch.
func (p *applyPool) add(hosted *hostedReplica, task *ApplyTask, isAwaited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hosted.tasks = append(hosted.tasks, task)
	p.readyBytes += task.byteCount
	if isAwaited && hosted.isInBackground {
		hosted.isScheduled, hosted.isInBackground = false, false
		p.background = slices.DeleteFunc(p.background, func(other *hostedReplica) bool { return other == hosted })
	}
	if isAwaited || hosted.isScheduled {
		p.scheduleLocked(hosted)
	} else {
		p.deferred, p.deferredBytes = append(p.deferred, hosted), p.deferredBytes+task.byteCount
	}
}

func (p *applyPool) scheduleLocked(hosted *hostedReplica) {
	if !hosted.isScheduled && len(hosted.tasks) > 0 {
		hosted.isScheduled, hosted.readyTime = true, time.Now()
		p.ready = append(p.ready, hosted)
	}
}

func (p *applyPool) dispatch(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.deferredBytes >= maxDeferredBytes || now-p.deferralTime >= maxDeferral {
		for _, hosted := range p.deferred {
			if !hosted.isScheduled && len(hosted.tasks) > 0 {
				hosted.isScheduled, hosted.isInBackground, hosted.readyTime = true, true, p.host.startTime.Add(now)
				p.background = append(p.background, hosted)
			}
		}
		clear(p.deferred)
		p.deferred, p.deferredBytes, p.deferralTime = p.deferred[:0], 0, now
	}
	p.dispatchLocked()
}

func (p *applyPool) dispatchLocked() {
	if len(p.ready)+len(p.background) == 0 || p.activeCount >= p.workerCount || p.activeCount+p.readingCount == p.workerCount+p.addedCount {
		return
	}
	now := time.Now()
	isOverdue := len(p.ready) > 0 && now.Sub(p.ready[0].readyTime) > time.Duration(p.activeCount)*maxApplyDelay
	if p.activeCount == 0 || isOverdue || p.readyBytes-p.deferredBytes >= int64(p.activeCount)*bytesPerApplyWorker || now.Sub(p.turnTime) > maxApplyDelay {
		p.turnTime = now
		p.activeCount++
		p.wakeups <- struct{}{}
	}
}

// BeginRead implements storage.ReadObserver. Another worker takes over, so that a read from disk
// delays only its own group.
func (p *applyPool) BeginRead() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount--
	p.readingCount++
	if p.addedCount < min(p.readingCount, maxReadingWorkerCount) {
		p.addedCount++
		p.host.background.Go(p.runWorker)
	}
	p.dispatchLocked()
}

// EndRead implements storage.ReadObserver.
func (p *applyPool) EndRead() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount++
	p.readingCount--
}

func (p *applyPool) runWorker() {
	var tasks []*ApplyTask
	worker := applyWorker{pool: p}
	for {
		select {
		case <-p.wakeups:
		case <-p.host.lifetime.Done():
			return
		}
		var hosted *hostedReplica
		for {
			hosted, tasks = p.takeNext(hosted, tasks[:0])
			if hosted == nil {
				break
			}
			if err := worker.applyTasks(hosted, tasks); err != nil {
				p.host.fail(err)
				return
			}
			clear(tasks)
		}
	}
}

// takeNext releases finished, and returns the next replica with its tasks appended to tasks.
func (p *applyPool) takeNext(finished *hostedReplica, tasks []*ApplyTask) (*hostedReplica, []*ApplyTask) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if finished != nil && len(finished.tasks) > 0 {
		finished.readyTime = time.Now()
		p.ready = append(p.ready, finished)
	} else if finished != nil {
		for _, waiter := range finished.idleWaiters {
			close(waiter)
		}
		finished.isScheduled, finished.idleWaiters = false, nil
	}
	if len(p.ready)+len(p.background) == 0 || p.activeCount > p.workerCount || p.host.lifetime.Err() != nil {
		p.activeCount--
		return nil, tasks
	}
	p.turnTime = time.Now()
	list := &p.ready
	if len(p.ready) == 0 || len(p.background) > 0 && p.ready[0].readyTime.Sub(p.background[0].readyTime) > maxDeferral {
		list = &p.background
	}
	hosted := (*list)[0]
	*list, hosted.isInBackground = (*list)[1:], false
	for byteCount := int64(0); len(tasks) < len(hosted.tasks) && byteCount < maxApplyBatchBytes; {
		task := hosted.tasks[len(tasks)]
		tasks, byteCount = append(tasks, task), byteCount+task.byteCount
		p.readyBytes -= task.byteCount
	}
	remainingCount := copy(hosted.tasks, hosted.tasks[len(tasks):])
	clear(hosted.tasks[remainingCount:])
	hosted.tasks = hosted.tasks[:remainingCount]
	p.dispatchLocked()
	return hosted, tasks
}

// waitUntilIdle returns once all queued tasks of hosted are applied.
func (p *applyPool) waitUntilIdle(hosted *hostedReplica) error {
	idle := make(chan struct{})
	p.mutex.Lock()
	p.scheduleLocked(hosted)
	p.dispatchLocked()
	if hosted.isScheduled {
		hosted.idleWaiters = append(hosted.idleWaiters, idle)
	} else {
		close(idle)
	}
	p.mutex.Unlock()
	select {
	case <-idle:
		return nil
	case <-p.host.lifetime.Done():
		return ErrStopped
	}
}
