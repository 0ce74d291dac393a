package record

import (
	"encoding/binary"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// The first byte of a stored value selects its layout.
const (
	valuePersistent = 0 // data
	valueExpiring   = 1 // expiry time (8 bytes, big-endian) | data
)

// Value is the value of a user's key.
type Value struct {
	Data []byte
	// ExpiresAtMillis is a Unix time in milliseconds, or 0 if the key does not expire.
	ExpiresAtMillis int64
}

// IsExpired reports whether the value no longer exists when its shard's clock is at clockMillis.
func (v Value) IsExpired(clockMillis int64) bool {
	return v.ExpiresAtMillis != 0 && v.ExpiresAtMillis <= clockMillis
}

// AppendValue appends the encoding of value to buffer.
func AppendValue(buffer []byte, value Value) []byte {
	if value.ExpiresAtMillis == 0 {
		return append(append(buffer, valuePersistent), value.Data...)
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, valueExpiring), uint64(value.ExpiresAtMillis))
	return append(buffer, value.Data...)
}

// DecodeValue decodes a record of KindValue. The result aliases data.
func DecodeValue(data []byte) (Value, error) {
	switch {
	case len(data) >= 1 && data[0] == valuePersistent:
		return Value{Data: data[1:]}, nil
	case len(data) >= 9 && data[0] == valueExpiring:
		return Value{Data: data[9:], ExpiresAtMillis: int64(binary.BigEndian.Uint64(data[1:]))}, nil
	case len(data) >= 1 && data[0] > valueExpiring:
		return Value{}, fmt.Errorf("value record has the unknown layout %d: %w", data[0], base.ErrUnknownVersion)
	}
	return Value{}, fmt.Errorf("value record of %d bytes is truncated: %w", len(data), base.ErrCorrupt)
}
