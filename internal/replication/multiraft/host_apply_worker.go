package multiraft

import (
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/storage"
)

// unreservedBatchBytes of each batch need no reservation, which spares small batches a lock.
const unreservedBatchBytes = 32 << 10

// applyWorker executes one replica's tasks outside the gate, where it may read the disk, and commits
// inside it. It is the storage.Writer of the state machine, and reserves memory before each write.
type applyWorker struct {
	*storage.Batch
	pool   *applyPool
	hosted *hostedReplica

	startTime                               time.Time
	writtenBytes, replyBytes, reservedBytes int64
	hasOverdraft                            bool
}

// Set implements storage.Writer.
func (w *applyWorker) Set(key, value []byte) {
	w.reserve(len(key) + len(value))
	w.Batch.Set(key, value)
}

// Delete implements storage.Writer.
func (w *applyWorker) Delete(key []byte) {
	w.reserve(len(key))
	w.Batch.Delete(key)
}

// reserve waits but never fails, because a committed entry must be applied. An entry cannot be split,
// so workers that each hold a part of the account would deadlock; one at a time overdraws instead.
func (w *applyWorker) reserve(byteCount int) {
	w.writtenBytes += int64(byteCount) + entryOverheadBytes
	if w.writtenBytes <= w.reservedBytes+unreservedBatchBytes {
		return
	}
	account, missingBytes := w.pool.host.config.ApplyMemory, w.writtenBytes-w.reservedBytes
	if w.hasOverdraft || !account.TryReserveBytes(missingBytes) {
		if !w.hasOverdraft {
			w.pool.BeginRead() // Another worker serves the other groups meanwhile.
			w.pool.overdraft.Lock()
			w.pool.EndRead()
		}
		w.hasOverdraft = true
		account.ChargeBytes(missingBytes)
	}
	w.reservedBytes = w.writtenBytes
}

func (w *applyWorker) beginBatch() {
	w.Batch = w.hosted.storage.NewBatch()
	w.ReadObserver, w.startTime = w.pool, time.Now()
}

func (w *applyWorker) endBatch() {
	if w.reservedBytes > 0 {
		w.pool.host.config.ApplyMemory.ReleaseBytes(w.reservedBytes)
	}
	if w.hasOverdraft {
		w.pool.overdraft.Unlock()
	}
	*w = applyWorker{pool: w.pool, hosted: w.hosted}
}

// applyTasks returns an error only if the node must stop.
func (w *applyWorker) applyTasks(hosted *hostedReplica, tasks []*ApplyTask) (err error) {
	host := w.pool.host
	if !hosted.isHalted {
		w.hosted = hosted
		err = w.executeTasks(tasks)
		w.endBatch()
	}
	if errors.Is(err, base.ErrCorrupt) {
		host.logDamage(hosted.group, err)
		hosted.isHalted, err = true, nil
		hosted.appliedTerm.Store(0)
		host.replicas.changes.Notify()
		host.run(func(core *Core) { core.ReportDamage(hosted.group, true) })
	}
	for _, task := range tasks {
		if task.release() {
			syncutil.Wake(host.proposals.signal)
		}
	}
	return err
}

func (w *applyWorker) executeTasks(tasks []*ApplyTask) error {
	w.beginBatch()
	for index, task := range tasks {
		if fault.IsEnabled && task.locations != nil && task.Group != base.SystemGroup {
			if err := fault.Inject("multiraft.replay"); err != nil {
				return fmt.Errorf("%w: %w", base.ErrCorrupt, err)
			}
		}
		if err := task.Load(w.pool.host.log.ReadAt); err != nil {
			return err
		}
		if task.locations != nil && w.pool.host.config.Engine.IsPrefetchUseful() {
			w.hosted.prefetchCommands(task)
		}
		for task.executedCount < len(task.entries) {
			if w.writtenBytes+w.replyBytes >= 2*maxApplyBatchBytes {
				if err := w.commit(tasks[:index+min(task.executedCount, 1)]); err != nil {
					return err
				}
				w.beginBatch()
			}
			w.EntryIndex = task.entries[task.executedCount].index
			replyBytes, err := task.executeEntry(w.hosted.machine, w)
			if err != nil {
				return err
			}
			w.replyBytes += int64(replyBytes)
		}
	}
	return w.commit(tasks)
}

// commit makes the executed entries of tasks visible, and acknowledges them.
func (w *applyWorker) commit(tasks []*ApplyTask) error {
	hosted, applied := w.hosted, tasks[len(tasks)-1].getExecuted()
	w.RecordReplayCost(time.Since(w.startTime))
	w.pool.gate.enter()
	err := w.Commit(applied)
	w.pool.gate.exit()
	w.endBatch()
	if err != nil {
		return err
	}
	hosted.machine.Publish()
	if hosted.appliedTerm.Load() != applied.Term {
		hosted.appliedTerm.Store(applied.Term)
		w.pool.host.replicas.changes.Notify()
	}
	for _, task := range tasks {
		task.completeExecuted()
	}
	return nil
}
