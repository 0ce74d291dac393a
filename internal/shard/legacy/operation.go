package legacy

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
)

// Operation is one parsed and validated command. All of its keys are in one slot.
type Operation struct {
	Code         Code
	Flags        Flags
	Key          []byte
	Value        []byte
	Comparison   []byte
	Keys         [][]byte
	Integer, End int64
}

// VisitKeys calls visit for each key that the operation names.
func (o *Operation) VisitKeys(visit func(key []byte)) {
	switch o.Code {
	case CodeMultiGet, CodeExists, CodeDelete:
		for _, key := range o.Keys {
			visit(key)
		}
	case CodeMultiSet, CodeMultiSetIfAbsent:
		for index := 0; index < len(o.Keys); index += 2 {
			visit(o.Keys[index])
		}
	default:
		visit(o.Key)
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

func readOperation(decoder *base.Decoder) Operation {
	operation := Operation{
		Code: Code(decoder.ReadUint8()), Flags: Flags(decoder.ReadUvarint()),
		Key: decoder.ReadBytes(), Value: decoder.ReadBytes(), Comparison: decoder.ReadBytes(),
		Keys: readList(decoder), Integer: decoder.ReadVarint(), End: decoder.ReadVarint(),
	}
	code := operation.Code
	if (code < CodeGet || code > CodeTTLMillis) && (code < CodeSet || code > CodePersist) {
		decoder.Fail("operation code")
	}
	if (code == CodeMultiSet || code == CodeMultiSetIfAbsent) && len(operation.Keys)%2 != 0 {
		decoder.Fail("list of keys and values")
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
