package kv

import "github.com/lirawell/stillpoint/internal/shard/record"

const (
	// minLargeValueBytes is the size from which reading a value costs more than finding its key.
	minLargeValueBytes = 4 << 10
	// maxRequestReadBytes is the size of the values loaded for one logged request at which its reads fail.
	maxRequestReadBytes = 256 << 20
	// readBytesPerOutputByte makes such a request the last one of its entry.
	readBytesPerOutputByte = maxRequestReadBytes / maxEntryOutputBytes
)

var replyReadTooLarge = NewErrorReply("ERR request reads more than the limit of 256 MiB")

// largeValueExpiries has the expiry times, or 0, of the large values that a command has loaded and not
// written since. A request can name one key a million times, and must not load its value each time.
type largeValueExpiries map[string]int64

func (e *largeValueExpiries) noteValue(key []byte, value record.Value) {
	if len(value.Data) < minLargeValueBytes {
		return
	}
	if *e == nil {
		*e = largeValueExpiries{}
	}
	(*e)[string(key)] = value.ExpiresAtMillis
}
