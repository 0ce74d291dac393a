// Package kv implements the commands of a shard: Machine is the deterministic, replicated state
// machine, and Service is the part of a node that submits commands to it and answers reads.
package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// The size limits. The caller enforces them on arguments, and this package on results.
const (
	MaxKeyBytes   = 16 << 10
	MaxValueBytes = 4 << 20
	// MaxReplyBytes bounds the values that one request returns.
	MaxReplyBytes = 64 << 20
)

// Code selects what an Operation does. The numbers are a stored format.
type Code uint8

// The codes of reads, with the fields of Operation that each uses.
const (
	CodeGet       Code = 1 // Key
	CodeMultiGet  Code = 2 // Keys
	CodeExists    Code = 3 // Keys
	CodeLength    Code = 4 // Key (STRLEN)
	CodeGetRange  Code = 5 // Key, Integer (start), End
	CodeType      Code = 6 // Key
	CodeTTL       Code = 7 // Key
	CodeTTLMillis Code = 8 // Key
)

// The codes of writes, with the fields of Operation that each uses.
const (
	CodeSet              Code = 16 // Key, Value, Flags, Comparison, Integer (expiry); also SETEX and GETSET
	CodeSetIfAbsent      Code = 17 // Key, Value (SETNX)
	CodeGetDelete        Code = 18 // Key
	CodeMultiSet         Code = 19 // Keys (keys and values alternate)
	CodeMultiSetIfAbsent Code = 20 // Keys (keys and values alternate)
	CodeAppend           Code = 21 // Key, Value
	CodeDelete           Code = 22 // Keys (DEL, UNLINK)
	CodeDeleteIf         Code = 23 // Key, Flags, Comparison (DELIFEQ, DELEX)
	CodeIncrement        Code = 24 // Key, Integer (delta)
	CodeExpire           Code = 25 // Key, Flags, Integer (expiry)
	CodePersist          Code = 26 // Key
	CodeGetExpire        Code = 27 // Key, Flags, Integer (expiry) (GETEX)
	CodeMultiSetExpire   Code = 28 // Keys (keys and values alternate), Flags, Integer (expiry) (MSETEX)
	CodeCopy             Code = 29 // Keys (source and destination), Flags
	CodeRename           Code = 30 // Keys (source and destination), Flags
)

// IsWrite reports whether the code can change a key.
func (c Code) IsWrite() bool { return c >= CodeSet }

// Flags holds the options of an Operation. The numbers are a stored format.
type Flags uint16

// The options. The caller rejects invalid combinations.
const (
	// FlagIfAbsent is NX. For CodeExpire, it means that the key has no expiry.
	FlagIfAbsent Flags = 1 << iota
	// FlagIfPresent is XX. For CodeExpire, it means that the key has an expiry.
	FlagIfPresent
	// FlagIfEqual is IFEQ Comparison.
	FlagIfEqual
	// FlagIfNotEqual is IFNE Comparison.
	FlagIfNotEqual
	// FlagIfLater is the GT option of EXPIRE.
	FlagIfLater
	// FlagIfEarlier is the LT option of EXPIRE.
	FlagIfEarlier
	// FlagGet makes CodeSet reply with the previous value.
	FlagGet
	// FlagKeepExpiry is KEEPTTL.
	FlagKeepExpiry
	// FlagExpireAfter means that Integer is a duration in milliseconds.
	FlagExpireAfter
	// FlagExpireAt means that Integer is a Unix time in milliseconds.
	FlagExpireAt
	// FlagPersist makes CodeGetExpire remove the expiry.
	FlagPersist

	knownFlags = FlagPersist<<1 - 1
)

// Operation is one parsed and validated command. All of its keys are in one slot.
type Operation struct {
	Code Code
	// MayOvertake marks an increment of a TXN that can reach its shard before an earlier increment of
	// Key from the same connection. A vote on it is StatusExpiring if Key has an expiry or is near an overflow.
	MayOvertake bool
	// acceptsNonInteger makes an IFGE or IFLE of a TXN true for a value that is no integer. See SelectGuards.
	acceptsNonInteger bool
	Flags             Flags
	// position is the index of a decoded TXN operation in its TXN.
	position     uint16
	Key          []byte
	Value        []byte
	Comparison   []byte
	Keys         [][]byte
	Integer, End int64
}

// VisitKeys calls visit for each key that the operation names.
func (o *Operation) VisitKeys(visit func(key []byte)) {
	switch o.Code {
	case CodeMultiGet, CodeExists, CodeDelete, CodeCopy, CodeRename:
		for _, key := range o.Keys {
			visit(key)
		}
	case CodeMultiSet, CodeMultiSetIfAbsent, CodeMultiSetExpire:
		for index := 0; index < len(o.Keys); index += 2 {
			visit(o.Keys[index])
		}
	default:
		visit(o.Key)
	}
}

// ReturnsValues reports whether the reply contains the values of the operation's keys.
func (o *Operation) ReturnsValues() bool {
	switch o.Code {
	case CodeGet, CodeMultiGet, CodeGetRange, CodeGetDelete, CodeGetExpire:
		return true
	default:
		return o.Flags&FlagGet != 0
	}
}

func hasWrite(operations []Operation) bool {
	for index := range operations {
		if operations[index].Code.IsWrite() {
			return true
		}
	}
	return false
}

func appendOperation(buffer []byte, operation *Operation) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(operation.Code)), uint64(operation.Flags))
	buffer = base.AppendBytes(base.AppendBytes(buffer, operation.Key), operation.Value)
	buffer = appendList(base.AppendBytes(buffer, operation.Comparison), operation.Keys)
	return binary.AppendVarint(binary.AppendVarint(buffer, operation.Integer), operation.End)
}

func readOperation(decoder *base.Decoder) Operation {
	code, flags := Code(decoder.ReadUint8()), decoder.ReadUvarint()
	operation := Operation{
		Code: code, Flags: Flags(flags),
		Key: decoder.ReadBytes(), Value: decoder.ReadBytes(), Comparison: decoder.ReadBytes(),
		Keys: readList(decoder), Integer: decoder.ReadVarint(), End: decoder.ReadVarint(),
	}
	if flags&^uint64(knownFlags) != 0 {
		decoder.FailUnknown("operation flags", flags)
	}
	isRead, isWrite := code >= CodeGet && code <= CodeTTLMillis, code >= CodeSet && code <= CodeRename
	if !isRead && !isWrite {
		decoder.FailUnknown("operation code", uint64(code))
	}
	hasPairs := code == CodeMultiSet || code == CodeMultiSetIfAbsent || code == CodeMultiSetExpire
	if hasPairs && len(operation.Keys)%2 != 0 {
		decoder.Fail("list of keys and values")
	}
	if (code == CodeCopy || code == CodeRename) && len(operation.Keys) != 2 {
		decoder.Fail("source and destination")
	}
	return operation
}

func appendList(buffer []byte, list [][]byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(list)))
	for _, element := range list {
		buffer = base.AppendBytes(buffer, element)
	}
	return buffer
}

func readList(decoder *base.Decoder) [][]byte {
	count := decoder.ReadCount()
	if count == 0 {
		return nil
	}
	list := make([][]byte, count)
	for index := range list {
		list[index] = decoder.ReadBytes()
	}
	return list
}
