package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// Status is the outcome of one applied command or action.
type Status uint8

// The outcomes, with the fields of Result that each uses. Peers exchange the numbers.
const (
	// StatusDone means success. For operations, Payload holds the replies, and for actions their results.
	StatusDone Status = iota
	// StatusWaiting means that the command is queued, with sequence Number, behind a key of Slot. Its
	// final result comes in Events.Resumed, possibly before this one.
	StatusWaiting
	// StatusConflict means that the command was not applied. A participant has stored that as its vote.
	StatusConflict
	// StatusFenced is like StatusConflict, because a restore has fenced the shard.
	StatusFenced
	// StatusWatchFailed means that a watched key changed, and the command was not applied.
	StatusWatchFailed
	// StatusPrepared is a grant with an intent that has the sequence Number.
	StatusPrepared
	// StatusCommitted is a grant with the sequence Number whose keys are written.
	StatusCommitted
	// StatusFailed is a refusal, because an operation on a key of Slot failed with the error reply in
	// Payload. Number ranks the failure: the index of a false guard, or MaxStepCount plus the index of
	// an operation with an error.
	StatusFailed
	// StatusRecorded means that Payload holds the transaction record in force, if there is one.
	StatusRecorded
	// StatusReclaimed means that the attempt is below the watermark Number, and gets no vote. It is
	// no refusal, because an earlier grant may have been released.
	StatusReclaimed
	// StatusOutOfOrder means that a predecessor or the time is missing. Nothing was stored.
	StatusOutOfOrder
	// StatusTooLarge means that the operations would write too much, and were not applied.
	StatusTooLarge
	// StatusExpiring is like StatusConflict, because the key of an operation with MayOvertake has an
	// expiry or is near an overflow. A repeated request gets StatusConflict.
	StatusExpiring
)

// Result is the outcome of one command or action.
type Result struct {
	Status  Status
	Slot    base.Slot
	Number  uint64
	Payload []byte
}

// Resumed is the final result of a command that had StatusWaiting.
type Resumed struct {
	Sequence uint64
	// Key is zero for an operations command.
	Key    AttemptKey
	Result Result
}

// encodedOK is what Apply returns for every plain SET.
var encodedOK = encodeResult(Result{Payload: appendReply(nil, &ReplyOK)})

// AppendResult appends the encoding of result to buffer.
func AppendResult(buffer []byte, result Result) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(result.Status)), uint64(result.Slot))
	return base.AppendBytes(binary.AppendUvarint(buffer, result.Number), result.Payload)
}

// ReadResult reads a field written by AppendResult.
func ReadResult(decoder *base.Decoder) Result {
	result := Result{
		Status: Status(decoder.ReadUint8()), Slot: base.Slot(decoder.ReadUvarint() % base.SlotCount),
		Number: decoder.ReadUvarint(), Payload: decoder.ReadBytes(),
	}
	if result.Status > StatusExpiring {
		decoder.FailUnknown("result status", uint64(result.Status))
	}
	return result
}

// resultTrailerLength is what encodeResult adds to a payload.
const resultTrailerLength = 9

// encodeResult returns the reply of Machine.Apply. It takes ownership of result.Payload, which can be
// too large to copy.
func encodeResult(result Result) []byte {
	return append(binary.LittleEndian.AppendUint64(slices.Grow(result.Payload, resultTrailerLength), result.Number), byte(result.Status))
}

// DecodeResult decodes what Machine.Apply returned. The result aliases data, and has no Slot.
func DecodeResult(data []byte) (Result, error) {
	end := len(data) - resultTrailerLength
	if end < 0 {
		return Result{}, fmt.Errorf("result has %d bytes, expected at least %d: %w", len(data), resultTrailerLength, base.ErrCorrupt)
	}
	return Result{Status: Status(data[len(data)-1]), Number: binary.LittleEndian.Uint64(data[end:]), Payload: data[:end:end]}, nil
}
