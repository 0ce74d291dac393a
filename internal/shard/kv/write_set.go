package kv

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// AppendWrites appends the valid operations in encoded to buffer, without the guards and without
// Operation.MayOvertake. It appends nothing if buffer would exceed maxLength.
func AppendWrites(buffer, encoded []byte, maxLength int) (extended []byte, isOmitted bool) {
	decoder, start := base.NewDecoder(encoded), len(buffer)
	operations := readTransactionOperations(&decoder, make([]Operation, 0, 4))
	for index := range operations {
		operation := &operations[index]
		if operation.Code.IsGuard() {
			continue
		}
		if len(buffer)+len(operation.Key)+len(operation.Value) > maxLength {
			return buffer[:start], true
		}
		buffer = AppendTransactionOperation(buffer, operation, int(operation.position))
	}
	return buffer, false
}

// DecodeWrites decodes record.WriteSetPart.Writes. The result aliases encoded.
func DecodeWrites(encoded []byte) ([]Operation, error) {
	decoder := base.NewDecoder(encoded)
	operations := readTransactionOperations(&decoder, nil)
	return operations, decoder.Err()
}

// OmitWrites returns a copy of an encoded record.WriteSet without the writes of any shard but keptShard, which may be 0.
// It returns a record.ParticipantList as it is.
func OmitWrites(writeSet []byte, keptShard base.ShardID) []byte {
	if record.IsParticipantList(writeSet) {
		return writeSet
	}
	set, err := record.DecodeWriteSet(writeSet)
	if err != nil {
		return writeSet
	}
	for index := range set.Parts {
		if part := &set.Parts[index]; part.Shard != keptShard {
			part.Writes, part.OmitsWrites = nil, part.OmitsWrites || len(part.Writes) > 0
		}
	}
	return record.AppendWriteSet(nil, &set)
}

// OmitWritesOfAction applies OmitWrites to a valid actions command that has one action and no time.
func OmitWritesOfAction(command []byte) []byte {
	var action Action
	decoder := base.NewDecoder(command[actionsOffset:])
	action.read(&decoder)
	action.WriteSet = OmitWrites(action.WriteSet, 0)
	return AppendAction(nil, &action)
}
