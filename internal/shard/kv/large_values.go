package kv

import (
	"errors"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// minLargeValueBytes is the size from which reading a value costs more than finding its key.
	minLargeValueBytes = 4 << 10
	// maxRequestReadBytes is the size of the values loaded for one logged request at which it fails.
	maxRequestReadBytes = 256 << 20
	// readBytesPerOutputByte makes such a request the last one of its entry.
	readBytesPerOutputByte = maxRequestReadBytes / maxEntryOutputBytes
	// maxUntriedLoadCount is the number of values that cannot exceed maxRequestReadBytes.
	maxUntriedLoadCount = maxRequestReadBytes / MaxValueBytes
)

// statusReadTooLarge is like StatusTooLarge, for maxRequestReadBytes. No action has it, so no peer gets it.
const statusReadTooLarge Status = math.MaxUint8

var (
	errReadTooLarge   = errors.New("request reads more than the limit of 256 MiB")
	replyReadTooLarge = NewErrorReply("ERR " + errReadTooLarge.Error())
)

// padForTrial keeps a request that writes atomic if one of its reads could fail at maxRequestReadBytes.
// checkRequestLimits tries a request by its number of operations, not of keys, and that rule is part of the
// log format. So padForTrial appends EXISTS operations without keys until the request is tried.
func padForTrial(operations []Operation) []Operation {
	operationCount, loadCount, mayFailRead := 0, 0, false
	for index := range operations {
		if operation := &operations[index]; !isBlindWrite(*operation) {
			// MSETEX can load the key of a pair twice, so its values count too.
			operationCount, loadCount = operationCount+1, loadCount+max(1, len(operation.Keys))
			mayFailRead = mayFailRead || (!operation.Code.IsWrite() && loadCount > maxUntriedLoadCount)
		}
	}
	if !mayFailRead || operationCount > maxUntriedLoadCount || !hasWrite(operations) {
		return operations
	}
	return slices.Concat(operations, slices.Repeat([]Operation{{Code: CodeExists}}, maxUntriedLoadCount+1-operationCount))
}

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
