package storage

import (
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// The memtables are checked each time that they have grown by sortIntervalBytes together.
	sortIntervalBytes = 128 << 10
	// sortDelayPerGroup bounds the share of a core that the checks take.
	sortDelayPerGroup = 20 * time.Microsecond
)

// startSorting keeps the memtables sorted ahead of scans, whose latency would otherwise follow the writes since
// the last one. The flush reuses the order. Merges have their own goroutine, because one can take 100 ms.
func (e *Engine) startSorting() {
	mergeWakeups := make(chan struct{}, 1)
	e.background.Go(func() {
		e.serveMemtables(e.sortWakeups, func(t *memtable) bool {
			return int64(t.entryCount)-t.order.itemCount.Load() >= maxUnsortedCount
		}, func(unsorted memtableView) {
			unsorted.memtable.order.extend(unsorted)
		}, mergeWakeups)
	})
	e.background.Go(func() {
		e.serveMemtables(mergeWakeups, func(t *memtable) bool { return t.order.needsMerge.Load() }, func(sorted memtableView) {
			sorted.memtable.order.mergeLongRuns()
		}, nil)
	})
}

// serveMemtables calls process, after each of wakeups, for the active memtables that are selected. It then wakes
// next, which may be nil.
func (e *Engine) serveMemtables(wakeups chan struct{}, isSelected func(*memtable) bool, process func(memtableView), next chan struct{}) {
	var groups []*Group
	for syncutil.Sleep(e.lifetime, time.Duration(e.groupCount.Load())*sortDelayPerGroup) == nil {
		select {
		case <-e.lifetime.Done():
			return
		case <-wakeups:
		}
		e.mutex.RLock()
		groups = slices.AppendSeq(groups[:0], maps.Values(e.groups))
		e.mutex.RUnlock()
		for _, g := range groups {
			g.mutex.Lock()
			if g.active != nil && isSelected(g.active) {
				selected := g.active.openView()
				g.mutex.Unlock()
				process(selected)
				g.mutex.Lock()
				selected.close()
			}
			g.mutex.Unlock()
		}
		syncutil.Wake(next)
	}
}
