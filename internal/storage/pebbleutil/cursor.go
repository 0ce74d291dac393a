package pebbleutil

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
)

// Cursor reads the point keys with one prefix from consecutive sstables that are not part of the
// database. It uses no cache, and between calls it holds no block with a large value, so that a merge
// of many cursors takes little memory.
type Cursor struct {
	// IsFileSkipped, if not nil, selects files by their first and last keys. It must then also be true for the first key twice.
	IsFileSkipped func(first, last []byte) bool
	// SkippedCount is increased by the number of keys in each such file.
	SkippedCount uint64

	cache *FileCache
	// paths has the files that are not yet opened.
	paths  []string
	prefix []byte

	reader  *sstable.Reader
	buffers block.BufferPool
	// iterator is nil while the current block is released.
	iterator    sstable.Iterator
	key, value  []byte
	isTombstone bool
}

// NewCursor returns a cursor before the first key. The caller closes it.
func (c *FileCache) NewCursor(paths []string, prefix []byte) *Cursor {
	return &Cursor{cache: c, paths: paths, prefix: prefix}
}

// Advance moves to the next key, and reports whether there is one.
func (c *Cursor) Advance() (hasKey bool, err error) {
	if c.reader != nil {
		err = c.restoreBlock()
		if err == nil {
			hasKey, err = c.step(nil)
		}
	}
	for err == nil && !hasKey && len(c.paths) > 0 {
		err = c.openNextFile()
		if err == nil {
			hasKey, err = c.step(c.prefix)
		}
		if hasKey && c.IsFileSkipped != nil && c.IsFileSkipped(c.key, c.key) {
			hasKey, err = c.trySkipFile()
		}
	}
	if !hasKey {
		c.Close()
	} else if len(c.value) > largeBlockBytes {
		c.key = bytes.Clone(c.key)
		c.releaseBlock()
	}
	return hasKey, err
}

// trySkipFile returns false if it skips the current file, and otherwise returns to the file's first key with the prefix.
func (c *Cursor) trySkipFile() (hasKey bool, err error) {
	var firstKey []byte
	if first := c.iterator.First(); first != nil {
		firstKey = bytes.Clone(first.K.UserKey)
	}
	if last := c.iterator.Last(); last == nil || !c.IsFileSkipped(firstKey, last.K.UserKey) {
		c.releaseBlock()
		return c.step(c.prefix)
	}
	properties, err := c.reader.ReadPropertiesBlock(context.Background(), nil)
	c.SkippedCount += properties.NumEntries - properties.NumRangeDeletions
	return false, err
}

// GetKey returns the current key without the prefix. It is valid until the next Advance.
func (c *Cursor) GetKey() []byte { return c.key[len(c.prefix):] }

// ReadRecord returns the current record. It is valid until the next Advance.
func (c *Cursor) ReadRecord() (base.Record, error) {
	err := c.restoreBlock()
	return base.Record{Key: c.GetKey(), Value: c.value, IsTombstone: c.isTombstone}, err
}

// Close closes the current file. It may be called again.
func (c *Cursor) Close() {
	c.releaseBlock()
	if c.reader != nil {
		_ = c.reader.Close() // The file was only read.
		c.reader = nil
	}
}

func (c *Cursor) openNextFile() error {
	c.Close()
	file, err := c.cache.openCursorFile(c.paths[0])
	if err != nil {
		return err
	}
	c.paths = c.paths[1:]
	c.reader, err = openReader(file, c.cache.options.MakeReaderOptions())
	return err
}

func (c *Cursor) releaseBlock() {
	if c.iterator != nil {
		_ = c.iterator.Close() // step has returned its error.
		c.buffers.Release()
		c.iterator, c.value = nil, nil
	}
}

func (c *Cursor) restoreBlock() error {
	if c.iterator != nil {
		return nil
	}
	hasKey, err := c.step(c.key)
	if err == nil && !hasKey {
		return fmt.Errorf("an sstable lost a key between two reads: %w", base.ErrCorrupt)
	}
	return err
}

// step moves the open iterator to its next key, or opens one at seekKey.
func (c *Cursor) step(seekKey []byte) (hasKey bool, err error) {
	if seekKey != nil {
		c.buffers.Init(4)
		options := sstable.IterOptions{FilterBlockSizeLimit: sstable.NeverUseFilterBlock, ReaderProvider: sstable.MakeTrivialReaderProvider(c.reader)}
		options.Env.Block.BufferPool = &c.buffers
		iterator, err := c.reader.NewPointIter(context.Background(), options)
		if err != nil {
			c.buffers.Release()
			return false, err
		}
		c.iterator = iterator
	}
	version := moveIterator(c.iterator.SeekGE, c.iterator.Next, seekKey)
	if version == nil || !bytes.HasPrefix(version.K.UserKey, c.prefix) {
		return false, c.iterator.Error()
	}
	c.key, c.isTombstone = version.K.UserKey, version.Kind() == pebble.InternalKeyKindDelete
	c.value, _, err = version.Value(nil)
	memory.WaitForCollection(int64(len(c.value)))
	return err == nil, err
}

// moveIterator is generic because Pebble does not export the types of these methods.
func moveIterator[Version any, Flags ~uint8](seek func([]byte, Flags) Version, next func() Version, seekKey []byte) Version {
	if seekKey != nil {
		return seek(seekKey, 0)
	}
	return next()
}
