package base

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrUnknownVersion means that intact data has a format that this release cannot read. Unlike
// ErrCorrupt, it stops a node without quarantining its data.
var ErrUnknownVersion = errors.New("run the release that wrote the data")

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

// Decoder reads fields from a byte slice. After the first malformed field, every read returns a
// zero value and Err returns an error that wraps ErrCorrupt or ErrUnknownVersion.
type Decoder struct {
	remaining []byte
	err       error
}

// NewDecoder returns a decoder of data. The slices that it returns alias data.
func NewDecoder(data []byte) Decoder { return Decoder{remaining: data} }

// Err returns the first decoding error.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of unread bytes, which is 0 after an error.
func (d *Decoder) Len() int { return len(d.remaining) }

// Fail records that the named field is malformed, unless an error is already recorded.
func (d *Decoder) Fail(field string) {
	if d.err == nil {
		d.FailWith(fmt.Errorf("malformed %s with %d bytes remaining: %w", field, len(d.remaining), ErrCorrupt))
	}
}

// FailWith records err, unless an error is already recorded.
func (d *Decoder) FailWith(err error) { d.err, d.remaining = cmp.Or(d.err, err), nil }

// ReadUvarint reads an unsigned variable-length integer.
func (d *Decoder) ReadUvarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.Fail("integer")
		return 0
	}
	d.remaining = d.remaining[length:]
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
	if count > uint64(len(d.remaining)) {
		d.Fail("length")
		return 0
	}
	return int(count)
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if len(d.remaining) == 0 {
		d.Fail("byte")
		return 0
	}
	value := d.remaining[0]
	d.remaining = d.remaining[1:]
	return value
}

// ReadVersion reads the one-byte version of the named format, and fails with ErrUnknownVersion
// unless it equals expected.
func (d *Decoder) ReadVersion(format string, expected uint8) {
	if version := d.ReadUint8(); d.err == nil && version != expected {
		d.FailWith(fmt.Errorf("%s has format version %d, but this release reads version %d: %w", format, version, expected, ErrUnknownVersion))
	}
}

// ReadBytes reads a field written by AppendBytes.
func (d *Decoder) ReadBytes() []byte {
	length := d.ReadCount()
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

// ReadRest returns all unread bytes.
func (d *Decoder) ReadRest() []byte {
	value := d.remaining
	d.remaining = nil
	return value
}

// ReadUint64 reads eight bytes in little-endian order.
func (d *Decoder) ReadUint64() uint64 {
	if len(d.remaining) < 8 {
		d.Fail("64-bit integer")
		return 0
	}
	value := binary.LittleEndian.Uint64(d.remaining)
	d.remaining = d.remaining[8:]
	return value
}
