package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

const (
	orderItemBytes = 16
	// runSizeRatio is the least ratio of the lengths of two adjacent runs.
	runSizeRatio = 8
)

// orderItem refers to an entry. abbreviation holds the key's first 8 bytes.
type orderItem struct {
	abbreviation uint64
	location     address
}

// tableOrder sorts a table's entries by key, newest version first. It is extended only by scans and
// flushes, without the group's mutex, so a write never pays for it or waits for it.
type tableOrder struct {
	mutex sync.Mutex
	// runs covers the entries up to end, oldest run first. The list and its runs are immutable.
	runs [][]orderItem
	end  address
	// chunks includes every entry of runs.
	chunks arena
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

// extend returns runs that include all entries of view, and maybe later ones.
func (o *tableOrder) extend(view tableView) ([][]orderItem, arena) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.end >= view.end {
		return o.runs, o.chunks
	}
	o.chunks = view.chunks
	var run []orderItem
	for o.end < view.end {
		o.end = o.chunks.findNext(o.end)
		run = append(run, orderItem{abbreviateKey(o.chunks.getEntry(o.end).getKey()), o.end})
	}
	slices.SortFunc(run, o.chunks.compareItems)
	runs := o.runs
	for ; len(runs) > 0 && len(runs[len(runs)-1]) < runSizeRatio*len(run); runs = runs[:len(runs)-1] {
		run = o.chunks.mergeRuns(runs[len(runs)-1], run)
	}
	o.runs = append(slices.Clip(runs), run)
	return o.runs, o.chunks
}

func (a arena) mergeRuns(first, second []orderItem) []orderItem {
	merged := make([]orderItem, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		if a.compareItems(first[0], second[0]) < 0 {
			merged, first = append(merged, first[0]), first[1:]
		} else {
			merged, second = append(merged, second[0]), second[1:]
		}
	}
	return append(append(merged, first...), second...)
}

// runCursor iterates over the entries of one run that a view can see.
type runCursor struct {
	chunks arena
	items  []orderItem
	end    address
	// current is nil at the end of the run.
	current entry
}

func (c *runCursor) advance() {
	for index, item := range c.items {
		if item.location <= c.end {
			c.current, c.items = c.chunks.getEntry(item.location), c.items[index+1:]
			return
		}
	}
	c.current, c.items = nil, nil
}

// tableIterator yields the newest version of each key of several table views, in ascending order.
type tableIterator struct {
	// cursors is ordered from newest to oldest.
	cursors []runCursor
	upper   []byte
}

// newTableIterator iterates over the keys in [lower, upper) of views, which are ordered newest first.
func newTableIterator(views []tableView, lower, upper []byte) tableIterator {
	iterator := tableIterator{upper: upper}
	for _, view := range views {
		if view.end == 0 {
			continue
		}
		runs, chunks := view.table.order.extend(view)
		for _, run := range slices.Backward(runs) {
			target := abbreviateKey(lower)
			start := sort.Search(len(run), func(index int) bool {
				item := run[index]
				return item.abbreviation > target || item.abbreviation == target && bytes.Compare(chunks.getEntry(item.location).getKey(), lower) >= 0
			})
			cursor := runCursor{chunks: chunks, items: run[start:], end: view.end}
			if cursor.advance(); cursor.current != nil {
				iterator.cursors = append(iterator.cursors, cursor)
			}
		}
	}
	return iterator
}

// next returns the next entry, which may be a tombstone, or nil at the end.
func (i *tableIterator) next() entry {
	var first entry
	var firstKey []byte
	for index := range i.cursors {
		if current := i.cursors[index].current; current != nil && (first == nil || bytes.Compare(current.getKey(), firstKey) < 0) {
			first, firstKey = current, current.getKey()
		}
	}
	if first == nil || i.upper != nil && bytes.Compare(firstKey, i.upper) >= 0 {
		return nil
	}
	for index := range i.cursors {
		for cursor := &i.cursors[index]; cursor.current != nil && bytes.Equal(cursor.current.getKey(), firstKey); {
			cursor.advance()
		}
	}
	return first
}
