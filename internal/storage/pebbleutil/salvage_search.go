package pebbleutil

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// pageBytes is the unit in which reads fail.
	pageBytes = 4 << 10
	// blockStartBytes covers the bytes that readBlockLimit examines.
	blockStartBytes = 64
)

// findBlockStart returns the first offset from start on at which readBlockLimit finds a header, or else the start of the page after
// an unreadable one. The error is io.EOF if there is neither.
func findBlockStart(file io.ReaderAt, start int64) (offset int64, err error) {
	for contents := newReaderFrom(file, start); ; start++ {
		next, err := contents.Peek(blockStartBytes)
		if isDamage(err) {
			return ((start+int64(len(next)))/pageBytes + 1) * pageBytes, nil
		} else if err != nil || readBlockLimit(next) > 0 {
			return start, err
		}
		_, _ = contents.Discard(1) // The byte is buffered.
	}
}

// readBlockLimit returns an upper bound of the size of the data block, with its trailer, whose plain or Snappy-encoded header
// starts stored, or 0 if there is none. stored has blockStartBytes.
func readBlockLimit(stored []byte) int64 {
	return max(readPlainBlockLimit(stored), readSnappyBlockLimit(stored))
}

func readPlainBlockLimit(stored []byte) int64 {
	// The header continues with the number of rows, and the type and the offset of each column.
	const firstColumnIndex, columnBytes, maxPaddingBytes = dataHeaderBytes + 7, 5, 64
	if !hasDataHeader(stored) || colblk.DataType(stored[firstColumnIndex]) != dataKeySchema.ColumnTypes[0] {
		return 0
	}
	// The first literal of a Snappy block has the start of a header too, and then other bytes.
	var offset uint32
	for column := range len(dataKeySchema.ColumnTypes) + dataColumnCount {
		next := binary.LittleEndian.Uint32(stored[firstColumnIndex+column*columnBytes+1:])
		if next < offset || colblk.DataType(stored[firstColumnIndex+column*columnBytes]) > colblk.DataTypePrefixBytes {
			return 0
		}
		offset = next
	}
	// The last column is a bitmap with a summary, and takes less than two bits for each row.
	return int64(offset) + int64(colblk.DecodeHeader(stored[dataHeaderBytes:]).Rows)/4 + maxPaddingBytes + block.TrailerLen
}

// Pebble stores the encoding of a block only if that is shorter than the block.
func readSnappyBlockLimit(stored []byte) int64 {
	// Snappy starts with the decoded length and the tag of a literal. Further bytes follow a tag above maxInlineLength.
	const maxLengthBytes, maxInlineLength = 4, 59
	decodedLength, lengthBytes := binary.Uvarint(stored[:maxLengthBytes])
	if lengthBytes <= 0 || stored[lengthBytes]&3 != 0 {
		return 0
	}
	// The literal has at least one byte more than literalLength.
	literalLength := int(stored[lengthBytes] >> 2)
	if literalLength <= dataHeaderBytes || !hasDataHeader(stored[lengthBytes+1+max(literalLength-maxInlineLength, 0):]) {
		return 0
	}
	return int64(decodedLength) + block.TrailerLen
}

// hasDataHeader examines the version, and the low byte of the number of columns. Snappy can encode the next byte as a copy.
func hasDataHeader(contents []byte) bool {
	return colblk.Version(contents[dataHeaderBytes]) == colblk.Version1 && int(contents[dataHeaderBytes+1]) == len(dataKeySchema.ColumnTypes)+dataColumnCount
}
