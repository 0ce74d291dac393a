package kv

import "github.com/lirawell/stillpoint/internal/base"

// SelectGuards returns the encoding of only the guards among the valid TXN operations in encoded.
// An IFGE or IFLE locks a value that is no integer instead of failing.
func SelectGuards(encoded []byte) (guards []byte) {
	decoder := base.NewDecoder(encoded)
	for _, operation := range readTransactionOperations(&decoder, nil) {
		if start := len(guards); operation.Code.IsGuard() {
			guards = AppendTransactionOperation(guards, &operation, int(operation.position))
			if operation.Code.Commutes() {
				guards[start] |= nonIntegerFlag
			}
		}
	}
	return guards
}
