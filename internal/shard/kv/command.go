package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// commandVersion is the first byte of an encoded command until SetCommandVersion, and of waiter and
// watch records. Package legacy applies version 1.
const commandVersion = 2

// commandKind is the second byte of a command. The numbers are a stored format.
type commandKind uint8

const (
	commandSet        commandKind = 1
	commandOperations commandKind = 2
	commandCancel     commandKind = 3
	commandWatch      commandKind = 4
	commandUnwatch    commandKind = 5
	commandReclaim    commandKind = 6
	commandFence      commandKind = 7
	commandUnfence    commandKind = 8
	commandActions    commandKind = 9
	commandResume     commandKind = 10
	commandAdvance    commandKind = 11
	commandRetire     commandKind = 12
	commandRedo       commandKind = 13
	commandShare      commandKind = 14
	// These two add a resendCheck to commandOperations, and a watchOrigin to commandWatch.
	commandCheckedOperations commandKind = 15
	commandOwnedWatch        commandKind = 16
	// commandCompressed is followed by another command as an S2 block.
	commandCompressed commandKind = 17
	// These four need base.FeatureExecDigests. The first is commandCheckedOperations with an execIdentity.
	commandIdentifiedOperations commandKind = 32
	commandFailWatch            commandKind = 33
	commandCloseExecBucket      commandKind = 34
	commandRetireExecBucket     commandKind = 35
)

// command is a decoded command. Its kind says which fields are set. They alias the encoding.
type command struct {
	kind       commandKind
	timeMillis int64
	// number is a sequence, a fence epoch, a term, or the number of a share or a bucket.
	number      uint64
	share       record.Checksum
	keys        [][]byte
	operations  []Operation
	watches     []Watch
	resendCheck resendCheck
	origin      watchOrigin
	// actions is the encoded list of an actions command. readAction decodes one into action and operations.
	actions    []byte
	action     Action
	advance    Advance
	retirement Retirement
}

func appendCommandKind(buffer []byte, kind commandKind) []byte {
	return append(buffer, commandVersion, byte(kind))
}

func isPlainSet(operations []Operation, watches []Watch) bool {
	return len(operations) == 1 && operations[0].Code == CodeSet && operations[0].Flags == 0 && len(watches) == 0
}

func isSetCommand(data []byte) bool {
	return len(data) >= 2 && commandKind(data[1]) == commandSet && isKnownCommandVersion(data[0])
}

// appendSetCommand encodes a plain SET as its finished record, which replicas store unchanged.
func appendSetCommand(buffer, key, value []byte) []byte {
	buffer = binary.AppendUvarint(appendCommandKind(buffer, commandSet), uint64(record.PrefixLength+len(key)))
	return record.AppendValue(record.AppendValueKey(buffer, key), record.Value{Data: value})
}

// AppendOperationsCommand appends the command that executes operations atomically, provided that
// all watches are intact. timeMillis is the proposer's estimate of the shard's time.
func AppendOperationsCommand(buffer []byte, timeMillis int64, operations []Operation, watches []Watch) []byte {
	if isPlainSet(operations, watches) {
		return appendSetCommand(buffer, operations[0].Key, operations[0].Value)
	}
	return appendOperationsBody(appendCommandKind(buffer, commandOperations), timeMillis, operations, watches)
}

// appendCheckedCommand is AppendOperationsCommand with check, which may be nil.
func appendCheckedCommand(buffer []byte, check *resendCheck, timeMillis int64, operations []Operation, watches []Watch) []byte {
	if check == nil {
		return AppendOperationsCommand(buffer, timeMillis, operations, watches)
	}
	return appendOperationsBody(check.appendTo(buffer), timeMillis, operations, watches)
}

func appendOperationsBody(buffer []byte, timeMillis int64, operations []Operation, watches []Watch) []byte {
	buffer = binary.AppendUvarint(binary.AppendVarint(buffer, timeMillis), uint64(len(watches)))
	for _, watch := range watches {
		buffer = appendList(binary.AppendUvarint(buffer, watch.sequence), watch.keys)
	}
	for index := range operations {
		buffer = appendOperation(buffer, &operations[index])
	}
	return buffer
}

// encodeNumberCommand encodes a command whose only field is a number.
func encodeNumberCommand(kind commandKind, number uint64) []byte {
	return binary.AppendUvarint(appendCommandKind(nil, kind), number)
}

func encodeWatchCommand(timeMillis int64, term uint64, keys [][]byte, origin watchOrigin) []byte {
	buffer := appendCommandKind(nil, commandWatch)
	if origin.isKnown() {
		buffer = origin.appendTo(appendCommandKind(nil, commandOwnedWatch))
	}
	return appendList(binary.AppendUvarint(binary.AppendVarint(buffer, timeMillis), term), keys)
}

// encodeReclaimCommand advances the shard's clock and deletes those of keys that have expired.
func encodeReclaimCommand(timeMillis int64, keys [][]byte) []byte {
	return appendList(binary.AppendVarint(appendCommandKind(nil, commandReclaim), timeMillis), keys)
}

// EncodeCancelCommand returns the command that ends the waiter with sequence without running it.
func EncodeCancelCommand(sequence uint64) []byte { return encodeNumberCommand(commandCancel, sequence) }

// EncodeResumeCommand returns the command that Events.NeedsResume asks for.
func EncodeResumeCommand() []byte { return appendCommandKind(nil, commandResume) }

// decode replaces c with the command in data, and reuses the capacity of its lists.
func (c *command) decode(data []byte) (err error) {
	var buffer []byte
	data, err = decompressCommand(&buffer, data)
	if err != nil {
		return err
	}
	decoder := base.NewDecoder(data)
	decoder.ReadVersionInRange("shard command", commandVersion, commandVersion4)
	*c = command{kind: commandKind(decoder.ReadUint8()), operations: c.operations[:0], action: Action{Participants: c.action.Participants}}
	switch c.kind {
	case commandCheckedOperations, commandIdentifiedOperations:
		c.kind, c.resendCheck = commandOperations, readResendCheck(&decoder, c.kind)
	case commandOwnedWatch:
		c.kind, c.origin = commandWatch, readWatchOrigin(&decoder)
	}
	switch c.kind {
	case commandSet:
		c.decodeSet(&decoder)
	case commandOperations:
		c.timeMillis = decoder.ReadVarint()
		for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
			c.watches = append(c.watches, Watch{sequence: decoder.ReadUvarint(), keys: readList(&decoder)})
		}
		for decoder.Len() > 0 {
			c.operations = append(c.operations, readOperation(&decoder))
		}
	case commandCancel, commandUnwatch, commandFence, commandUnfence, commandCloseExecBucket, commandRetireExecBucket:
		c.number = decoder.ReadUvarint()
	case commandFailWatch:
		c.number, c.resendCheck.identity = decoder.ReadUvarint(), readExecIdentity(&decoder)
	case commandShare:
		c.number, c.share = decoder.ReadUvarint(), record.Checksum(decoder.ReadUint64())
	case commandWatch:
		c.timeMillis, c.number, c.keys = decoder.ReadVarint(), decoder.ReadUvarint(), readList(&decoder)
	case commandReclaim:
		c.timeMillis, c.keys = decoder.ReadVarint(), readList(&decoder)
	case commandActions, commandRedo:
		c.timeMillis, c.actions = int64(decoder.ReadUint64()), decoder.ReadRest()
	case commandResume:
	case commandAdvance:
		c.advance = readAdvance(&decoder)
	case commandRetire:
		c.retirement = readRetirement(&decoder)
	default:
		decoder.FailUnknown("shard command", uint64(c.kind))
	}
	return decoder.Err()
}

// readSetRecord reads the body of a commandSet.
func readSetRecord(decoder *base.Decoder) (recordKey, encodedValue []byte, operation Operation) {
	recordKey, encodedValue = decoder.ReadBytes(), decoder.ReadRest()
	_, kind, key, keyErr := record.ParseKey(recordKey)
	value, valueErr := record.DecodeValue(encodedValue)
	if keyErr != nil || valueErr != nil || kind != record.KindValue || value.ExpiresAtMillis != 0 {
		decoder.Fail("SET record")
	}
	return recordKey, encodedValue, Operation{Code: CodeSet, Key: key, Value: value.Data}
}

func (c *command) decodeSet(decoder *base.Decoder) {
	_, _, operation := readSetRecord(decoder)
	c.kind, c.operations = commandOperations, append(c.operations, operation)
}

// readAction replaces c.action and c.operations with the next action of an actions command.
func (c *command) readAction(decoder *base.Decoder) {
	c.action.read(decoder)
	operations := base.NewDecoder(c.action.Operations)
	c.operations = readTransactionOperations(&operations, c.operations[:0])
	if err := operations.Err(); err != nil {
		decoder.FailWith(err)
	}
}

// visitKeys calls visit for each key that the command depends on, or after readAction, that action.
func (c *command) visitKeys(visit func(key []byte)) {
	if c.kind == commandActions && c.action.Kind == 0 {
		single := command{operations: c.operations, action: Action{Participants: c.action.Participants}}
		for decoder := base.NewDecoder(c.actions); decoder.Len() > 0; {
			single.readAction(&decoder)
			single.visitKeys(visit)
		}
		c.operations, c.action.Participants = single.operations[:0], single.action.Participants
	}
	for index := range c.operations {
		c.operations[index].VisitKeys(visit)
	}
	for _, watch := range c.watches {
		for _, key := range watch.keys {
			visit(key)
		}
	}
}

func newVersionedDecoder(data []byte) base.Decoder {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("shard command", commandVersion)
	return decoder
}
