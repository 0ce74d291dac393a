package storage

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
)

// The change log of a group is its tables, whose entries carry the index of their batch, plus one
// stored run for each flushed table. A run lists that table's keys in ascending order, in parts of
// about changePartBytes. Each item of a part is three fields:
//
//	uvarint length shared with the previous key | rest of the key, with length | uvarint last index - index
const (
	changePartBytes = 16 << 10
	changeKeyBytes  = prefixBytes + 12
	// A log may take 1/changeLogDivisor of its group's disk space, which lists each key about twice
	// if values have 200 bytes. A log of up to smallChangeLogBytes may equal the group's size.
	changeLogDivisor    = 8
	smallChangeLogBytes = 4 << 20
	minChangeLogBytes   = 64 << 10
)

func (k keyspace) encodeChangeKey(lastIndex uint64, partNumber uint32) []byte {
	key := k.appendKey(make([]byte, 0, changeKeyBytes), sectionChanges, nil)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, lastIndex), partNumber)
}

func decodeLastIndex(changeKey []byte) (uint64, error) {
	if len(changeKey) != changeKeyBytes {
		return 0, fmt.Errorf("change log key has %d bytes, expected %d: %w", len(changeKey), changeKeyBytes, base.ErrCorrupt)
	}
	return binary.BigEndian.Uint64(changeKey[prefixBytes:]), nil
}

// changeRunBuilder encodes one run.
type changeRunBuilder struct {
	lastIndex uint64
	data      []byte
	// partEnds has the end offset in data of each finished part.
	partEnds  []int
	partStart int
	lastKey   []byte
}

// add appends key, which must stay valid until the next call.
func (b *changeRunBuilder) add(key []byte, index uint64) {
	sharedLength := 0
	for sharedLength < min(len(key), len(b.lastKey)) && key[sharedLength] == b.lastKey[sharedLength] {
		sharedLength++
	}
	b.data = base.AppendBytes(binary.AppendUvarint(b.data, uint64(sharedLength)), key[sharedLength:])
	b.data = binary.AppendUvarint(b.data, b.lastIndex-index)
	if b.lastKey = key; len(b.data)-b.partStart >= changePartBytes {
		b.finishPart()
	}
}

func (b *changeRunBuilder) finishPart() {
	if len(b.data) > b.partStart {
		b.partEnds, b.partStart, b.lastKey = append(b.partEnds, len(b.data)), len(b.data), nil
	}
}

// write stages the run and returns its stored size.
func (b *changeRunBuilder) write(files *stagedFiles, space keyspace) (byteCount uint64, err error) {
	b.finishPart()
	start := 0
	for number, end := range b.partEnds {
		if err := files.set(space.encodeChangeKey(b.lastIndex, uint32(number)), b.data[start:end]); err != nil {
			return 0, err
		}
		start = end
	}
	return uint64(len(b.data) + changeKeyBytes*len(b.partEnds)), nil
}

// trimChangeLog stages the deletion of the oldest runs if the log exceeds its limit, and updates next.
func (e *Engine) trimChangeLog(files *stagedFiles, space keyspace, next *descriptor) (err error) {
	if next.changeLogBytes <= minChangeLogBytes {
		return nil
	}
	recordBytes, err := e.database.EstimateDiskUsage(space.encodeBounds(sectionRecords, nil, nil))
	limit := max(recordBytes/changeLogDivisor, min(recordBytes, smallChangeLogBytes), minChangeLogBytes)
	if err != nil || next.changeLogBytes <= limit {
		return err
	}
	parts, err := e.database.NewIter(&pebble.IterOptions{
		LowerBound: space.encodeChangeKey(0, 0), UpperBound: space.encodeChangeKey(next.applied.Index, 0),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, parts.Close()) }()
	for isValid := parts.First(); isValid; isValid = parts.Next() {
		lastIndex, err := decodeLastIndex(parts.Key())
		if err != nil || lastIndex > next.changeLogStart && next.changeLogBytes <= limit-limit/8 {
			return err
		}
		if err := files.delete(parts.Key()); err != nil {
			return err
		}
		next.changeLogStart = max(next.changeLogStart, lastIndex)
		next.changeLogBytes -= min(next.changeLogBytes, uint64(changeKeyBytes+len(parts.Value())))
	}
	return nil
}

// changeCursor yields ascending keys whose index is greater than afterIndex, from tables or from
// one stored run.
type changeCursor struct {
	afterIndex uint64
	key        []byte
	tables     *tableIterator

	lastIndex uint64
	part      base.Decoder
	// nextPartNumber and partCount describe the parts that readPart has yet to return.
	nextPartNumber, partCount uint32
	readPart                  func(lastIndex uint64, partNumber uint32) ([]byte, error)
}

func (c *changeCursor) advance() (hasKey bool, err error) {
	if c.tables != nil {
		for version := c.tables.next(); version != nil; version = c.tables.next() {
			if version.getIndex() > c.afterIndex {
				c.key = version.getKey()
				return true, nil
			}
		}
		return false, nil
	}
	for c.part.Len() > 0 || c.nextPartNumber < c.partCount {
		if c.part.Len() == 0 {
			data, err := c.readPart(c.lastIndex, c.nextPartNumber)
			if err != nil {
				return false, err
			}
			c.part, c.key = base.NewDecoder(data), c.key[:0]
			c.nextPartNumber++
		}
		sharedLength, suffix, age := c.part.ReadUvarint(), c.part.ReadBytes(), c.part.ReadUvarint()
		if sharedLength > uint64(len(c.key)) {
			c.part.Fail("shared key length")
		}
		if err := c.part.Err(); err != nil {
			return false, fmt.Errorf("change log run of index %d: %w", c.lastIndex, err)
		}
		if c.key = append(c.key[:sharedLength], suffix...); c.lastIndex-age > c.afterIndex {
			return true, nil
		}
	}
	return false, nil
}

// changeHeap orders cursors by key. It only shrinks after heap.Init.
type changeHeap []*changeCursor

func (h changeHeap) Len() int           { return len(h) }
func (h changeHeap) Less(i, j int) bool { return bytes.Compare(h[i].key, h[j].key) < 0 }
func (h changeHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *changeHeap) Push(cursor any)   { *h = append(*h, cursor.(*changeCursor)) }
func (h *changeHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// scanChanges implements Pin.ScanChanges. It holds one part of each run in memory.
func (v *view) scanChanges(afterIndex uint64, visit func(key []byte) bool) error {
	if !v.references.tryAcquire() {
		return ErrClosed
	}
	defer v.release()
	if afterIndex < v.descriptor.changeLogStart {
		return fmt.Errorf("changes of %v after index %d: log starts after %d: %w", v.group.id, afterIndex, v.descriptor.changeLogStart, ErrChangeLogGap)
	}
	if afterIndex >= v.descriptor.applied.Index {
		return nil
	}
	cursors, err := v.listChangeRuns(afterIndex)
	if err == nil {
		tables := newTableIterator([]tableView{v.active, v.frozen}, nil, nil)
		err = mergeChanges(append(cursors, &changeCursor{afterIndex: afterIndex, tables: &tables}), visit)
	}
	return v.group.engine.classifyError(err)
}

// listChangeRuns returns a cursor for each stored run that ends after afterIndex.
func (v *view) listChangeRuns(afterIndex uint64) (cursors []*changeCursor, err error) {
	parts, err := v.snapshot.NewIter(&pebble.IterOptions{
		LowerBound: v.space.encodeChangeKey(afterIndex+1, 0), UpperBound: v.space.encodeKey(sectionChanges+1, nil),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, parts.Close()) }()
	for isValid := parts.First(); isValid; isValid = parts.Next() {
		lastIndex, err := decodeLastIndex(parts.Key())
		if err != nil {
			return nil, err
		}
		if len(cursors) == 0 || cursors[len(cursors)-1].lastIndex != lastIndex {
			cursors = append(cursors, &changeCursor{afterIndex: afterIndex, lastIndex: lastIndex, readPart: v.readChangePart})
		}
		cursors[len(cursors)-1].partCount++
	}
	return cursors, nil
}

func (v *view) readChangePart(lastIndex uint64, partNumber uint32) ([]byte, error) {
	data, closer, err := v.snapshot.Get(v.space.encodeChangeKey(lastIndex, partNumber))
	if err != nil {
		return nil, fmt.Errorf("read part %d of the change log run of index %d: %w", partNumber, lastIndex, err)
	}
	data = bytes.Clone(data)
	return data, closer.Close()
}

// mergeChanges visits each distinct key of cursors in ascending order.
func mergeChanges(cursors []*changeCursor, visit func(key []byte) bool) error {
	var unfinished changeHeap
	for _, cursor := range cursors {
		if hasKey, err := cursor.advance(); err != nil {
			return err
		} else if hasKey {
			unfinished = append(unfinished, cursor)
		}
	}
	heap.Init(&unfinished)
	var lastKey []byte
	for isFirst := true; len(unfinished) > 0; isFirst = false {
		cursor := unfinished[0]
		if isFirst || !bytes.Equal(cursor.key, lastKey) {
			if lastKey = append(lastKey[:0], cursor.key...); !visit(lastKey) {
				return nil
			}
		}
		if hasKey, err := cursor.advance(); err != nil {
			return err
		} else if hasKey {
			heap.Fix(&unfinished, 0)
		} else {
			heap.Pop(&unfinished)
		}
	}
	return nil
}
