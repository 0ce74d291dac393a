package importer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"slices"
	"strconv"
)

// The encodings that replace the length of an RDB string.
const (
	encodingInt8 = iota
	encodingInt16
	encodingInt32
	encodingLZF
)

var jonesTable = crc64.MakeTable(0x95ac9329ac4bc9b5)

// rdbInput reads the primitives of an RDB file. After the first error, which it keeps, they are zero.
type rdbInput struct {
	input    io.Reader
	buffer   []byte
	checksum uint64
	err      error
}

func (r *rdbInput) fail(format string, arguments ...any) {
	r.err = cmp.Or(r.err, fmt.Errorf(format, arguments...))
}

// readBytes returns byteCount bytes, which are valid until the next read.
func (r *rdbInput) readBytes(byteCount uint64) []byte {
	r.buffer = slices.Grow(r.buffer[:0], int(byteCount))[:byteCount]
	if r.err == nil {
		_, r.err = io.ReadFull(r.input, r.buffer)
	}
	if errors.Is(r.err, io.EOF) || errors.Is(r.err, io.ErrUnexpectedEOF) {
		r.err = errors.New("the RDB file is truncated")
	}
	if r.err != nil {
		clear(r.buffer)
	}
	// Unlike hash/crc64, RDB inverts neither the initial value nor the result.
	r.checksum = ^crc64.Update(^r.checksum, jonesTable, r.buffer)
	return r.buffer
}

func (r *rdbInput) readByte() byte { return r.readBytes(1)[0] }

func (r *rdbInput) skipBytes(byteCount uint64) {
	for byteCount > 0 && r.err == nil {
		byteCount -= uint64(len(r.readBytes(min(byteCount, bufferBytes))))
	}
}

func (r *rdbInput) readLengthOrEncoding() (number uint64, isEncoding bool) {
	first := r.readByte()
	switch {
	case first < 0x40:
		return uint64(first), false
	case first < 0x80:
		return uint64(first&0x3f)<<8 | uint64(r.readByte()), false
	case first == 0x80:
		return uint64(binary.BigEndian.Uint32(r.readBytes(4))), false
	case first == 0x81:
		return binary.BigEndian.Uint64(r.readBytes(8)), false
	case first < 0xc0 || first&0x3f > encodingLZF:
		r.fail("the RDB file has the unknown length encoding %#x", first)
	}
	return uint64(first & 0x3f), true
}

func (r *rdbInput) readLength() uint64 {
	length, isEncoding := r.readLengthOrEncoding()
	if isEncoding {
		r.fail("the RDB file has a string encoding in place of a length")
	}
	return length
}

// readString skips a string of more than maxBytes, and reports that with isTooLong.
func (r *rdbInput) readString(maxBytes uint64) (text string, isTooLong bool) {
	length, isEncoding := r.readLengthOrEncoding()
	switch {
	case !isEncoding && length > maxBytes:
		r.skipBytes(length)
		return "", true
	case !isEncoding:
		return string(r.readBytes(length)), false
	case length == encodingInt8:
		return strconv.Itoa(int(int8(r.readByte()))), false
	case length == encodingInt16:
		return strconv.Itoa(int(int16(binary.LittleEndian.Uint16(r.readBytes(2))))), false
	case length == encodingInt32:
		return strconv.Itoa(int(int32(binary.LittleEndian.Uint32(r.readBytes(4))))), false
	}
	compressedLength := r.readLength()
	length = r.readLength()
	if max(length, compressedLength) > maxBytes {
		r.skipBytes(compressedLength)
		return "", true
	}
	decompressed := decompressLZF(r.readBytes(compressedLength), int(length))
	if decompressed == nil {
		r.fail("the RDB file has a corrupt compressed string")
	}
	return string(decompressed), false
}

func (r *rdbInput) skipLengths(count int) {
	for range count {
		r.readLength()
	}
}

func (r *rdbInput) skipString() { r.readString(0) }

// skipList reads a count, and calls each of skipParts that many times.
func (r *rdbInput) skipList(skipParts ...func()) {
	for count := r.readLength(); count > 0 && r.err == nil; count-- {
		for _, skipPart := range skipParts {
			skipPart()
		}
	}
}

// decompressLZF returns nil unless compressed gives exactly length bytes.
func decompressLZF(compressed []byte, length int) []byte {
	output := make([]byte, 0, length)
	for len(compressed) > 1 && len(output) < length {
		control := int(compressed[0])
		compressed = compressed[1:]
		if control < 32 {
			if control >= len(compressed) {
				return nil
			}
			output, compressed = append(output, compressed[:control+1]...), compressed[control+1:]
			continue
		}
		matchLength := control>>5 + 2
		if matchLength == 9 {
			matchLength, compressed = matchLength+int(compressed[0]), compressed[1:]
		}
		if len(compressed) == 0 {
			return nil
		}
		distance := (control&31)<<8 + int(compressed[0]) + 1
		compressed = compressed[1:]
		if distance > len(output) {
			return nil
		}
		for range matchLength {
			output = append(output, output[len(output)-distance])
		}
	}
	if len(compressed) > 0 || len(output) != length {
		return nil
	}
	return output
}
