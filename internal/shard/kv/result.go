package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// Status is the outcome of one applied command.
type Status uint8

// The outcomes, with the fields of Result that each uses.
const (
	// StatusDone means success. For operations, Payload holds the replies.
	StatusDone Status = iota
	// StatusWaiting means that the command is queued behind an intent, with sequence Number. Its
	// final result comes as a Resumed entry of a later command.
	StatusWaiting
	// StatusConflict means that the command could not wait for an intent, and was not applied.
	StatusConflict
	// StatusFenced means that a restore has fenced the shard, and the command was not applied.
	StatusFenced
	// StatusWatchFailed means that a watched key changed, and the command was not applied.
	StatusWatchFailed
	// StatusPrepared means that the intent with sequence Number exists.
	StatusPrepared
	// StatusFailed means that a step failed with the error reply in Payload. Number ranks the
	// failure: the index of a false guard, or MaxStepCount plus the index of a step with an error.
	StatusFailed
	// StatusRecorded means that Payload holds the transaction record in force.
	StatusRecorded
)

// Result is the outcome of one command.
type Result struct {
	Status  Status
	Number  uint64
	Payload []byte
}

// Resumed is the final result of a command that had StatusWaiting.
type Resumed struct {
	Sequence uint64
	// Coordinator and AttemptKey are those of a prepare command. Coordinator is 0 for operations.
	Coordinator base.NodeID
	AttemptKey  AttemptKey
	Result      Result
}

// encodedOK is what Apply returns for every plain SET.
var encodedOK = AppendResult(nil, Result{Payload: appendReply(nil, &ReplyOK)})

// AppendResult appends the encoding of result to buffer.
func AppendResult(buffer []byte, result Result) []byte {
	return base.AppendBytes(binary.AppendUvarint(append(buffer, byte(result.Status)), result.Number), result.Payload)
}

// ReadResult reads a field written by AppendResult.
func ReadResult(decoder *base.Decoder) Result {
	result := Result{Status: Status(decoder.ReadUint8()), Number: decoder.ReadUvarint(), Payload: decoder.ReadBytes()}
	if result.Status > StatusRecorded {
		decoder.Fail("result status")
	}
	return result
}

func encodeResults(result Result, resumed []Resumed) []byte {
	buffer := AppendResult(make([]byte, 0, 16+len(result.Payload)), result)
	for _, entry := range resumed {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, entry.Sequence), uint64(entry.Coordinator))
		buffer = AppendResult(AppendAttemptKey(buffer, entry.AttemptKey), entry.Result)
	}
	return buffer
}

// DecodeResults decodes what Machine.Apply returned: the result of the command, and the results
// of the waiting commands that it released. They alias data.
func DecodeResults(data []byte) (result Result, resumed []Resumed, err error) {
	decoder := base.NewDecoder(data)
	result = ReadResult(&decoder)
	for decoder.Len() > 0 {
		resumed = append(resumed, Resumed{
			Sequence: decoder.ReadUvarint(), Coordinator: base.NodeID(decoder.ReadUvarint()),
			AttemptKey: ReadAttemptKey(&decoder), Result: ReadResult(&decoder),
		})
	}
	return result, resumed, decoder.Err()
}
