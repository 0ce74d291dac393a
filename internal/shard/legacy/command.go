package legacy

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// commandVersion is the first byte of every command in the log, and of waiter and watch records.
const commandVersion = 1

// IsLegacy reports whether data is a command, a waiter record or a watch record of version 1.
func IsLegacy(data []byte) bool { return len(data) > 0 && data[0] == commandVersion }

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
	commandPrepare    commandKind = 9
	commandDecide     commandKind = 10
	commandResolve    commandKind = 11
	commandForget     commandKind = 12
	commandAdvance    commandKind = 13
)

// AttemptKey identifies one transaction attempt in the whole cluster.
type AttemptKey struct {
	// Slot is that of the transaction id.
	Slot    base.Slot
	Attempt record.Attempt
}

// ReadAttemptKey reads a field written by AppendAttemptKey.
func ReadAttemptKey(decoder *base.Decoder) AttemptKey {
	return AttemptKey{Slot: base.Slot(decoder.ReadUvarint() % base.SlotCount), Attempt: record.ReadAttempt(decoder)}
}

// PrepareMode says what a prepare command does when it can proceed and when it cannot.
type PrepareMode uint8

// The modes. The numbers are a stored format.
const (
	// PrepareNoWait writes an intent, or fails with StatusConflict.
	PrepareNoWait PrepareMode = 1
	// PrepareWait writes an intent, after waiting if necessary.
	PrepareWait PrepareMode = 2
	// PrepareAndCommit executes and records a transaction whose id and keys are all in this shard,
	// after waiting if necessary.
	PrepareAndCommit PrepareMode = 3
)

// Prepare is the part of a prepare command before its steps.
type Prepare struct {
	Mode       PrepareMode
	TimeMillis int64
	// Coordinator is told the result if the command has to wait.
	Coordinator base.NodeID
	ID          []byte
	Attempt     record.Attempt
	// Digest is for the record that PrepareAndCommit writes.
	Digest record.Digest
}

// RecordedID names one version of a transaction record.
type RecordedID struct {
	ID      []byte
	Attempt record.Attempt
}

// command is a decoded command. Its kind says which fields are set. They alias the encoding.
type command struct {
	kind       commandKind
	timeMillis int64
	// number is a sequence, a fence epoch or a term.
	number      uint64
	keys        [][]byte
	operations  []Operation
	watches     []Watch
	prepare     Prepare
	steps       []Step
	attemptKey  AttemptKey
	id          []byte
	transaction record.Transaction
	recordedIDs []RecordedID
	// endMillis and intervalMillis are the arguments of advanceRetentionClock.
	endMillis, intervalMillis int64
}

// decode replaces c with the command in data, and reuses the capacity of its lists.
func (c *command) decode(data []byte) error {
	decoder := newVersionedDecoder(data)
	*c = command{kind: commandKind(decoder.ReadUint8()), operations: c.operations[:0], steps: c.steps[:0]}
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
	case commandCancel, commandUnwatch, commandFence, commandUnfence:
		c.number = decoder.ReadUvarint()
	case commandWatch:
		c.timeMillis, c.number, c.keys = decoder.ReadVarint(), decoder.ReadUvarint(), readList(&decoder)
	case commandReclaim:
		c.timeMillis, c.keys = decoder.ReadVarint(), readList(&decoder)
	case commandPrepare:
		c.decodePrepare(&decoder)
	case commandDecide:
		c.id = decoder.ReadBytes()
		var err error
		if c.transaction, err = record.DecodeTransaction(decoder.ReadRest()); err != nil {
			decoder.FailWith(err)
		}
	case commandResolve:
		c.attemptKey, c.number = ReadAttemptKey(&decoder), decoder.ReadUvarint()
	case commandAdvance:
		c.endMillis, c.intervalMillis = decoder.ReadVarint(), decoder.ReadVarint()
	case commandForget:
		c.attemptKey.Attempt = record.ReadAttempt(&decoder)
		for decoder.Len() > 0 {
			c.recordedIDs = append(c.recordedIDs, RecordedID{ID: decoder.ReadBytes(), Attempt: record.ReadAttempt(&decoder)})
		}
	default:
		decoder.FailWith(fmt.Errorf("shard command has the unknown kind %d: %w", c.kind, base.ErrUnknownVersion))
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

func (c *command) decodePrepare(decoder *base.Decoder) {
	c.prepare = Prepare{
		Mode: PrepareMode(decoder.ReadUint8()), TimeMillis: decoder.ReadVarint(),
		Coordinator: base.NodeID(decoder.ReadUvarint()), ID: decoder.ReadBytes(), Attempt: record.ReadAttempt(decoder),
	}
	switch c.prepare.Mode {
	case PrepareNoWait, PrepareWait:
	case PrepareAndCommit:
		c.prepare.Digest = record.ReadDigest(decoder)
	default:
		decoder.Fail("prepare mode")
	}
	c.timeMillis = c.prepare.TimeMillis
	c.attemptKey = AttemptKey{Slot: base.ComputeSlot(c.prepare.ID), Attempt: c.prepare.Attempt}
	c.steps = readSteps(decoder, c.steps)
}

// visitKeys calls visit for each key that an operations or prepare command depends on.
func (c *command) visitKeys(visit func(key []byte)) {
	for index := range c.operations {
		c.operations[index].VisitKeys(visit)
	}
	for _, watch := range c.watches {
		for _, key := range watch.keys {
			visit(key)
		}
	}
	for index := range c.steps {
		visit(c.steps[index].Key)
	}
}

func (c *command) isReadOnly() bool {
	return c.kind == commandOperations && len(c.watches) == 0 && !hasWrite(c.operations)
}

func newVersionedDecoder(data []byte) base.Decoder {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("shard command", commandVersion)
	return decoder
}
