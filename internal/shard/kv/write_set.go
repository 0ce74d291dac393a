package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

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

// DecodeWriteSet is record.DecodeWriteSet, except that the result has its digest and no guards.
func DecodeWriteSet(encoded []byte) (record.WriteSet, error) {
	set, err := record.DecodeWriteSet(encoded)
	if err != nil || !set.IsWhole {
		return set, err
	}
	var operations []Operation
	for index := range set.Parts {
		part := &set.Parts[index]
		decoder := base.NewDecoder(part.Writes)
		operations = readTransactionOperations(&decoder, operations)
		if decoder.Err() != nil {
			return set, decoder.Err()
		}
		part.Writes, _ = AppendWrites(nil, part.Writes, math.MaxInt)
	}
	slices.SortFunc(operations, func(left, right Operation) int { return cmp.Compare(left.position, right.position) })
	var digested []byte
	for position := range operations {
		digested = AppendTransactionOperation(digested, &operations[position], position)
	}
	set.IsWhole, set.Digest = false, record.ComputeDigest(digested)
	return set, nil
}

// AppendOperationsField appends the encoded operations of an action or a message that has writeSet. If a whole
// write set contains them, only their offset and length are appended.
func AppendOperationsField(buffer, operations, writeSet []byte) []byte {
	if record.IsWholeWriteSet(writeSet) {
		offset := bytes.Index(writeSet[1:], operations) + 1
		buffer = binary.AppendUvarint(buffer, uint64(offset))
		if offset > 0 {
			return binary.AppendUvarint(buffer, uint64(len(operations)))
		}
	}
	return base.AppendBytes(buffer, operations)
}

// ReadOperationsField reads a field written by AppendOperationsField.
func ReadOperationsField(decoder *base.Decoder, writeSet []byte) []byte {
	var offset uint64
	if record.IsWholeWriteSet(writeSet) {
		offset = decoder.ReadUvarint()
	}
	if offset == 0 {
		return decoder.ReadBytes()
	}
	end := offset + decoder.ReadUvarint()
	if end < offset || end > uint64(len(writeSet)) {
		decoder.Fail("range of a write set")
		return nil
	}
	return writeSet[offset:end:end]
}

// DecodeWrites decodes record.WriteSetPart.Writes. The result aliases encoded.
func DecodeWrites(encoded []byte) ([]Operation, error) {
	decoder := base.NewDecoder(encoded)
	operations := readTransactionOperations(&decoder, nil)
	return operations, decoder.Err()
}

// OmitWrites returns a copy of an encoded record.WriteSet without the writes of any shard but keptShard, which may be 0.
func OmitWrites(writeSet []byte, keptShard base.ShardID) []byte {
	set, err := DecodeWriteSet(writeSet)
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
