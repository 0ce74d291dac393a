package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// memtableChanges is a recordCursor over entries that are sorted. mergeCursors skips the older versions of a key.
type memtableChanges struct {
	chunks  arena
	items   []orderItem
	current entry
}

// newMemtableChanges selects the entries of view after afterIndex. It sorts only those.
func newMemtableChanges(view memtableView, afterIndex uint64) *memtableChanges {
	items := view.chunks.sortEntries(0, view.end, afterIndex+1)
	return &memtableChanges{chunks: view.chunks, items: items}
}

func (c *memtableChanges) Advance() (bool, error) {
	if len(c.items) == 0 {
		return false, nil
	}
	c.chunks.prefetchAhead(c.items)
	c.current, c.items = c.chunks.getEntry(c.items[0].location), c.items[1:]
	return true, nil
}

func (c *memtableChanges) GetKey() []byte { return c.current.getKey() }

func (c *memtableChanges) ReadRecord() (base.Record, error) {
	return base.Record{Key: c.current.getKey(), Value: c.current.getValue(), IsTombstone: c.current.isTombstone()}, nil
}

// runChanges is a recordCursor over the records of a run whose age is below ageLimit.
type runChanges struct {
	*pebbleutil.Cursor
	ageParts *pebbleutil.Cursor
	ages     base.Decoder
	ageLimit uint64
}

func (c *runChanges) Advance() (bool, error) {
	for {
		if hasKey, err := c.Cursor.Advance(); !hasKey {
			return false, err
		}
		age, err := c.readAge()
		for ; c.SkippedCount > 0 && err == nil; c.SkippedCount-- {
			age, err = c.readAge()
		}
		if err != nil || age < c.ageLimit {
			return err == nil, err
		}
	}
}

func (c *runChanges) readAge() (uint64, error) {
	if c.ages.Len() == 0 {
		if hasPart, err := c.ageParts.Advance(); !hasPart {
			return 0, cmp.Or(err, fmt.Errorf("a run has more records than ages: %w", base.ErrCorrupt))
		}
		part, err := c.ageParts.ReadRecord()
		if err != nil {
			return 0, err
		}
		c.ages = base.NewDecoder(part.Value)
	}
	age := c.ages.ReadUvarint()
	return age, c.ages.Err()
}

// readChanges implements the source of Pin.OpenChanges. isFileSkipped is that of pebbleutil.Cursor.
func (v *view) readChanges(ctx context.Context, afterIndex uint64, isFileSkipped func(first, last []byte) bool, visit func(base.Record) error) error {
	if !v.references.TryAcquire() {
		return ErrClosed
	}
	defer v.release()
	e := v.group.engine
	var cursors []recordCursor
	if v.lastWriteIndex > afterIndex {
		cursors = append(cursors, newMemtableChanges(v.active, afterIndex), newMemtableChanges(v.frozen, afterIndex))
	}
	runs := v.runs.selectRuns(afterIndex)
	for index, run := range slices.Backward(runs) {
		paths := e.changeFiles.listPaths(run.fileNumbers)
		records := e.files.NewCursor(paths, v.space.encodeKey(sectionRecords, nil))
		records.IsFileSkipped = isFileSkipped
		defer records.Close()
		if index > 0 || run.ageCount == 0 {
			cursors = append(cursors, records)
			continue
		}
		ageParts := e.files.NewCursor(paths, v.space.encodeKey(sectionAges, nil))
		defer ageParts.Close()
		cursors = append(cursors, &runChanges{Cursor: records, ageParts: ageParts, ageLimit: run.lastIndex - afterIndex})
	}
	var visitErr error
	err := mergeCursors(cursors, func(record base.Record) error {
		visitErr = visitUnlessDone(ctx, visit, record)
		return visitErr
	})
	if visitErr == nil && (isCorruption(err) || errors.Is(err, fs.ErrNotExist)) {
		// The state does not depend on the change log, so the error must not wrap base.ErrCorrupt.
		v.group.trimChangeLog(v.space, runs[len(runs)-1].lastIndex)
		return fmt.Errorf("changes of %v after index %d are unreadable (%s): %w", v.group.id, afterIndex, err.Error(), ErrChangeLogGap)
	}
	return err
}
