package base

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// ErrUnknownVersion means that intact data has a format that this release cannot read. Unlike
// ErrCorrupt, it stops a node without quarantining its data.
var ErrUnknownVersion = NewError("unknown_version", "run the release that wrote the data")

// CodedError is a sentinel error that other nodes recognize by Code, so that a release may reword it.
type CodedError struct{ Code, Message string }

func (e *CodedError) Error() string { return e.Message }

// NewError returns a *CodedError. Use it for each sentinel that the caller of a peer tests for.
func NewError(code, message string) error { return &CodedError{code, message} }

// AppendBytes appends value to buffer, preceded by its length as a uvarint.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendUvarints appends each of values to buffer as a uvarint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendLargeUvarint is binary.AppendUvarint, without a loop if value takes nine bytes.
func AppendLargeUvarint(buffer []byte, value uint64) []byte {
	lastByte := byte(value >> 56)
	if lastByte == 0 || lastByte >= 0x80 {
		return binary.AppendUvarint(buffer, value)
	}
	groups := value&0x0fffffff | value<<4&0x0fffffff_00000000
	groups = groups&0x00003fff_00003fff | groups<<2&0x3fff0000_3fff0000
	groups = groups&0x007f007f_007f007f | groups<<1&0x7f007f00_7f007f00
	return append(binary.LittleEndian.AppendUint64(buffer, groups|0x80808080_80808080), lastByte)
}

// Decoder reads fields from a byte slice. After the first malformed field, every read returns a
// zero value and Err returns an error that wraps ErrCorrupt or ErrUnknownVersion.
type Decoder struct {
	// data[offset:] is unread. Advancing a slice instead would write a pointer for each field.
	data   []byte
	offset int
	err    error
}

// NewDecoder returns a decoder of data. The slices that it returns alias data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Err returns the first decoding error.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of unread bytes, which is 0 after an error.
func (d *Decoder) Len() int { return len(d.data) - d.offset }

// Fail records that the named field is malformed, unless an error is already recorded.
func (d *Decoder) Fail(field string) {
	if d.err == nil {
		d.FailWith(fmt.Errorf("malformed %s with %d bytes remaining: %w", field, d.Len(), ErrCorrupt))
	}
}

// FailUnknown records that the named operation code, kind or flag has a value that only another
// release can have written. The error wraps ErrUnknownVersion.
func (d *Decoder) FailUnknown(field string, value uint64) {
	d.FailWith(fmt.Errorf("%s %#x is unknown to this release: %w", field, value, ErrUnknownVersion))
}

// ReadFlags reads one byte of flags, and fails with ErrUnknownVersion if it has any outside known.
func (d *Decoder) ReadFlags(field string, known uint8) uint8 {
	flags := d.ReadUint8()
	if flags&^known != 0 {
		d.FailUnknown(field, uint64(flags&^known))
	}
	return flags
}

// FailWith records err, unless an error is already recorded.
func (d *Decoder) FailWith(err error) { *d = Decoder{err: cmp.Or(d.err, err)} }

// ReadUvarint reads an unsigned variable-length integer.
func (d *Decoder) ReadUvarint() uint64 {
	data, offset := d.data, uint(d.offset)
	if offset < uint(len(data)) && data[offset] < 0x80 {
		d.offset++
		return uint64(data[offset])
	}
	value, length := binary.Uvarint(data[offset:])
	if length <= 0 {
		d.Fail("integer")
		return 0
	}
	d.offset += length
	return value
}

// ReadVarint reads a signed variable-length integer in zigzag encoding.
func (d *Decoder) ReadVarint() int64 {
	value := d.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the length of a list whose elements take at least one byte each.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(d.Len()) {
		d.Fail("length")
		return 0
	}
	return int(count)
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if d.Len() == 0 {
		d.Fail("byte")
		return 0
	}
	value := d.data[d.offset]
	d.offset++
	return value
}

// ReadVersion reads the one-byte version of the named format, and fails with ErrUnknownVersion
// unless it equals expected.
func (d *Decoder) ReadVersion(format string, expected uint8) {
	d.ReadVersionInRange(format, expected, expected)
}

// ReadVersionInRange is ReadVersion for a format whose versions from oldest to newest are readable.
func (d *Decoder) ReadVersionInRange(format string, oldest, newest uint8) uint8 {
	version := d.ReadUint8()
	if d.err == nil && (version < oldest || version > newest) {
		d.FailWith(fmt.Errorf("%s has format version %d, but this release reads version %d: %w", format, version, newest, ErrUnknownVersion))
	}
	return version
}

// ReadBytes reads a field written by AppendBytes.
func (d *Decoder) ReadBytes() []byte {
	if data, offset := d.data, d.offset; offset < len(data) && int(data[offset]) < min(len(data)-offset, 0x80) {
		end := offset + 1 + int(data[offset])
		d.offset = end
		return data[offset+1 : end : end]
	}
	length := d.ReadCount()
	d.offset += length
	return d.data[d.offset-length : d.offset : d.offset]
}

// ReadRest returns all unread bytes.
func (d *Decoder) ReadRest() []byte {
	value := d.data[d.offset:]
	d.data, d.offset = nil, 0
	return value
}

// ReadUint64 reads eight bytes in little-endian order.
func (d *Decoder) ReadUint64() uint64 {
	if d.Len() < 8 {
		d.Fail("64-bit integer")
		return 0
	}
	value := binary.LittleEndian.Uint64(d.data[d.offset:])
	d.offset += 8
	return value
}
