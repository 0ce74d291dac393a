package pebbleutil

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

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
	// isComplete means that an intact block of another kind follows the last one.
	isComplete bool
}

type locatedBlock struct {
	// byteCount includes the trailer.
	offset, byteCount int64
	lastKey           []byte
}

// keyVersion is one entry of a data block.
type keyVersion struct {
	key   pebble.InternalKey
	value []byte
}

// rebuildIndex returns the data blocks before the first damaged one, also with an error.
func rebuildIndex(file reopenedFile) (index rebuiltIndex, err error) {
	opened, err := file.fileSystem.Open(file.path)
	if err != nil {
		return index, err
	}
	defer opened.Close()
	for contents, offset := bufio.NewReader(opened), int64(0); ; {
		located := locatedBlock{offset: offset}
		if located.byteCount, err = measureBlock(contents); errors.Is(err, io.EOF) {
			return index, nil
		} else if err != nil {
			return index, err
		}
		versions, isDataBlock, err := located.readVersions(file)
		if !isDataBlock {
			index.isComplete = err == nil
			return index, err
		}
		if offset += located.byteCount; len(versions) > 0 {
			located.lastKey = versions[len(versions)-1].key.UserKey
			index.blocks = append(index.blocks, located)
		}
	}
}

// measureBlock consumes the shortest prefix of contents that ends with the checksum of its other bytes, and returns its length.
func measureBlock(contents *bufio.Reader) (byteCount int64, err error) {
	var checksum uint32
	for {
		next, err := contents.Peek(1 + crc32.Size)
		if err != nil {
			return 0, err
		}
		checksum, byteCount = crc32.Update(checksum, castagnoliTable, next[:1]), byteCount+1
		if maskChecksum(checksum) == binary.LittleEndian.Uint32(next[1:]) {
			_, err := contents.Discard(len(next))
			return byteCount + crc32.Size, err
		}
		_, _ = contents.Discard(1) // The byte is buffered.
	}
}

// readVersions returns the newest version of each key whose newest version in the table is in the block.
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
		versions = append(versions, keyVersion{pebble.InternalKey{UserKey: bytes.Clone(version.K.UserKey), Trailer: version.K.Trailer}, version.InPlaceValue()})
	}
	return versions, true, nil
}
