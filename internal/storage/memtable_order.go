package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	orderItemBytes = 16
	// runSizeRatio is the least ratio of the lengths of two adjacent runs.
	runSizeRatio = 3
	// maxUnsortedCount entries take about a millisecond to sort.
	maxUnsortedCount = 4096
	// maxShortMergeCount is the length of the longest run that a scan merges.
	maxShortMergeCount = 2 * maxUnsortedCount
)

// orderItem refers to an entry. abbreviation holds the key's first 8 bytes.
type orderItem struct {
	abbreviation uint64
	location     address
}

// memtableOrder sorts a memtable's entries by key, newest version first. It is extended by scans, flushes and
// startSorting, without the group's mutex, so a write never pays for it or waits for it.
type memtableOrder struct {
	mutex sync.Mutex
	// runs covers the entries up to end, oldest run first. The list and its runs are immutable.
	runs [][]orderItem
	end  address
	// chunks includes every entry of runs.
	chunks arena
	// reservedCount is the number of runs, from the oldest, that only mergeLongRuns may replace.
	reservedCount int

	mergeMutex sync.Mutex
	// itemCount is the total length of runs. needsMerge means that they may violate runSizeRatio.
	itemCount  atomic.Int64
	needsMerge atomic.Bool
}

func abbreviateKey(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

func (a arena) compareItems(first, second orderItem) int {
	if first.abbreviation != second.abbreviation {
		return cmp.Compare(first.abbreviation, second.abbreviation)
	}
	if order := bytes.Compare(a.getEntry(first.location).getKey(), a.getEntry(second.location).getKey()); order != 0 {
		return order
	}
	return cmp.Compare(second.location, first.location)
}

// prefetchAhead starts to load an entry that a pass over items will soon reach.
func (a arena) prefetchAhead(items []orderItem) {
	const distance = 8
	if len(items) > distance {
		a.prefetch(items[distance].location)
	}
}

func (a arena) haveEqualKeys(first, second orderItem) bool {
	return first.abbreviation == second.abbreviation && bytes.Equal(a.getEntry(first.location).getKey(), a.getEntry(second.location).getKey())
}

// searchRun returns the index of the first item of run whose key is not less than key.
func (a arena) searchRun(run []orderItem, key []byte) int {
	target := abbreviateKey(key)
	return sort.Search(len(run), func(index int) bool {
		item := run[index]
		return item.abbreviation > target || item.abbreviation == target && bytes.Compare(a.getEntry(item.location).getKey(), key) >= 0
	})
}

// extend returns runs that include all entries of view, and maybe later ones.
func (o *memtableOrder) extend(view memtableView) ([][]orderItem, arena) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.end >= view.end {
		return o.runs, o.chunks
	}
	o.chunks = view.chunks
	run := o.chunks.sortEntries(o.end, view.end, 0)
	o.end = view.end
	o.itemCount.Add(int64(len(run)))
	runs := o.runs
	for ; len(runs) > 0 && len(runs[len(runs)-1]) < runSizeRatio*len(run); runs = runs[:len(runs)-1] {
		if len(runs) == o.reservedCount || len(runs[len(runs)-1])+len(run) > maxShortMergeCount {
			o.needsMerge.Store(true)
			break
		}
		run = o.chunks.mergeRuns(runs[len(runs)-1], run)
	}
	o.runs = append(slices.Clip(runs), run)
	return o.runs, o.chunks
}

// mergeLongRuns restores runSizeRatio without delaying scans. The caller keeps the memtable from being freed.
func (o *memtableOrder) mergeLongRuns() {
	o.mergeMutex.Lock()
	defer o.mergeMutex.Unlock()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// The bound on the merges keeps a memtable that grows fast from starving the others.
	for range len(o.runs) {
		runs, chunks, index := o.runs, o.chunks, findShortestMerge(o.runs)
		if index < 0 {
			o.needsMerge.Store(false)
			return
		}
		o.reservedCount = index + 2
		o.mutex.Unlock()
		merged := chunks.mergeRuns(runs[index], runs[index+1])
		o.mutex.Lock()
		o.runs, o.reservedCount = slices.Replace(slices.Clone(o.runs), index, index+2, merged), 0
	}
}

// findShortestMerge returns the index of the first of the shortest two adjacent runs that violate runSizeRatio, or -1.
func findShortestMerge(runs [][]orderItem) int {
	shortestIndex, shortestCount := -1, math.MaxInt
	for index := range len(runs) - 1 {
		if count := len(runs[index]) + len(runs[index+1]); count < shortestCount && len(runs[index]) < runSizeRatio*len(runs[index+1]) {
			shortestIndex, shortestCount = index, count
		}
	}
	return shortestIndex
}

func (a arena) mergeRuns(first, second []orderItem) []orderItem {
	merged := make([]orderItem, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		if a.compareItems(first[0], second[0]) < 0 {
			a.prefetchAhead(first)
			merged, first = append(merged, first[0]), first[1:]
		} else {
			a.prefetchAhead(second)
			merged, second = append(merged, second[0]), second[1:]
		}
	}
	return append(append(merged, first...), second...)
}

// runCursor iterates over the entries of one run that a view can see.
type runCursor struct {
	chunks    arena
	items     []orderItem
	end       address
	isReverse bool
	// current is nil at the end of the run.
	current entry
}

func (c *runCursor) advance() {
	if c.isReverse {
		c.retreat()
		return
	}
	c.chunks.prefetchAhead(c.items)
	for index, item := range c.items {
		if item.location <= c.end {
			c.current, c.items = c.chunks.getEntry(item.location), c.items[index+1:]
			return
		}
	}
	c.current, c.items = nil, nil
}

// retreat moves to the newest visible version of the previous key, which is the first such item.
func (c *runCursor) retreat() {
	index := len(c.items) - 1
	for index >= 0 && c.items[index].location > c.end {
		index--
	}
	if index < 0 {
		c.current, c.items = nil, nil
		return
	}
	for index > 0 && c.items[index-1].location <= c.end && c.chunks.haveEqualKeys(c.items[index-1], c.items[index]) {
		index--
	}
	c.current, c.items = c.chunks.getEntry(c.items[index].location), c.items[:index]
}

// memtableIterator yields the newest version of each key of several memtable views.
type memtableIterator struct {
	// cursors is ordered from newest to oldest.
	cursors []runCursor
	// direction is 1 for ascending order, and -1 for descending order.
	direction int
}

// newMemtableIterator iterates over the keys in [lower, upper) of views, which are ordered newest first.
func newMemtableIterator(views []memtableView, lower, upper []byte, isReverse bool) memtableIterator {
	iterator := memtableIterator{direction: 1}
	if isReverse {
		iterator.direction = -1
	}
	for _, view := range views {
		if view.end == 0 {
			continue
		}
		runs, chunks := view.memtable.order.extend(view)
		for _, run := range slices.Backward(runs) {
			if upper != nil {
				run = run[:chunks.searchRun(run, upper)]
			}
			cursor := runCursor{chunks: chunks, items: run[chunks.searchRun(run, lower):], end: view.end, isReverse: isReverse}
			cursor.advance()
			if cursor.current != nil {
				iterator.cursors = append(iterator.cursors, cursor)
			}
		}
	}
	return iterator
}

// next returns the next entry, which may be a tombstone, or nil at the end.
func (i *memtableIterator) next() entry {
	var first entry
	var firstKey []byte
	for index := range i.cursors {
		if current := i.cursors[index].current; current != nil && (first == nil || i.direction*bytes.Compare(current.getKey(), firstKey) < 0) {
			first, firstKey = current, current.getKey()
		}
	}
	if first == nil {
		return nil
	}
	for index := range i.cursors {
		for cursor := &i.cursors[index]; cursor.current != nil && bytes.Equal(cursor.current.getKey(), firstKey); {
			cursor.advance()
		}
	}
	return first
}
