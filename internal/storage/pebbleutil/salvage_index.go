package pebbleutil

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A data block starts with dataHeaderBytes, and has dataColumnCount columns beside those of its keys.
const dataHeaderBytes, dataColumnCount = 4, 5

var dataKeySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)

// rebuiltIndex locates the data blocks of an sstable whose footer, properties or index are damaged. Those blocks are consecutive
// from the start of the file, and each ends with its checksum.
type rebuiltIndex struct {
	blocks []locatedBlock
	// isComplete means that no block was skipped, and that an intact block of another kind follows the last one.
	isComplete bool
}

type locatedBlock struct {
	// byteCount includes the trailer.
	offset, byteCount int64
	lastKey           []byte
	// isAfterDamage means that findBlockStart has led to the block, which may thus be part of a value in a damaged one.
	isAfterDamage bool
}

// keyVersion is one entry of a data block.
type keyVersion struct {
	key   pebble.InternalKey
	value []byte
}

// rebuildIndex returns the intact data blocks, also with an error. EIO takes precedence among damage.
func rebuildIndex(file reopenedFile) (index rebuiltIndex, damage error) {
	opened, err := file.fileSystem.Open(file.path)
	if err != nil {
		return index, err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return index, err
	}
	meter := blockMeter{file: opened, fileBytes: info.Size()}
	var lastKey []byte
	for offset, isAfterDamage := int64(0), false; offset < meter.fileBytes; {
		located := locatedBlock{offset: offset, isAfterDamage: isAfterDamage}
		var versions []keyVersion
		isDataBlock := false
		if located.byteCount, err = meter.measureBlock(offset, isAfterDamage); err == nil {
			versions, isDataBlock, err = located.readVersions(file)
		}
		switch {
		case isDataBlock:
			if offset += located.byteCount; len(versions) > 0 && bytes.Compare(versions[len(versions)-1].key.UserKey, lastKey) > 0 {
				lastKey = versions[len(versions)-1].key.UserKey
				located.lastKey = lastKey
				index.blocks = append(index.blocks, located)
			}
			continue
		case err == nil && !isAfterDamage:
			index.isComplete = true
			return index, nil
		case err == nil, errors.Is(err, io.EOF):
		case !isDamage(err):
			return index, err
		case !errors.Is(damage, syscall.EIO):
			damage = err
		}
		isAfterDamage = true
		if offset, err = findBlockStart(opened, offset+1); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return index, err
		}
	}
	return index, damage
}

func newReaderFrom(file io.ReaderAt, offset int64) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(file, offset, math.MaxInt64-offset), pageBytes)
}

// readVersions returns the newest version of each key whose newest version in the table is in the block. With isAfterDamage, it omits
// deletions, which would hide older values without a mark.
func (b locatedBlock) readVersions(file reopenedFile) (versions []keyVersion, isDataBlock bool, err error) {
	defer func() { // Four bytes of a value can equal the checksum of the bytes before them.
		if cause := recover(); cause != nil {
			versions, isDataBlock, err = nil, false, fmt.Errorf("%w: decode the block at offset %d of %s: %v", pebble.ErrCorruption, b.offset, file.path, cause)
		}
	}()
	stored := make([]byte, b.byteCount)
	if _, err := (checkedBlockFile{file, new(true)}).ReadAt(stored, b.offset); err != nil {
		return nil, false, err
	}
	stored, compression := stored[:len(stored)-block.TrailerLen], block.CompressionIndicator(stored[len(stored)-block.TrailerLen])
	length, err := block.DecompressedLen(compression, stored)
	contents := make([]byte, length)
	if err = errors.Join(err, block.DecompressInto(compression, stored, contents)); err != nil {
		return nil, false, fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	if header := colblk.DecodeHeader(contents[dataHeaderBytes:]); header.Version != colblk.Version1 || int(header.Columns) != len(dataKeySchema.ColumnTypes)+dataColumnCount {
		return nil, false, nil
	}
	var decoder colblk.DataBlockDecoder
	var iterator colblk.DataBlockIter
	decoder.Init(&dataKeySchema, contents)
	iterator.InitOnce(&dataKeySchema, pebble.DefaultComparer, nil)
	// The older versions of a key are obsolete points, and only those can be in value blocks.
	if err := iterator.Init(&decoder, sstable.IterTransforms{HideObsoletePoints: true}); err != nil {
		return nil, false, err
	}
	for version := iterator.First(); version != nil; version = iterator.Next() {
		if b.isAfterDamage && isDeletion(version.K) {
			continue
		}
		versions = append(versions, keyVersion{pebble.InternalKey{UserKey: bytes.Clone(version.K.UserKey), Trailer: version.K.Trailer}, version.InPlaceValue()})
	}
	return versions, true, nil
}
