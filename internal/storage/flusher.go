package storage

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	maxMemtableBudgetBytes = 4 << 30
	// A flush step writes a sixteenth of the budget, within these bounds. It always takes whole groups.
	minStepBytes        = 256 << 10
	maxStepBytes        = 16 << 20
	maxFlushWriterCount = 4
	borrowedDivisor     = 2
	// Groups that cannot be flushed take commits until they have 1/blockedDivisor of the budget.
	blockedDivisor = 4
	// Background flushes write the discarded ranges of a group at most every minDiscardInterval. They empty its row
	// cache, and Pebble counts a block in each lower level as freed by each of them, and compacts for that.
	minDiscardInterval = 5 * time.Minute
	retryDelay         = time.Second
	// compactionPollInterval is used only while flushes wait for compactions.
	compactionPollInterval = 20 * time.Millisecond
)

// flusher keeps the memtables within their budget. It sweeps over the groups in keyspace order and
// flushes a few at a time. Memory is thus freed in small steps, the disk sees steady traffic instead
// of a burst, and one sweep adds one sublevel to Pebble's level 0.
type flusher struct {
	engine *Engine
	// Flushing starts at startBytes, which is random so that nodes under equal load start at
	// different times. NewBatch blocks at budgetBytes.
	startBytes, budgetBytes, stepBytes int64
	usedBytes                          atomic.Int64
	// blockedBytes is the part of usedBytes in groups whose flush is blocked by damage.
	blockedBytes atomic.Int64
	// isSweepRequested is true from RequestFlush until the end of its sweep.
	isSweepRequested atomic.Bool
	wakeups          chan struct{}
	// cursor is the keyspace at which the next step starts. Only run uses it.
	cursor keyspace
	// discardTimes has the time from which the discarded ranges of a keyspace may be written again. ingestMutex guards it.
	discardTimes map[keyspace]time.Time

	memoryMutex sync.Mutex
	memoryFreed sync.Cond
}

func (f *flusher) initialize(engine *Engine, budgetBytes int64) {
	f.engine, f.budgetBytes = engine, min(budgetBytes, maxMemtableBudgetBytes)
	f.startBytes = int64(float64(f.budgetBytes) * (0.6 + 0.15*rand.Float64()))
	f.stepBytes = min(max(f.budgetBytes/16, minStepBytes), maxStepBytes)
	f.wakeups, f.discardTimes = make(chan struct{}, 1), map[keyspace]time.Time{}
	f.memoryFreed.L = &f.memoryMutex
}

// getChargedBytes returns the memory of the memtables. It includes what pins retain and what work on large values
// takes, as far as the caches cannot make up for it, and the memtables that cannot be flushed. That part is bounded,
// so that no writer waits for a pin to end or for a repair.
func (f *flusher) getChargedBytes() int64 {
	rows := &f.engine.rows
	borrowedBytes := max(rows.retainedBytes.Load()-rows.budgetBytes, 0) + f.engine.largeValues.uncoveredBytes.Load()
	return f.getFlushableBytes() + min(borrowedBytes+f.blockedBytes.Load(), f.budgetBytes/borrowedDivisor)
}

// getFlushableBytes returns the size of the memtables that a flush can free.
func (f *flusher) getFlushableBytes() int64 { return f.usedBytes.Load() - f.blockedBytes.Load() }

// exceedsDiskShare reports whether the memtables must be flushed early, so that they do not make the disk nearly full.
func (f *flusher) exceedsDiskShare() bool {
	space := f.engine.GetDiskSpace()
	return space.TotalBytes > 0 && f.getFlushableBytes() > max(space.FreeBytes, space.ReserveBytes)/4
}

// reserve accounts for byteCount more bytes of memtables.
func (f *flusher) reserve(byteCount int64) {
	if byteCount == 0 {
		return
	}
	memtableBytesGauge.Add(float64(byteCount))
	if usedBytes := f.usedBytes.Add(byteCount); usedBytes/sortIntervalBytes != (usedBytes-byteCount)/sortIntervalBytes {
		syncutil.Wake(f.engine.sortWakeups)
		if f.exceedsDiskShare() {
			f.engine.RequestFlush()
		}
	}
	if f.getChargedBytes() >= f.startBytes {
		syncutil.Wake(f.wakeups)
	}
}

// release accounts for byteCount fewer bytes of memtables, and wakes waitForMemory.
func (f *flusher) release(byteCount int64) {
	memtableBytesGauge.Sub(float64(byteCount))
	f.usedBytes.Add(-byteCount)
	f.memoryMutex.Lock()
	defer f.memoryMutex.Unlock()
	f.memoryFreed.Broadcast()
}

// waitForMemory blocks until the memtables are within the budget, or the engine has stopped.
func (f *flusher) waitForMemory() {
	if f.getChargedBytes() < f.budgetBytes {
		return
	}
	start := time.Now()
	f.memoryMutex.Lock()
	defer f.memoryMutex.Unlock()
	for f.getChargedBytes() >= f.budgetBytes && f.engine.lifetime.Err() == nil {
		syncutil.Wake(f.wakeups) // The borrowed bytes can grow without a commit.
		f.memoryFreed.Wait()
	}
	stallSecondsCounter.Add(time.Since(start).Seconds())
}

// getUrgency rises from 0 at startBytes to 1 well before writers block.
func (f *flusher) getUrgency() float64 {
	if f.engine.ingestWaiterCount.Load() > 0 || f.exceedsDiskShare() {
		return 1
	}
	return float64(f.getChargedBytes()-f.startBytes) / (0.9*float64(f.budgetBytes) - float64(f.startBytes))
}

// countWriters returns the parallelism of the next step. One goroutine flushes about 600,000 keys a second.
func (f *flusher) countWriters() int {
	limit := max(min(runtime.GOMAXPROCS(0)/2, maxFlushWriterCount), 1)
	return 1 + int(min(max(f.getUrgency(), 0), 1)*float64(limit-1))
}

func (f *flusher) run() {
	lifetime := f.engine.lifetime
	defer f.release(0)
	for lifetime.Err() == nil {
		isRequested := f.isSweepRequested.Load()
		if !isRequested && f.getChargedBytes() < f.startBytes {
			f.release(0) // The borrowed bytes can shrink without a flush.
			select {
			case <-lifetime.Done():
			case <-f.wakeups:
			}
			continue
		}
		usedBytes := f.usedBytes.Load()
		switch err := f.sweep(isRequested); {
		case err == nil && isRequested:
			f.isSweepRequested.Store(false)
		case err == nil:
			if f.usedBytes.Load() == usedBytes {
				_ = syncutil.Sleep(lifetime, compactionPollInterval) // The sweep has freed nothing.
			}
		case isTransient(err):
			f.engine.disk.recordWriteError(err)
			slog.Warn("storage flush will be retried", "error", err)
			_ = syncutil.Sleep(lifetime, retryDelay)
		default:
			f.engine.fail(err)
		}
	}
}

// sweep visits the groups once, from the cursor. Unless isComplete, it ends as soon as the memtables
// are below startBytes.
func (f *flusher) sweep(isComplete bool) error {
	e := f.engine
	groups := e.listByKeyspace()
	start, _ := slices.BinarySearchFunc(groups, f.cursor, func(group listedGroup, cursor keyspace) int { return cmp.Compare(group.space, cursor) })
	for _, remaining := range [][]listedGroup{groups[start:], groups[:start]} {
		for len(remaining) > 0 && e.lifetime.Err() == nil && (isComplete || f.getChargedBytes() >= f.startBytes) {
			for e.isWaitingForCompactions() && e.lifetime.Err() == nil {
				_ = syncutil.Sleep(e.lifetime, compactionPollInterval)
			}
			e.ingestMutex.Lock()
			count, err := e.flushStep(remaining, f.stepBytes, f.countWriters(), f.getUrgency)
			err = e.retryFlushSeparately(groups, err)
			e.ingestMutex.Unlock()
			if err != nil {
				return err
			}
			if count > 0 {
				f.cursor, remaining = remaining[count-1].space+1, remaining[count:]
			}
		}
	}
	return nil
}

// defersDiscards reports whether flush must leave its discarded ranges to a later one. The caller holds ingestMutex.
func (f *flusher) defersDiscards(flush *groupFlush) bool {
	if len(flush.frozen.memtable.discardedRanges) == 0 || f.engine.isSpaceShort() {
		return false
	}
	if time.Now().Before(f.discardTimes[flush.space]) {
		return true
	}
	f.discardTimes[flush.space] = time.Now().Add(minDiscardInterval + rand.N(minDiscardInterval))
	return false
}

// listedGroup is a group with the keyspace and the runs that it had when it was listed.
type listedGroup struct {
	group *Group
	space keyspace
	runs  []changeRun
}

func (e *Engine) listByKeyspace() []listedGroup {
	e.mutex.RLock()
	groups := make([]listedGroup, 0, len(e.groups))
	for _, group := range e.groups {
		groups = append(groups, listedGroup{group: group})
	}
	e.mutex.RUnlock()
	for index, listed := range groups {
		listed.group.mutex.Lock()
		groups[index].space, groups[index].runs = listed.group.space, listed.group.runs.getRuns()
		listed.group.mutex.Unlock()
	}
	slices.SortFunc(groups, func(first, second listedGroup) int { return cmp.Compare(first.space, second.space) })
	return groups
}
