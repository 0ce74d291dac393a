package pebbleutil

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// maxSearchCount bounds the calls of findBlockStart for one table, because each false result costs a pass over the file.
	maxSearchCount = 64
	// pageBytes is the unit in which reads fail.
	pageBytes = 4 << 10
	// blockStartBytes covers the bytes that isBlockStart examines.
	blockStartBytes = 16
)

// findBlockStart returns the first offset from start on whose bytes satisfy isBlockStart, or else the start of the page after
// an unreadable one. The error is io.EOF if there is neither.
func findBlockStart(file io.ReaderAt, start int64) (offset int64, err error) {
	for contents := newReaderFrom(file, start); ; start++ {
		next, err := contents.Peek(blockStartBytes)
		if isDamage(err) {
			return ((start+int64(len(next)))/pageBytes + 1) * pageBytes, nil
		} else if err != nil || isBlockStart(next) {
			return start, err
		}
		_, _ = contents.Discard(1) // The byte is buffered.
	}
}

// isBlockStart reports whether stored, which has blockStartBytes, starts with the header of a data block, or with its Snappy encoding.
func isBlockStart(stored []byte) bool {
	// The header continues with the number of rows, and the type of the first column.
	const firstColumnIndex = dataHeaderBytes + 7
	if hasDataHeader(stored) && colblk.DataType(stored[firstColumnIndex]) == dataKeySchema.ColumnTypes[0] {
		return true
	}
	// Snappy starts with the decoded length and the tag of a literal. Further bytes follow a tag above maxInlineLength.
	const maxLengthBytes, maxInlineLength = 4, 59
	_, lengthBytes := binary.Uvarint(stored[:maxLengthBytes])
	if lengthBytes <= 0 || stored[lengthBytes]&3 != 0 {
		return false
	}
	// The literal has at least one byte more than literalLength.
	literalLength := int(stored[lengthBytes] >> 2)
	return literalLength > dataHeaderBytes && hasDataHeader(stored[lengthBytes+1+max(literalLength-maxInlineLength, 0):])
}

// hasDataHeader examines the version, and the low byte of the number of columns. Snappy can encode the next byte as a copy.
func hasDataHeader(contents []byte) bool {
	return colblk.Version(contents[dataHeaderBytes]) == colblk.Version1 && int(contents[dataHeaderBytes+1]) == len(dataKeySchema.ColumnTypes)+dataColumnCount
}
