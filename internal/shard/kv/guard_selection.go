package kv

import "github.com/lirawell/stillpoint/internal/base"

// SelectGuards returns the encoding of only the guards among the valid TXN operations in encoded.
func SelectGuards(encoded []byte) (guards []byte) {
	decoder := base.NewDecoder(encoded)
	for _, operation := range readTransactionOperations(&decoder, nil) {
		if operation.Code.IsGuard() {
			guards = AppendTransactionOperation(guards, &operation, int(operation.position))
		}
	}
	return guards
}
