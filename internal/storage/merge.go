package storage

import (
	"bytes"
	"cmp"
	"container/heap"

	"github.com/lirawell/stillpoint/internal/base"
)

// minHeap is a priority queue whose least item is at index 0.
type minHeap[Item interface{ Compare(Item) int }] []Item

func (h minHeap[Item]) Len() int           { return len(h) }
func (h minHeap[Item]) Less(i, j int) bool { return h[i].Compare(h[j]) < 0 }
func (h minHeap[Item]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *minHeap[Item]) Push(item any)     { *h = append(*h, item.(Item)) }
func (h *minHeap[Item]) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// insert is heap.Push without an allocation for item.
func (h *minHeap[Item]) insert(item Item) {
	*h = append(*h, item)
	heap.Fix(h, len(*h)-1)
}

// recordCursor yields records in ascending key order, and those of one key newest first. It starts before the first one.
type recordCursor interface {
	Advance() (hasKey bool, err error)
	GetKey() []byte
	ReadRecord() (base.Record, error)
}

type mergeInput struct {
	cursor recordCursor
	key    []byte
	index  int
}

func (m mergeInput) Compare(other mergeInput) int {
	return cmp.Or(bytes.Compare(m.key, other.key), m.index-other.index)
}

// mergeCursors visits each distinct key in ascending order, with the record of the first cursor that has it.
func mergeCursors(cursors []recordCursor, visit func(base.Record) error) error {
	var inputs minHeap[mergeInput]
	for index, cursor := range cursors {
		if hasKey, err := cursor.Advance(); err != nil {
			return err
		} else if hasKey {
			inputs.insert(mergeInput{cursor, cursor.GetKey(), index})
		}
	}
	var lastKey []byte
	for isFirst := true; len(inputs) > 0; isFirst = false {
		input := &inputs[0]
		if isFirst || !bytes.Equal(input.key, lastKey) {
			lastKey = append(lastKey[:0], input.key...)
			record, err := input.cursor.ReadRecord()
			if err == nil {
				err = visit(record)
			}
			if err != nil {
				return err
			}
		}
		if hasKey, err := input.cursor.Advance(); err != nil {
			return err
		} else if hasKey {
			input.key = input.cursor.GetKey()
			heap.Fix(&inputs, 0)
		} else {
			heap.Pop(&inputs)
		}
	}
	return nil
}
