package frontend

import (
	"bytes"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

var stepCodes = map[string]kv.Code{
	"set": kv.CodeSet, "del": kv.CodeDeleteIf, "incrby": kv.CodeIncrement,
	"ifeq": kv.CodeIfEqual, "ifabsent": kv.CodeIfAbsent, "ifge": kv.CodeIfAtLeast,
}

func handleTransaction(c *connection, call *call, arguments [][]byte) (err error) {
	transaction := &call.transaction
	call.byteCount += measureArguments(arguments)
	if call.slot, err = commandsByName["txn"].findSlot(arguments); err != nil {
		return err
	}
	if transaction.Steps, err = parseSteps(transaction.Steps, arguments[2:]); err != nil {
		return err
	}
	if transaction.Group, err = c.route(call.slot); err != nil {
		return err
	}
	transaction.ID, call.kind, call.isWrite = arguments[1], callTransaction, true
	c.orderTransaction(transaction)
	return nil
}

// parseSteps appends the operations of a TXN to steps.
func parseSteps(steps []kv.Operation, arguments [][]byte) (_ []kv.Operation, err error) {
	var buffer nameBuffer
	for len(arguments) > 0 {
		if len(steps) == kv.MaxStepCount {
			return nil, newReplyError("ERR TXN exceeds the limit of %d operations", kv.MaxStepCount)
		}
		code, found := stepCodes[string(buffer.toLower(arguments[0]))]
		if !found {
			return nil, newReplyError("ERR syntax error: unknown TXN operation '%s'; expected SET, DEL, INCRBY, IFEQ, IFABSENT or IFGE", truncate(arguments[0]))
		}
		argumentCount := 3
		if code == kv.CodeDeleteIf || code == kv.CodeIfAbsent {
			argumentCount = 2
		}
		if len(arguments) < argumentCount {
			return nil, newReplyError("ERR syntax error: wrong number of arguments for TXN operation %s", bytes.ToUpper(arguments[0]))
		}
		step := kv.Operation{Code: code, Key: arguments[1]}
		switch code {
		case kv.CodeSet, kv.CodeIfEqual:
			step.Value, err = arguments[2], checkValue(arguments[2])
		case kv.CodeIncrement, kv.CodeIfAtLeast:
			step.Integer, err = parseInteger(arguments[2])
		}
		if err == nil {
			err = checkKey(step.Key)
		}
		if err != nil {
			return nil, err
		}
		steps, arguments = append(steps, step), arguments[argumentCount:]
	}
	return steps, nil
}
