package pebbleutil

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// ordinaryBlockBytes bounds a data block without a large value.
	ordinaryBlockBytes = 64 << 10
	// maxFailedPassCount bounds the bytes that are searched in vain for the checksums of larger blocks, in sizes of the file.
	// Damaged blocks add up to 1. Only a damaged value that is full of false headers reaches the limit.
	maxFailedPassCount = 64
)

// blockMeter finds the ends of the blocks of one file, in a total time that is linear in the size of the file.
type blockMeter struct {
	file                   io.ReaderAt
	fileBytes, failedBytes int64
}

// measureBlock returns the size of the intact block at offset, or else io.EOF or the error of a read.
func (m *blockMeter) measureBlock(offset int64, isAfterDamage bool) (byteCount int64, err error) {
	var limit int64
	isCompressed := false
	// The reads below repeat any error.
	if start, err := newReaderFrom(m.file, offset).Peek(blockStartBytes); err == nil {
		limit, isCompressed = readBlockLimit(start), readSnappyBlockLimit(start) > 0 && readPlainBlockLimit(start) == 0
	}
	switch {
	case limit == 0 && !isAfterDamage:
		limit = m.fileBytes // It may be an index or a filter.
	case limit == 0 || m.failedBytes > maxFailedPassCount*m.fileBytes:
		limit = min(cmp.Or(limit, ordinaryBlockBytes), ordinaryBlockBytes)
	}
	if isCompressed {
		// The byte before a header can pass for a part of its decoded length, which multiplies limit by 128.
		byteCount, err = skipSnappyBlock(bufio.NewReader(io.NewSectionReader(m.file, offset, limit)))
		limit = byteCount + block.TrailerLen
	}
	if err == nil {
		byteCount, err = findChecksum(bufio.NewReaderSize(io.NewSectionReader(m.file, offset, limit), pageBytes))
	}
	if err != nil {
		m.failedBytes += byteCount
	}
	return byteCount, err
}

// skipSnappyBlock consumes one block of the Snappy format. It returns the number of consumed bytes, also with an error, which is
// io.EOF for an invalid block.
func skipSnappyBlock(contents *bufio.Reader) (byteCount int64, err error) {
	const maxElementHeaderBytes, maxInlineLength = 5, 59 // The trailer follows each element, so Peek finds that many bytes.
	next, err := contents.Peek(maxElementHeaderBytes)
	decodedLength, size := binary.Uvarint(next)
	for position := uint64(0); err == nil; {
		size, err = contents.Discard(size)
		if byteCount += int64(size); err != nil || position == decodedLength {
			break
		}
		if next, err = contents.Peek(maxElementHeaderBytes); err != nil {
			break
		}
		length, operand, copyOffset := uint64(next[0]>>2), uint64(binary.LittleEndian.Uint32(next[1:])), uint64(0)
		switch next[0] & 3 {
		case 0:
			operandBytes := max(int(length)-maxInlineLength, 0)
			if operandBytes > 0 {
				length = operand & (1<<(8*operandBytes) - 1)
			}
			size = 1 + operandBytes + int(length+1)
		case 1:
			length, copyOffset, size = length&7+3, length>>3<<8|operand&0xff, 2
		case 2:
			copyOffset, size = operand&0xffff, 3
		default:
			copyOffset, size = operand, 5
		}
		if copyOffset > position || position+length >= decodedLength {
			return byteCount, io.EOF
		}
		position += length + 1
	}
	return byteCount, err
}

// findChecksum consumes the shortest prefix of contents that ends with the checksum of its other bytes. It returns the number of
// consumed bytes, also with an error.
func findChecksum(contents *bufio.Reader) (byteCount int64, err error) {
	var checksum uint32
	for {
		next, err := contents.Peek(1 + crc32.Size)
		if err != nil {
			return byteCount, err
		}
		checksum, byteCount = crc32.Update(checksum, castagnoliTable, next[:1]), byteCount+1
		if maskChecksum(checksum) == binary.LittleEndian.Uint32(next[1:]) {
			_, err := contents.Discard(len(next))
			return byteCount + crc32.Size, err
		}
		_, _ = contents.Discard(1) // The byte is buffered.
	}
}
