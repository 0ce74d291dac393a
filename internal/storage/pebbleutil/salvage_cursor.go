package pebbleutil

import (
	"bytes"
	"context"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/lirawell/stillpoint/internal/base/memory"
)

// salvageCursor reads the versions in the intact blocks of one table. It adds the table's range tombstones to its owner, and
// each unreadable range before it moves past that range.
type salvageCursor struct {
	owner      *SalvageIterator
	table      Table
	tableIndex int
	// Until isOpen, key is table.Lower.
	isOpen         bool
	key, value     []byte
	isTombstone    bool
	sequenceNumber pebble.SeqNum

	// reader is nil if the table cannot be opened.
	reader   *sstable.Reader
	iterator sstable.Iterator
	buffers  block.BufferPool
	// The keys below rebuiltEnd are located by a rebuiltIndex. rebuiltVersions has the rest of the current one of its blocks.
	rebuiltEnd      []byte
	rebuiltVersions []keyVersion
	// isAfterDamage is that of the current block. All keys from the first such block to rebuiltEnd count as a gap.
	isAfterDamage bool
	// filter is read at the first damage. It is nil if it is absent or unreadable.
	filter       []byte
	filterPolicy pebble.FilterPolicy
	hasGap       bool
}

// checkedBlockFile checks each block before Pebble receives it; see minPrecheckedBlockBytes.
type checkedBlockFile struct {
	reopenedFile
	// isFooterRead means that every further read is one block.
	isFooterRead *bool
}

func (f checkedBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.reopenedFile.ReadAt(buffer, offset)
	if err == nil && *f.isFooterRead {
		err = checkBlockChecksum(buffer, offset)
	}
	return count, err
}

func (c *salvageCursor) advance() (hasKey bool, err error) {
	if c.isOpen {
		return c.moveToKey(nil)
	}
	c.isOpen, c.key = true, nil
	c.buffers.Init(4)
	file := checkedBlockFile{c.getFile(), new(false)}
	c.reader, err = openReader(file, c.owner.set.Options)
	*file.isFooterRead = true
	if err == nil {
		err = c.loadDeletedRanges()
	} else {
		c.rebuiltEnd = c.table.Upper
	}
	if err := c.owner.recordDamage(err); err != nil {
		return false, err
	}
	return c.moveToKey(c.table.Lower)
}

func (c *salvageCursor) getFile() reopenedFile {
	set := c.owner.set
	return reopenedFile{set.FileSystem, set.FileSystem.PathJoin(set.Directory, c.table.Name)}
}

func (c *salvageCursor) loadDeletedRanges() error {
	spans, err := c.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil || err != nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		// A virtual table has only the part of a tombstone within its bounds.
		bounds := c.table.restrictBounds(bytes.Clone(span.Start), bytes.Clone(span.End))
		c.owner.deletions = append(c.owner.deletions, deletedRange{pebble.KeyRange{Start: bounds.Lower, End: bounds.Upper}, c.tableIndex, span.LargestSeqNum()})
	}
	return err
}

// moveToKey moves to the first readable version from seekKey on, or after the current one if seekKey is nil.
func (c *salvageCursor) moveToKey(seekKey []byte) (hasKey bool, err error) {
	for {
		if c.rebuiltEnd != nil {
			if hasKey, err = c.readRebuiltVersion(seekKey); hasKey || err != nil {
				return hasKey, err
			}
			seekKey, c.rebuiltEnd, c.rebuiltVersions, c.isAfterDamage = c.rebuiltEnd, nil, nil, false
		}
		if bytes.Compare(seekKey, c.table.Upper) >= 0 {
			return false, nil
		}
		if hasKey, err = c.readVersion(seekKey); err == nil {
			return hasKey, nil
		}
		if err := c.owner.recordDamage(err); err != nil {
			return false, err
		}
		c.closeIterator()
		if seekKey == nil {
			seekKey = computeSuccessor(c.key)
		}
		end, err := c.findBlockEnd(seekKey)
		if end = c.table.restrictBounds(seekKey, end).Upper; err == nil {
			c.addGap(seekKey, end)
			seekKey = end
		} else if err := c.owner.recordDamage(err); err != nil {
			return false, err
		} else {
			c.rebuiltEnd = end
		}
	}
}

// readRebuiltVersion is readVersion for the keys below rebuiltEnd. Damage causes no error.
func (c *salvageCursor) readRebuiltVersion(seekKey []byte) (hasKey bool, err error) {
	if len(c.rebuiltVersions) == 0 {
		if seekKey == nil {
			seekKey = computeSuccessor(c.key)
		}
		if err := c.loadRebuiltVersions(seekKey); err != nil {
			return false, err
		}
	}
	if len(c.rebuiltVersions) == 0 || bytes.Compare(c.rebuiltVersions[0].key.UserKey, c.rebuiltEnd) >= 0 {
		return false, nil
	}
	c.setVersion(c.rebuiltVersions[0])
	c.rebuiltVersions = c.rebuiltVersions[1:]
	return true, nil
}

// loadRebuiltVersions sets rebuiltVersions to the versions from seekKey on of the first readable block that has any.
func (c *salvageCursor) loadRebuiltVersions(seekKey []byte) (err error) {
	set := c.owner.set
	index, isRebuilt := set.rebuiltIndexes[c.table.Name]
	if !isRebuilt {
		index, err = rebuildIndex(c.getFile())
		if err := c.owner.recordDamage(err); err != nil {
			return err
		}
		if set.rebuiltIndexes == nil {
			set.rebuiltIndexes = map[string]rebuiltIndex{}
		}
		set.rebuiltIndexes[c.table.Name] = index
	}
	first, _ := slices.BinarySearchFunc(index.blocks, seekKey, func(located locatedBlock, key []byte) int { return bytes.Compare(located.lastKey, key) })
	for _, located := range index.blocks[first:] {
		if located.isAfterDamage && !c.isAfterDamage {
			c.isAfterDamage = true
			c.addGap(seekKey, c.rebuiltEnd)
		}
		versions, _, err := located.readVersions(c.getFile())
		if err == nil {
			c.rebuiltVersions = slices.DeleteFunc(versions, func(version keyVersion) bool { return bytes.Compare(version.key.UserKey, seekKey) < 0 })
			return nil
		} else if err := c.owner.recordDamage(err); err != nil {
			return err
		}
		c.addGap(seekKey, computeSuccessor(located.lastKey))
		seekKey = computeSuccessor(located.lastKey)
	}
	if !index.isComplete {
		c.addGap(seekKey, c.rebuiltEnd)
	}
	return nil
}

func (c *salvageCursor) setVersion(version keyVersion) {
	memory.WaitForCollection(int64(len(version.value)))
	c.key, c.value, c.sequenceNumber = append(c.key[:0], version.key.UserKey...), version.value, version.key.SeqNum()
	c.isTombstone = isDeletion(version.key)
}

func isDeletion(key pebble.InternalKey) bool {
	return key.Kind() != pebble.InternalKeyKindSet && key.Kind() != pebble.InternalKeyKindSetWithDelete
}

func (c *salvageCursor) readVersion(seekKey []byte) (hasKey bool, err error) {
	if c.iterator == nil {
		options := sstable.IterOptions{Upper: c.table.Upper, FilterBlockSizeLimit: sstable.NeverUseFilterBlock, ReaderProvider: sstable.MakeTrivialReaderProvider(c.reader)}
		options.Env.Block.BufferPool = &c.buffers
		iterator, err := c.reader.NewPointIter(context.Background(), options)
		if err != nil {
			return false, err
		}
		c.iterator = iterator
	}
	version := moveIterator(c.iterator.SeekGE, c.iterator.Next, seekKey)
	for version != nil && bytes.Equal(version.K.UserKey, c.key) { // Only these older versions can be in value blocks.
		version = c.iterator.Next()
	}
	if version == nil {
		return false, c.iterator.Error()
	}
	value, _, err := version.Value(nil)
	if err == nil {
		c.setVersion(keyVersion{version.K, value})
	}
	return err == nil, err
}

// findBlockEnd returns the least key for which a seek reads a later data block than for key. With the error of an index block, it
// returns the end of all data blocks of that one.
func (c *salvageCursor) findBlockEnd(key []byte) (end []byte, err error) {
	handle, depth := getField(reflect.ValueOf(c.reader), "indexBH").Interface().(block.Handle), 1
	if c.reader.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		depth = 2
	}
	end = c.table.Upper
	for range depth {
		contents, err := c.readBlock(handle, blockkind.Index)
		if err != nil {
			return end, err
		}
		var index colblk.IndexIter
		if err := index.Init(c.reader.Comparer, contents, sstable.NoTransforms); err != nil || !index.SeekGE(key) {
			return end, err
		}
		child, err := index.BlockHandleWithProperties()
		if err != nil {
			return end, err
		}
		handle, end = child.Handle, computeSuccessor(index.Separator())
	}
	return end, nil
}

// readBlock returns a copy of the uncompressed block.
func (c *salvageCursor) readBlock(handle block.Handle, kind block.Kind) ([]byte, error) {
	buffer, err := c.reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, kind, func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	defer buffer.Release()
	return bytes.Clone(buffer.BlockData()), nil
}

func (c *salvageCursor) addGap(start, end []byte) {
	if !c.hasGap && c.reader != nil {
		c.loadFilter()
	}
	c.hasGap, c.owner.HasGap = true, true
	gaps := c.owner.gaps
	if last := len(gaps) - 1; last >= 0 && gaps[last].cursor == c && bytes.Equal(gaps[last].End, start) {
		gaps[last].End = end
		return
	}
	c.owner.gaps = append(gaps, unreadableRange{pebble.KeyRange{Start: start, End: end}, c})
}

// loadFilter ignores errors, after which mayContain excludes no key.
func (c *salvageCursor) loadFilter() {
	reader := reflect.ValueOf(c.reader)
	if !getField(reader, "tableFilter").IsNil() {
		c.filterPolicy = getField(reader, "tableFilter", "policy").Interface().(pebble.FilterPolicy)
		c.filter, _ = c.readBlock(getField(reader, "filterBH").Interface().(block.Handle), blockkind.Filter)
	}
}

// mayContain reports whether the unreadable parts of the table may set or delete key.
func (c *salvageCursor) mayContain(key []byte) bool {
	return c.filter == nil || c.filterPolicy.MayContain(pebble.TableFilter, c.filter, key)
}

func (c *salvageCursor) closeIterator() {
	if c.iterator != nil {
		_ = c.iterator.Close() // readVersion has returned its error.
		c.iterator = nil
	}
}

func (c *salvageCursor) close() {
	c.closeIterator()
	if c.isOpen {
		c.buffers.Release()
	}
	if c.reader != nil {
		_ = c.reader.Close() // The file was only read.
	}
}
