package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// MaxStepCount is the largest number of operations in a TXN. The caller enforces it.
const MaxStepCount = 1000

// The codes of guards, which occur only in a TXN, with the fields of Operation that each uses. A TXN
// can also have CodeSet, CodeDeleteIf, CodeIncrement and CodeExpire, with no Flags but FlagExpireAt.
const (
	CodeIfEqual     Code = 64 // Key, Value
	CodeIfNotEqual  Code = 65 // Key, Value
	CodeIfAbsent    Code = 66 // Key
	CodeIfPresent   Code = 67 // Key
	CodeIfAtLeast   Code = 68 // Key, Integer
	CodeIfAtMost    Code = 69 // Key, Integer
	CodeIfExpiresAt Code = 70 // Key, Integer (0 for no expiry)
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
	{Name: "IFEXPIRESAT", Code: CodeIfExpiresAt, HasInteger: true},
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

// readTransactionOperations appends the operations up to the end of the input to operations.
func readTransactionOperations(decoder *base.Decoder, operations []Operation) []Operation {
	for count := 0; decoder.Len() > 0; count++ {
		firstByte, position := decoder.ReadUint8(), decoder.ReadUvarint()
		number := firstByte &^ (overtakeFlag | nonIntegerFlag)
		isKnown := number > 0 && int(number) <= len(TransactionSyntaxes)
		if !isKnown || (firstByte&nonIntegerFlag != 0 && !TransactionSyntaxes[number-1].Code.Commutes()) {
			decoder.FailUnknown("transaction operation", uint64(firstByte&^overtakeFlag))
			break
		}
		if position >= MaxStepCount || count >= MaxStepCount {
			decoder.Fail("position of a transaction operation")
		}
		operations = append(operations, Operation{
			Code: TransactionSyntaxes[number-1].Code, position: uint16(position), Key: decoder.ReadBytes(), Value: decoder.ReadBytes(), Integer: decoder.ReadVarint(),
			Flags: TransactionSyntaxes[number-1].Flags, MayOvertake: firstByte&overtakeFlag != 0, acceptsNonInteger: firstByte&nonIntegerFlag != 0,
		})
	}
	return operations
}

// ValidateOperations returns an error if an Action with the encoded operations would stop a node.
func ValidateOperations(encoded []byte) error {
	decoder := base.NewDecoder(encoded)
	readTransactionOperations(&decoder, make([]Operation, 0, 4))
	return decoder.Err()
}

// NeedsDiskSpace reports whether the valid, encoded operations do more than guard and delete keys.
func NeedsDiskSpace(encoded []byte) bool {
	decoder := base.NewDecoder(encoded)
	return slices.ContainsFunc(readTransactionOperations(&decoder, make([]Operation, 0, 4)), func(operation Operation) bool { return needsDiskSpace(operation, 0) })
}
