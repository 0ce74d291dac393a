package pebbleutil

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
)

// SalvageIterator yields the newest version of each key that the intact blocks of some tables have, unless that is a deletion.
// Pebble's iterator ends at a damaged block, which thus hides all tables in its key range. This one reads each table by itself,
// and holds one block of each table that spans the current key. An unreadable range tombstone deletes nothing.
type SalvageIterator struct {
	// Key and Value are valid until the next Advance.
	Key, Value []byte
	// IsUncertain means that a damaged block may have a newer version of Key, or its deletion, or that a search
	// has found the block of Key.
	IsUncertain bool
	// Damage is the cause of a read that was skipped. EIO takes precedence, because it may be transient.
	Damage error
	// HasGap means that the iterator has skipped a key range. Damage in an index alone causes none.
	HasGap bool

	set     *TableSet
	cursors salvageHeap
	// deletions has the range tombstones, and gaps the unreadable ranges, of the opened tables that end after Key.
	deletions []deletedRange
	gaps      []unreadableRange
}

type deletedRange struct {
	pebble.KeyRange
	tableIndex     int
	sequenceNumber pebble.SeqNum
}

type unreadableRange struct {
	pebble.KeyRange
	cursor *salvageCursor
}

// NewSalvageIterator returns an iterator before the first key in [lower, upper). The caller closes it.
func (s *TableSet) NewSalvageIterator(lower, upper []byte) *SalvageIterator {
	i := &SalvageIterator{set: s}
	for index, table := range s.Tables {
		if table = table.restrictBounds(lower, upper); bytes.Compare(table.Lower, table.Upper) < 0 {
			i.cursors = append(i.cursors, &salvageCursor{owner: i, table: table, tableIndex: index, key: table.Lower})
		}
	}
	heap.Init(&i.cursors)
	return i
}

// Advance moves to the next key, and reports whether there is one. Damage causes no error.
func (i *SalvageIterator) Advance() (hasKey bool, err error) {
	for len(i.cursors) > 0 {
		cursor := i.cursors[0]
		if cursor.isOpen && !bytes.Equal(cursor.key, i.Key) {
			i.Key = append(i.Key[:0], cursor.key...)
			if !cursor.isTombstone && !i.isInDeletedRange(cursor) {
				i.Value, i.IsUncertain = cursor.value, i.isInNewerGap(cursor) || cursor.isAfterDamage
				return true, nil
			}
		}
		if hasKey, err := cursor.advance(); err != nil {
			return false, err
		} else if hasKey {
			heap.Fix(&i.cursors, 0)
		} else {
			cursor.close()
			heap.Pop(&i.cursors)
		}
	}
	return false, nil
}

// Close closes the open tables.
func (i *SalvageIterator) Close() {
	for _, cursor := range i.cursors {
		cursor.close()
	}
}

func (i *SalvageIterator) isInDeletedRange(cursor *salvageCursor) bool {
	i.deletions = slices.DeleteFunc(i.deletions, func(deletion deletedRange) bool { return bytes.Compare(deletion.End, i.Key) <= 0 })
	return slices.ContainsFunc(i.deletions, func(deletion deletedRange) bool {
		isNewer := deletion.tableIndex < cursor.tableIndex || deletion.tableIndex == cursor.tableIndex && deletion.sequenceNumber > cursor.sequenceNumber
		return isNewer && bytes.Compare(deletion.Start, i.Key) <= 0
	})
}

func (i *SalvageIterator) isInNewerGap(cursor *salvageCursor) bool {
	i.gaps = slices.DeleteFunc(i.gaps, func(gap unreadableRange) bool { return bytes.Compare(gap.End, i.Key) <= 0 })
	return slices.ContainsFunc(i.gaps, func(gap unreadableRange) bool {
		return gap.cursor.tableIndex < cursor.tableIndex && bytes.Compare(gap.Start, i.Key) <= 0 && gap.cursor.mayContain(i.Key)
	})
}

// recordDamage returns err, unless that is damage.
func (i *SalvageIterator) recordDamage(err error) error {
	if !isDamage(err) {
		return err
	}
	if !errors.Is(i.Damage, syscall.EIO) {
		i.Damage = err
	}
	return nil
}

func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, base.ErrCorrupt) || errors.Is(err, syscall.EIO)
}

// salvageHeap has the cursor with the least key at index 0, and among those the one of the newest table.
type salvageHeap []*salvageCursor

func (h salvageHeap) Len() int { return len(h) }
func (h salvageHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[i].tableIndex-h[j].tableIndex) < 0
}
func (h salvageHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *salvageHeap) Push(cursor any) { *h = append(*h, cursor.(*salvageCursor)) }
func (h *salvageHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
