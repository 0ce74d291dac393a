package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// MaxStepCount is the largest number of operations in a TXN. The caller enforces it.
const MaxStepCount = 1000

// The codes of guards, which occur only in a TXN, with the fields of Operation that each uses. A TXN
// can also have CodeSet, CodeDeleteIf, CodeIncrement and CodeExpire, with no Flags but FlagExpireAt.
const (
	CodeIfEqual    Code = 64 // Key, Value
	CodeIfNotEqual Code = 65 // Key, Value
	CodeIfAbsent   Code = 66 // Key
	CodeIfPresent  Code = 67 // Key
	CodeIfAtLeast  Code = 68 // Key, Integer
	CodeIfAtMost   Code = 69 // Key, Integer
)

// IsGuard reports whether the code is a condition of a TXN.
func (c Code) IsGuard() bool { return c >= CodeIfEqual }

// Commutes reports whether TXN operations of this code can share a key with others that commute.
func (c Code) Commutes() bool { return c == CodeIncrement || c == CodeIfAtLeast || c == CodeIfAtMost }

// TransactionSyntax describes one operation of a TXN. Its first argument is a key.
type TransactionSyntax struct {
	Name                 string
	Code                 Code
	Flags                Flags
	HasValue, HasInteger bool
}

// TransactionSyntaxes lists the operations of a TXN that writes. The index of each, plus one, is a
// stored format: it is in the log, and in the input of every stored digest.
var TransactionSyntaxes = [...]TransactionSyntax{
	{Name: "SET", Code: CodeSet, HasValue: true},
	{Name: "DEL", Code: CodeDeleteIf},
	{Name: "INCRBY", Code: CodeIncrement, HasInteger: true},
	{Name: "IFEQ", Code: CodeIfEqual, HasValue: true},
	{Name: "IFABSENT", Code: CodeIfAbsent},
	{Name: "IFGE", Code: CodeIfAtLeast, HasInteger: true},
	{Name: "IFLE", Code: CodeIfAtMost, HasInteger: true},
	{Name: "IFNE", Code: CodeIfNotEqual, HasValue: true},
	{Name: "IFEXISTS", Code: CodeIfPresent},
	{Name: "PEXPIRE", Code: CodeExpire, HasInteger: true},
	{Name: "PEXPIREAT", Code: CodeExpire, Flags: FlagExpireAt, HasInteger: true},
}

func findSyntaxIndex(operation *Operation) int {
	for index := range TransactionSyntaxes {
		if syntax := &TransactionSyntaxes[index]; syntax.Code == operation.Code && syntax.Flags == operation.Flags&FlagExpireAt {
			return index
		}
	}
	panic(fmt.Sprintf("operation code %d is invalid in a TXN", operation.Code))
}

// AppendTransactionOperation appends operation, which has the index position in its TXN, to buffer.
// Fields that its code does not use must be zero.
func AppendTransactionOperation(buffer []byte, operation *Operation, position int) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(findSyntaxIndex(operation)+1)), uint64(position))
	return binary.AppendVarint(base.AppendBytes(base.AppendBytes(buffer, operation.Key), operation.Value), operation.Integer)
}

// These flags store Operation.MayOvertake and Operation.acceptsNonInteger in the first byte of an encoded TXN operation.
const (
	overtakeFlag   = 0x80
	nonIntegerFlag = 0x40
	// repeatedKeyFlag replaces a key that equals that of the previous operation.
	repeatedKeyFlag = 0x20
)

// AppendFlaggedOperation is like AppendTransactionOperation, and also encodes operation.MayOvertake.
func AppendFlaggedOperation(buffer []byte, operation *Operation, position int) []byte {
	start := len(buffer)
	buffer = AppendTransactionOperation(buffer, operation, position)
	if operation.MayOvertake {
		buffer[start] |= overtakeFlag
	}
	return buffer
}

// RemoveOvertakeFlags returns a copy of the valid operations in encoded without Operation.MayOvertake.
func RemoveOvertakeFlags(encoded []byte) []byte {
	decoder, result := base.NewDecoder(encoded), make([]byte, 0, len(encoded))
	operations := readTransactionOperations(&decoder, make([]Operation, 0, 4))
	for index := range operations {
		result = AppendTransactionOperation(result, &operations[index], int(operations[index].position))
	}
	return result
}

// AppendWithoutRepeatedKeys appends the valid operations in encoded to buffer, with repeatedKeyFlag where that applies.
// The result needs base.FeatureWholeWriteSets.
func AppendWithoutRepeatedKeys(buffer, encoded []byte) []byte {
	var previousKey []byte
	for decoder := base.NewDecoder(encoded); decoder.Len() > 0; {
		start := len(encoded) - decoder.Len()
		firstByte, _ := decoder.ReadUint8(), decoder.ReadUvarint()
		if keyStart := len(encoded) - decoder.Len(); firstByte&repeatedKeyFlag == 0 {
			key := decoder.ReadBytes()
			if start > 0 && bytes.Equal(key, previousKey) {
				buffer = append(append(buffer, firstByte|repeatedKeyFlag), encoded[start+1:keyStart]...)
				start = len(encoded) - decoder.Len()
			}
			previousKey = key
		}
		decoder.ReadBytes()
		decoder.ReadVarint()
		buffer = append(buffer, encoded[start:len(encoded)-decoder.Len()]...)
	}
	return buffer
}

// readInTransaction sets the fields that a TXN uses. index counts the earlier operations of the list, of which o.Key must have the last key.
func (o *Operation) readInTransaction(decoder *base.Decoder, index int) {
	firstByte, position := decoder.ReadUint8(), decoder.ReadUvarint()
	syntaxIndex := int(firstByte&^(overtakeFlag|nonIntegerFlag|repeatedKeyFlag)) - 1
	isKnown := syntaxIndex >= 0 && syntaxIndex < len(TransactionSyntaxes)
	if !isKnown || (firstByte&nonIntegerFlag != 0 && !TransactionSyntaxes[syntaxIndex].Code.Commutes()) {
		decoder.FailUnknown("transaction operation", uint64(firstByte&^overtakeFlag))
		return
	}
	if position >= MaxStepCount || index >= MaxStepCount {
		decoder.Fail("position of a transaction operation")
	}
	if firstByte&repeatedKeyFlag == 0 {
		o.Key = decoder.ReadBytes()
	} else if index == 0 {
		decoder.Fail("first key of a transaction")
	}
	syntax := &TransactionSyntaxes[syntaxIndex]
	o.Code, o.Flags, o.position = syntax.Code, syntax.Flags, uint16(position)
	o.MayOvertake, o.acceptsNonInteger = firstByte&overtakeFlag != 0, firstByte&nonIntegerFlag != 0
	o.Value, o.Integer = decoder.ReadBytes(), decoder.ReadVarint()
}

// readTransactionOperations appends the operations up to the end of the input, or up to an invalid one, to operations.
func readTransactionOperations(decoder *base.Decoder, operations []Operation) []Operation {
	for index := 0; decoder.Len() > 0; index++ {
		operations = append(operations, Operation{})
		added := &operations[len(operations)-1]
		if index > 0 {
			added.Key = operations[len(operations)-2].Key
		}
		added.readInTransaction(decoder, index)
		if decoder.Err() != nil {
			return operations[:len(operations)-1]
		}
	}
	return operations
}

// ValidateOperations returns an error if an Action with the encoded operations would stop a node.
func ValidateOperations(encoded []byte) error {
	var operation Operation
	decoder := base.NewDecoder(encoded)
	for index := 0; decoder.Len() > 0; index++ {
		operation.readInTransaction(&decoder, index)
	}
	return decoder.Err()
}

// NeedsDiskSpace reports whether the valid, encoded operations do more than guard and delete keys.
func NeedsDiskSpace(encoded []byte) (isNeeded bool) {
	var operation Operation
	decoder := base.NewDecoder(encoded)
	for index := 0; decoder.Len() > 0 && !isNeeded; index++ {
		operation.readInTransaction(&decoder, index)
		isNeeded = needsDiskSpace(operation, 0)
	}
	return isNeeded
}
