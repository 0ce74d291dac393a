package storage

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"
)

const (
	maxInsertionSortCount = 24
	// Keys that are equal in maxRefinementCount abbreviations are compared as a whole.
	maxRefinementCount = 4
	// maxPooledItemCount bounds the buffers that an idle itemSorter keeps.
	maxPooledItemCount = 4 * maxUnsortedCount
)

// itemSorter sorts entries by 8 bytes of their keys at a time. Keys such as journal entries have a long common
// prefix, so a comparison sort would read two entries in each comparison. This one reads each entry a few times.
type itemSorter struct {
	chunks        arena
	items, buffer []orderItem
}

var itemSorterPool = sync.Pool{New: func() any { return new(itemSorter) }}

// sortEntries returns the entries in (after, end] whose index is at least minIndex, in the order of compareItems.
func (a arena) sortEntries(after, end address, minIndex uint64) []orderItem {
	s := itemSorterPool.Get().(*itemSorter)
	s.chunks, s.items = a, s.items[:0]
	for location := after; location < end; {
		location = a.findNext(location)
		if version := a.getEntry(location); version.getIndex() >= minIndex {
			s.items = append(s.items, orderItem{abbreviateKey(version.getKey()), location})
		}
	}
	s.sortByKey(s.items, 0, maxRefinementCount)
	if len(s.items) > maxPooledItemCount {
		return s.items
	}
	defer itemSorterPool.Put(s)
	s.chunks = nil
	return slices.Clone(s.items)
}

// sortByKey sorts items whose keys are equal before offset, if padded with zeros, and whose abbreviations start at offset.
func (s *itemSorter) sortByKey(items []orderItem, offset, refinementCount int) {
	s.sortByAbbreviation(items)
	for start, end := 0, 0; start < len(items); start = end {
		abbreviation := items[start].abbreviation
		for ; end < len(items) && items[end].abbreviation == abbreviation; end++ {
			if offset == 0 {
				s.chunks.prefetchAhead(items[end:])
			}
		}
		if tied := items[start:end]; len(tied) > 1 {
			s.sortTiedItems(tied, offset+8, refinementCount)
			for index := range tied {
				tied[index].abbreviation = abbreviation
			}
		}
	}
}

// sortTiedItems is sortByKey for items with any abbreviations, which it overwrites.
func (s *itemSorter) sortTiedItems(items []orderItem, offset, refinementCount int) {
	if refinementCount == 0 || len(items) == 2 {
		slices.SortFunc(items, s.chunks.compareItems)
		return
	}
	common := s.getKeySuffix(items[0], offset)
	for _, item := range items[1:] {
		common = common[:crbytes.CommonPrefix(common, s.getKeySuffix(item, offset))]
	}
	offset += len(common)
	for index, item := range items {
		items[index].abbreviation = abbreviateKey(s.getKeySuffix(item, offset))
	}
	s.sortByKey(items, offset, refinementCount-1)
}

func (s *itemSorter) getKeySuffix(item orderItem, offset int) []byte {
	key := s.chunks.getEntry(item.location).getKey()
	return key[min(offset, len(key)):]
}

// sortByAbbreviation is a radix sort that starts with the highest 8 bits in which the abbreviations differ.
func (s *itemSorter) sortByAbbreviation(items []orderItem) {
	if len(items) <= maxInsertionSortCount {
		for end, item := range items {
			for ; end > 0 && items[end-1].abbreviation > item.abbreviation; end-- {
				items[end] = items[end-1]
			}
			items[end] = item
		}
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item.abbreviation ^ items[0].abbreviation
	}
	if differingBits == 0 {
		return
	}
	shift := uint(max(bits.Len64(differingBits)-8, 0))
	var positions [256]int32
	for _, item := range items {
		positions[byte(item.abbreviation>>shift)]++
	}
	var position int32
	for digit, count := range &positions {
		positions[digit], position = position, position+count
	}
	s.buffer = append(s.buffer[:0], items...)
	for _, item := range s.buffer {
		digit := byte(item.abbreviation >> shift)
		items[positions[digit]] = item
		positions[digit]++
	}
	var start int32
	for _, end := range &positions {
		if end-start > 1 {
			s.sortByAbbreviation(items[start:end])
		}
		start = end
	}
}
