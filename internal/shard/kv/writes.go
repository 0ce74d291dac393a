package kv

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	conditionFlags = FlagIfAbsent | FlagIfPresent | FlagIfEqual | FlagIfNotEqual
	// readingFlags make a SET read its key.
	readingFlags = conditionFlags | FlagGet | FlagKeepExpiry
)

// operationExecutor runs the operations of one request, other than a TXN, on keys that have no intents.
type operationExecutor struct {
	values *valueTable
	budget replyBudget
}

func (e *operationExecutor) executeOperation(operation *Operation) Reply {
	if operation.Code.IsWrite() {
		return e.executeWrite(operation)
	}
	return executeRead(e.values, operation, &e.budget)
}

func (e *operationExecutor) executeWrite(operation *Operation) Reply {
	switch operation.Code {
	case CodeSet:
		return e.executeSet(operation)
	case CodeMultiSet:
		e.setPairs(operation.Keys)
		return ReplyOK
	case CodeMultiSetIfAbsent:
		return e.executeMultiSet(Operation{Keys: operation.Keys, Flags: FlagIfAbsent})
	case CodeMultiSetExpire:
		return e.executeMultiSet(*operation)
	case CodeCopy:
		return e.executeCopy(operation)
	case CodeRename:
		return e.executeRename(operation)
	case CodeDelete:
		var count int64
		for _, key := range operation.Keys {
			if e.values.hasKey(key) {
				e.values.deleteValue(key)
				count++
			}
		}
		return newIntegerReply(count)
	default:
		value, found := e.values.getValue(operation.Key)
		return e.updateValue(operation, value, found)
	}
}

// updateValue executes a write that depends on the current value of its one key.
func (e *operationExecutor) updateValue(operation *Operation, value record.Value, found bool) Reply {
	key := operation.Key
	switch operation.Code {
	case CodeSetIfAbsent:
		if !found {
			e.values.setValue(key, record.Value{Data: operation.Value})
		}
		return newBooleanReply(!found)
	case CodeGetDelete:
		reply := e.budget.newValueReply(value.Data, found)
		if reply.Kind == ReplyBulk {
			e.values.deleteValue(key)
		}
		return reply
	case CodeGetExpire:
		reply := e.budget.newValueReply(value.Data, found)
		switch {
		case reply.Kind != ReplyBulk:
		case operation.Flags&(FlagExpireAfter|FlagExpireAt) != 0:
			e.values.setExpiringValue(key, value.Data, e.values.computeExpiry(operation))
		case operation.Flags&FlagPersist != 0 && value.ExpiresAtMillis != 0:
			e.values.setValue(key, record.Value{Data: value.Data})
		}
		return reply
	case CodeAppend:
		if len(value.Data)+len(operation.Value) > MaxValueBytes {
			return replyValueTooLarge
		}
		value.Data = slices.Concat(value.Data, operation.Value)
		e.values.setValue(key, value)
		return newIntegerReply(int64(len(value.Data)))
	case CodeDeleteIf:
		isDeleted := found && isConditionTrue(operation, value, found)
		if isDeleted {
			e.values.deleteValue(key)
		}
		return newBooleanReply(isDeleted)
	case CodeIncrement:
		incremented, reply := incrementValue(value, found, operation.Integer)
		if reply.Kind != ReplyError {
			e.values.setValue(key, incremented)
		}
		return reply
	case CodeExpire:
		expiresAtMillis := e.values.computeExpiry(operation)
		isChanged := found && isExpiryConditionTrue(operation.Flags, value.ExpiresAtMillis, expiresAtMillis)
		if isChanged {
			e.values.setExpiringValue(key, value.Data, expiresAtMillis)
		}
		return newBooleanReply(isChanged)
	default:
		if value.ExpiresAtMillis != 0 {
			e.values.setValue(key, record.Value{Data: value.Data})
		}
		return newBooleanReply(value.ExpiresAtMillis != 0)
	}
}

func (e *operationExecutor) executeSet(operation *Operation) Reply {
	var previous record.Value
	var found bool
	if operation.Flags&readingFlags != 0 {
		previous, found = e.values.getValue(operation.Key)
	}
	reply, isAllowed := ReplyOK, isConditionTrue(operation, previous, found)
	if operation.Flags&FlagGet != 0 {
		reply = e.budget.newValueReply(previous.Data, found)
	} else if !isAllowed {
		reply = Reply{Kind: ReplyNull}
	}
	switch {
	case !isAllowed || reply.Kind == ReplyError:
	case operation.Flags&(FlagExpireAfter|FlagExpireAt) != 0:
		e.values.setExpiringValue(operation.Key, operation.Value, e.values.computeExpiry(operation))
	case operation.Flags&FlagKeepExpiry != 0:
		e.values.setValue(operation.Key, record.Value{Data: operation.Value, ExpiresAtMillis: previous.ExpiresAtMillis})
	default:
		e.values.setValue(operation.Key, record.Value{Data: operation.Value})
	}
	return reply
}

// executeMultiSet sets all pairs of operation if its condition is true for each key, and otherwise none.
func (e *operationExecutor) executeMultiSet(operation Operation) Reply {
	for index := 0; index < len(operation.Keys) && operation.Flags&conditionFlags != 0; index += 2 {
		if !isConditionTrue(&operation, record.Value{}, e.values.hasKey(operation.Keys[index])) {
			return newBooleanReply(false)
		}
	}
	operation.Flags &^= conditionFlags
	for pair := range slices.Chunk(operation.Keys, 2) {
		operation.Key, operation.Value = pair[0], pair[1]
		e.executeSet(&operation)
	}
	return newBooleanReply(true)
}

// isDestinationWritable evaluates the FlagIfAbsent of CodeCopy or CodeRename.
func (e *operationExecutor) isDestinationWritable(operation *Operation) bool {
	if operation.Flags&FlagIfAbsent == 0 {
		return true
	}
	return !e.values.hasKey(operation.Keys[1])
}

func (e *operationExecutor) executeCopy(operation *Operation) Reply {
	value, found := e.values.getValue(operation.Keys[0])
	isCopied := found && e.isDestinationWritable(operation)
	if isCopied {
		e.values.setValue(operation.Keys[1], value)
	}
	return newBooleanReply(isCopied)
}

func (e *operationExecutor) executeRename(operation *Operation) Reply {
	source, destination := operation.Keys[0], operation.Keys[1]
	value, found := e.values.getValue(source)
	if !found {
		return NewErrorReply("ERR no such key")
	}
	isRenamed := !bytes.Equal(source, destination) && e.isDestinationWritable(operation)
	if isRenamed {
		e.values.setValue(destination, value)
		e.values.deleteValue(source)
	}
	if operation.Flags&FlagIfAbsent != 0 {
		return newBooleanReply(isRenamed)
	}
	return ReplyOK
}

func (e *operationExecutor) setPairs(pairs [][]byte) {
	for index := 0; index < len(pairs); index += 2 {
		e.values.setValue(pairs[index], record.Value{Data: pairs[index+1]})
	}
}

func isConditionTrue(operation *Operation, value record.Value, found bool) bool {
	switch flags := operation.Flags; {
	case flags&FlagIfAbsent != 0:
		return !found
	case flags&FlagIfEqual != 0:
		return found && bytes.Equal(value.Data, operation.Comparison)
	case flags&FlagIfNotEqual != 0:
		return !found || !bytes.Equal(value.Data, operation.Comparison)
	default:
		return found || flags&FlagIfPresent == 0
	}
}

// isExpiryConditionTrue evaluates NX, XX, GT and LT. A currentMillis of 0 counts as infinite.
func isExpiryConditionTrue(flags Flags, currentMillis, newMillis int64) bool {
	if currentMillis == 0 {
		return flags&(FlagIfPresent|FlagIfLater) == 0
	}
	return flags&FlagIfAbsent == 0 && (flags&FlagIfLater == 0 || newMillis > currentMillis) &&
		(flags&FlagIfEarlier == 0 || newMillis < currentMillis)
}

// parseCounter returns the integer in value. A missing key counts as 0.
func parseCounter(value record.Value, found bool) (counter int64, ok bool) {
	if !found {
		return 0, true
	}
	return base.ParseInteger(value.Data)
}

// incrementValue returns the new value, and the new integer or an error as a reply.
func incrementValue(value record.Value, found bool, delta int64) (record.Value, Reply) {
	counter, ok := parseCounter(value, found)
	if !ok {
		return value, replyNotInteger
	}
	counter, ok = base.AddIntegers(counter, delta)
	if !ok {
		return value, replyOverflow
	}
	value.Data = strconv.AppendInt(make([]byte, 0, 20), counter, 10)
	return value, newIntegerReply(counter)
}
