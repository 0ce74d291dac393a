package kv

import (
	"errors"
	"math"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// minLargeValueBytes is the size from which reading a value costs more than finding its key.
	minLargeValueBytes = 4 << 10
	// maxRequestReadBytes is the size of the values loaded for one logged request at which it fails.
	maxRequestReadBytes = 256 << 20
	// readBytesPerOutputByte makes such a request the last one of its entry.
	readBytesPerOutputByte = maxRequestReadBytes / maxEntryOutputBytes
)

// statusReadTooLarge is like StatusTooLarge, for maxRequestReadBytes. No action has it, so no peer gets it.
const statusReadTooLarge Status = math.MaxUint8

var (
	errReadTooLarge   = errors.New("request reads more than the limit of 256 MiB")
	replyReadTooLarge = NewErrorReply("ERR " + errReadTooLarge.Error())
)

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
